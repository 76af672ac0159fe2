# J7 A result is called safe until a machine is missed

Status: not a bug

Found by: an independent reading of the journal.

Tests: `crates/simulator/tests/seeds.rs::results_outlast_racks_and_sites_and_their_spares_give_way`

**The suspicion.** In one simulated run, a result was still said to survive a site's loss 10 s after two machines were destroyed.

**What was run.** Two of the four machines that had a result's spares were stopped, and `/v1/survival` was held against the disks twenty times a second. After SIGKILL no answer that was asked for 50 ms later was wrong.
After SIGSTOP the claim stood for 0.9 and 1.8 s, until their lead gave them up.

**Why it stays.** A silent machine cannot be told from a slow one, and any answer is old by the time it is read. The manual now says that copies count until their worker is missed.

# N430 A late loss of half the guests can more than double a job

Status: open

Found by: the simulator.

Tests: `crates/simulator/src/story/scenes/guests.rs::and_so_does_one_near_the_end_of_a_job_without_a_checkpoint`

**How it shows.** It costs time only. Eight of a site's sixteen guests lose power at 90% of a job that has no checkpoint. The job takes 2.32 times as long, where the mark is 2.
At 20, 50, 70, 80, 85 and 95% it takes 1.95, 1.87, 1.99, 1.94, 2.21 and 2.29 times. When this was found, 20% gave 1.76 and 80% gave 2.08. We did not trace either change.
Two fifths of its blocks begin again from nothing, on three fifths of the machines.

In the lab, with the same shares, the worst of six losses was 1.56. A job there also waits for links and set-up, which the loss does not lengthen.

A checkpoint at half of a job's digits, whenever guests host most of it, would bound what is lost. That was not tried.

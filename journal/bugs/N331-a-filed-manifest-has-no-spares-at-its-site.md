# N331 A filed manifest has no spares at its site

Status: open

Found by: the simulator, in 1 of 800 seeds.

Tests: none in the suite. `simulate --disaster --replay 6000414` showed it when this page was written.

**How it showed.** A cluster of one site lost a second rack, which had both copies of an archived job's manifests. Every block was still there, but some block had a second version beside it.

**Cause.** A filed manifest is on two machines at each site that keeps its dataset. It gets no third copy, is not moved out of a shared rack, and does not count in what a result is said to survive.
Readers rebuild a lost manifest from the names of the blocks, but take the first version of each, and so may refuse the result. They never give a wrong one. A model at several sites has the manifest at each.

**What would fix it.** Count the manifest as a block in `lead/spares/counting.rs`, and let `manifest_from_names` try the other versions.

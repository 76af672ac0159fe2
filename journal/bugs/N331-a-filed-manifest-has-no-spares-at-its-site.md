# N331 A filed manifest has no spares at its site

Status: fixed

Found by: the simulator, in 1 of 800 seeds (`--disaster`, 6000414).

Tests: `crates/simulator/tests/seeds.rs::results_outlast_racks_and_sites_and_their_spares_give_way`, `tests/test_spares.py::test_a_lost_manifest_is_found_again_among_other_versions_of_its_blocks`

**How it showed.** A cluster of one site lost a second rack, which had both copies of an archived job's manifests. Every block was still there, but some block had a second version beside it.

**Cause.** A filed manifest was on two machines at each of its model's sites, perhaps in one rack. A site that kept only spares did not ask for it, if it had the blocks before the job was archived.
Readers rebuilt a lost manifest from the names of the blocks, but took the first version of each, and so could refuse the result. They never gave a wrong one.

**Fix.**
- A manifest leaves etcd only once it is on three machines in two racks, as far as the site has well ones. So archiving takes nothing from what a result was said to survive. All three write it at once, where one used to write it and then copy it.
- After a loss it gets those spares again, and a site of spares asks for it when the job is archived.
- Readers that find no manifest try the blocks' other versions, up to 16 million hashes.

The auditor now wants a result's manifest on three machines in two racks as soon as it has left the store in peace, and later at two sites. Before the fix, 20 of the suite's first 40 seeds failed the first of these.

**Not chosen.** To count the manifest in what a result is said to survive would make that waver at each archiving, and leave the gap open. To wait for the other site's copy would let any sick site stop all archiving.

**What is left.** For a moment after archiving, or while the other sites are out of reach, a one-site model's manifest is at its own site alone.
- If that site is lost then, the result is read by its blocks' names, which is exact, since only pinned versions are shipped. The manifest is not filed again. The auditor's first draft demanded that, and failed seed 4; it now passes over a manifest that no disk has.
- If just its three machines are lost then, the readers' search must do. It covers 11 blocks with two versions in a model of 8,000 blocks, and 17 in one of 100.

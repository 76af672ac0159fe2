# O2 After a site was renamed, `drain` let the last copies go

Status: fixed

Found by: the independent review of operators' changes and mistakes at `9350df9`.

Tests: `tests/test_identity.py::test_a_folder_with_data_is_refused_under_another_sites_name`, `tests/test_identity.py::test_a_folder_without_data_may_change_its_site`, `crates/simulator/src/story/scenes/repair.rs::a_worker_hands_over_its_blocks_of_another_site_which_can_then_have_them_back`

**How it showed.** The workers were restarted under another site's name, and accepted their folders. Nothing could be fetched, and `drain` answered "Drained" for every machine, the last included.

**Cause.** A folder's label named no site. A lead repairs only the blocks that layouts put at its own site, but released a worker whatever else it held.

**Fix.** The label names the site, and a folder with blobs is refused under another, untouched. Where the label is lost or is from `9350df9`, the site is taken from the layouts of the models whose rows the folder holds.
Besides, a lead never releases a worker that holds a live block of another site (`crates/protocol/src/lead/release.rs`). The tests of processes fail on `9350df9`, and the review's reproduction finds the folder refused.

**Cost.** The label has two fields more, in format 3. A machine's folders must be emptied before it moves to another site, even after a drain.

**Attempt to break it.** An independent review started a copy of a folder at the other site, with its label and then with the label damaged and no lineage, and the folder itself under `Site0` for `site0`. Each was refused, and the result verified afterwards.
By reading, a folder without a site on its label that holds results but no model's rows is taken at any site. The lead's rule then keeps it from being drained.
Another ran the reproduction again and read the release. It looked for sound blobs that would be taken for another site's: at two sites, with manifests, witnesses and extracts, both leads were drained at once.

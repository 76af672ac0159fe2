# T303 A folder of spares was locked out

Status: fixed

Found by: an independent test of restores and upgrades. T301 and T307 have the same cause.

Tests: `tests/test_starting_on_spares.py::test_two_sites_are_upgraded_from_every_format`, `tests/test_starting_on_spares.py::test_labels_that_are_damaged_or_were_removed_for_new_credentials_are_written_anew`, `tests/test_starting_on_spares.py::test_folders_of_spares_are_taken_over`

**How it showed.** After an upgrade from format 7, new credentials or a take-over, every worker that had only spares refused to start: its folder "holds data of" the other site.

**Cause.** A folder without a current label was placed by its blocks, on the rule that copies never cross sites. Spares had ended that rule.

**Fix.** A folder is placed by its label if that names a site, and else by the roster. Its blocks decide only at a site that has never had a lead, and so can have no spares.

# N589 `--by-site` went on without a site that had begun its part

Status: fixed

Found by: a review of the fix of N550.

Tests: `tests/test_exports_by_site.py::test_a_site_that_dies_during_an_export_is_waited_for_and_named`, `tests/test_exports_by_site.py::test_an_export_that_was_begun_without_a_site_is_finished_without_it`, `tests/test_exports_by_site.py::test_heads_that_were_solved_anew_without_a_site_do_not_go_beside_its_part`

**How it showed.** The command was run again while a site was away, and ended with status 0. That site's part, with any earlier steps in it, could never be finished.

**Cause.** Each state went to whichever sites answered just then.

**Fix.** Each part names the sites of all, from its claim on and once it is finished. A site that is named is waited for. The first writes for any that is not.
An independent test then had the model moved to the other sites meanwhile, whose new chunks spoilt the merge. Such a store is refused.

**Cost.** One more small request to each site for each state. If a site is lost for good, the store must be begun anew.

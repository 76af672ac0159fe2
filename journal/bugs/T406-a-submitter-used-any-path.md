# T406 A submitter used any path of the workers'

Status: fixed

Found by: an independent test of a shared cluster. J51 is the same, found by reading the manual.

Tests: `tests/test_places.py::test_a_submitter_reads_the_common_place_and_his_own_and_no_other`, `tests/test_places.py::test_a_submitter_writes_only_in_his_own_place`, `tests/test_places.py::test_no_link_leads_an_export_into_another_store`, `tests/test_places.py::test_the_stores_of_a_job_and_of_a_batchs_members_are_held_to_the_same_places`, `tests/test_places.py::test_a_worker_that_is_given_no_places_has_none`, `tests/test_places.py::test_a_link_in_the_place_of_a_loaded_store_opens_no_other`, `tests/test_places.py::test_a_store_that_was_loaded_by_its_owners_link_is_open_to_all`, `tests/test_places.py::test_a_reader_gets_the_screened_wells_of_a_job_with_a_field`

**How it showed.** A submitter loaded another user's store, and wrote into her folder. By a link to an empty folder he also wrote within her store.

**Cause.** There was no list of allowed places. The check against nesting resolved only the parents of a path.

**Fix.** The operator lists [places](../places-for-users.md), and every store is opened through the rights of the user whose work it is. The check against nesting resolves the whole path.

**Cost.** A cluster with named tokens needs `[users]` in its cluster file before they can name stores again.

**Two flaws of the first fix**, found by an independent test.
A loaded store was open to all by its name, so a link put in its place opened whatever the model's owner may read. Now each link on the way must lead where the user in whose place it lies may read.
And nobody but its owner could read a job's fields, which screened wells and gradients need. They are now open as a model's store is. So a refusal looks through all jobs first, a page at a time.
A reader could not read a screened well of any unsealed store either, unless the worker remembered its files: the hashes come from a route that needed a submitter. Readers may now use it, on the stores that are open to all.

# N78 A member's relative `stresses` or `field` was read from the workers' current folder

Status: fixed

Found by: an independent tester of the clients and connectors.

Tests: `tests/test_changing_data.py::test_a_relative_path_is_from_the_users_folder_and_never_from_the_workers`

**How it showed.** A cluster was started in `monday/`, and a series with `"stresses": "tonight.zarr"` was run in `tuesday/`. It certified Monday's heads, 16.3 m for 46.0 m.

**Cause.** `series` passed its members' paths on as they were written, and a worker opened whatever it was given.

**Fix.** The command makes them absolute, as `submit` does, and so for Python too. A worker refuses a relative path where it opens any store (`layered/src/location`), which covers every route of the API. A job is refused with 400, and a batch's member fails alone.

**Cost.** A program that gave the API a path from the workers' folder must give the whole path. A model that was loaded in that way is still solved, but must be loaded again for whatever reads its store.

**Attempt to break it.** An independent tester gave a member's `stresses` in 8 spellings, from another folder than the workers', which had a store of the same name. The 5 that named a store were read from the user's folder, and the other 3 failed.

# S1 A store made a worker hand over any file

Status: fixed

Found by: the independent review of security at `9350df9`.

Tests: `tests/test_confinement.py::test_a_store_cannot_make_a_worker_read_a_file_outside_it`, `tests/test_confinement.py::test_a_file_that_is_swapped_for_a_link_while_it_is_read_gives_nothing_away`, `tests/test_confinement.py::test_a_store_that_has_the_credentials_within_it_is_refused`, `tests/test_confinement.py::test_a_seal_is_not_written_through_a_link`, `tests/test_confinement.py::test_pipes_and_links_that_go_round_are_refused_at_once`, `tests/test_confinement.py::test_a_store_may_be_reached_through_a_link_and_have_links_within_itself`

**How it showed.** A holder of the token made a store whose `layer` was `worker.key`, `authority.key` or `/proc/self/environ`, by a link or by a chunk key with `..`, and `POST /v1/stores` returned the bytes.

**Cause.** A store's folder joined any name to its path, and followed links.

**Fix.** The root is opened once, through any links. Every read, listing and write is then resolved beneath that open folder by `cap-std`: with `openat2` where the kernel has it, and step by step where not (`location/directory.rs`).
No name may have `..` in it, at an object store either. Only plain files are read, and a listing follows one link to a folder at most. A root that lies within or above the worker's data folder or credentials is refused, as is `/proc` ([S5](S5-export-into-a-data-folder.md)).
The first four tests fail on `9350df9`. The fifth was not run there, where it would hang, and the last holds what must go on working. The review's reproduction now reads none of the secrets.

**Cost.** A link that leads out of a store is refused, and so is one with an absolute path. Stores that shared a variable in that way need a copy or hard links. There is one more library.
Whatever lies beneath a root is the store's, hard links included, so a folder in which strangers can write, such as `/tmp`, should not also hold the worker's secrets.

**Attempt to break it.** An independent review reran the reproduction, and tried a link out of a store with `openat2` made to fail as on an old kernel. Neither gave anything away.
It solved and exported some twenty sound stores with `9350df9` and with the fix: Zarr 2 and 3, shards, nested keys, packed values, stray files, no hard links, no `openat2`. The heads agreed.
The one that confinement refuses has a link with an absolute path to another of its own variables, as the cost above says.

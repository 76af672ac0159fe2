# T703 `--discard` deleted steps that no file had

Status: fixed

Found by: an independent test.

Tests: `tests/test_retention.py::test_no_step_is_discarded_before_its_single_file_is_there`

**How it showed.** `simulate --out m.nc --discard` was interrupted, or met a bad step. The steps so far were gone from the cluster, and there was no file.

**Cause.** A step was discarded once it had been heard of. A single file is only a draft until it has its last step.

**Fix.** Whoever hears of a step now says when it is saved: already, or with the last. The files are finished as the last step is heard, and only then are their steps discarded.

**Cost.** With a single file, the cluster holds every kept step until the end. A Zarr store or a folder still frees each in turn.

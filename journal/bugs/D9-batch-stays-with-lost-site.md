# D9 A batch never goes on after a lost site's model is loaded again

Status: open

Tests: `tests/test_reloads.py::test_a_batch_goes_on_once_its_model_is_loaded_again`

**How it showed.** Plain jobs run again after the load. The batch stays `running` for ever, and its obstacle advises the very load that was just done. By reading, a simulation stays too.

**Cause.** A plan holds the old model's number (`api/src/server/batches.rs`), and `relocate_jobs` moves only jobs.

**Proposed fix.** Move a running batch with its jobs, dropping its guess as they do. End a series that cannot move, with advice that works.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.

# N554 `rebalance` stranded a paused job

Status: fixed

Found by: an independent test.

Tests: `tests/test_counting_copies.py::test_a_job_whose_model_has_lost_blocks_moves_to_its_rebalanced_twin`

**How it showed.** A site was destroyed under a model's first job, and rebuilt. After `rebalance`, loading the model again no longer resumed the job.

**Cause.** A load mends only the newest model of a name, and a job moved to a twin only if its site was away or its model was outdated.

**Fix.** A paused job whose model has lost blocks moves to a later twin that is whole. One with its own right-hand side moves when it is submitted again. Time steps do not move, as with an absent site.

**Cost.** The job begins again without its checkpoint.

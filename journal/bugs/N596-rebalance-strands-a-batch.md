# N596 `rebalance` stranded a batch

Status: fixed

Found by: an independent test.

Tests: `tests/test_counting_copies.py::test_a_job_whose_model_has_lost_blocks_moves_to_its_rebalanced_twin`

**How it showed.** A site lost its disks under a model's first batch, and was rebuilt. After `rebalance`, loading the model again no longer let the batch go on.

**Cause.** [N554](N554-rebalance-strands-a-paused-job.md) moved only jobs to a twin that is whole. A batch moved only if its site was away.

**Fix.** A batch moves by the same rule, and its members follow as they do from an absent site.

**Cost.** None.

# N69 A job that named `nonlinear-tiers` is solved by another method

Status: fixed

Found by: an independent review that held the documents to the list of promises.

Tests: `tests/test_several_solutions.py::test_a_job_keeps_to_the_method_that_it_named_when_wells_fail`

**The fix.** [Capped faces](../capped-faces.md) leave one solution, so what the named method finds is certified. The rest of this page tells of the time before that.

**How it showed.** An independent review held the documents to [the list of promises](../list-of-promises.md). Promise K6 says that `--method NAME` chooses that method and no other, and an exception had been written into it.
Four valleys with wells that must fail were each solved with `--method nonlinear-tiers`, in one block. All four ended by `grid-tiers`, where `9350df9` kept to the method. A fifth, whose wells can be fed, kept to it.
The answer is certified, and the job's events and its `method` say what happened. But it is solved twice, and each of Newton's steps waits for every block, which the user may have meant to avoid.

**Cause.** The fix of [G9](G9-a-night-kept-yesterdays-dry-wells.md). The rough cycles of `nonlinear-tiers` can dry cells that should be wet, so an answer with dry cells that could be wet is sought again by Newton's steps (`crates/strategy/src/descent.rs`).

**Why it is not fixed.** There are three other ways, and each is worse. None was built.
- To certify what the named method found brings back the heads of G9 and [N36](N36-a-cell-over-a-well-was-certified-dry.md), tens of metres low.
- To start again by that method does too, only less often: with no guess, 1 of 160 runs was drier.
- To end as not certified would refuse most nights on which a well really fails, and `9350df9` solved those.

The old bug was a wrong answer, so its fix stays. A cure needs what [N60](N60-a-pit-over-a-well-starts-the-night-again.md) lacks too: a way to tell, within the tiers, that a cell must be dry.

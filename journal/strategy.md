# Taking the outer loops out of the coordinator

## The problem

Fifteen files extended `Coordinator`. The ladder of methods, Newton's steps, polishing, the search for witnesses and fences, and giving up were
all written as its methods, among leads, receipts and clocks. The function that recorded `converged` also chose checkpoints and weighed nine booleans.
None of it could be tested without simulating a cluster, and only one of these rules had a test of its own. An independent reading ranked this
below the libraries that we admire, whose stopping rules stand apart.

## The shape

`crates/strategy` is a crate, so that the compiler keeps the protocol out of it. A `Strategy` is shown what a snapshot found, and answers
`CarryOn`, `Begin` or `GiveUp`. The coordinator calls snapshots, stores vectors and commits.

Three things were not obvious.

- **Storing comes in the middle of a decision.** A vector must be on two machines before it can be a checkpoint, and that takes many polls. So
  there are two questions: `worth`, which changes nothing and may be asked again and again, and then `judge`, once.
- **A new coordinator must carry on.** What has to survive is one plain value, `Findings`, which the coordinator copies to the catalog whenever it changes.
  The rest (patience, counts of second chances) starts afresh, as it did before.
- **The strategy does not certify.** The coordinator builds the criterion from the catalog and asks the certificate, before the strategy sees the vector.
  `converge` is now nine lines.

A stored vector is a type parameter. The alternative was to keep vectors out of the strategy altogether and have it name roles ("the checkpoint", "the centre").
But an inherited run has to be compared with the recorded centre, and that logic would then have stayed in the coordinator.

When to call a snapshot (`timing.rs`) stayed behind. It is about round trips and the workers' time, and not about the residual's meaning.

## How we know that nothing changed

The simulator ran the same 1,600 seeds before and after, 600 of them with nonlinear systems and every kind of tolerance. Every count of outcomes was the
same: jobs certified by each method, reports, error bounds, fences, witnesses and pauses. The counts of frames and tasks differed by 0.3% or less, since some orders are a few bytes longer.

The 22 new tests give a strategy lists of residuals, and take 0.02 s in all.

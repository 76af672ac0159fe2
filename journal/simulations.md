# Time steps that outlive their client

The stepper of this page has since given way to [a series whose blocks go on by themselves](transient-runs.md).

**The problem.** A transient model from Zarr was driven by its client, which loaded every step as a new model: the whole aquifer was read,
assembled and stored twice, every block set up again, and the aquifer read once more for a budget. If the client died, the steps stopped.

## A step is a right-hand side

Rows differed from step to step only because they held the past: a confined cell's storage was a boundary at its last head, and a water table's
term held its last volume. Now every step's rows start from the *initial* heads, and what has been stored since goes into `b`. The
[annex](nights.md) that serves another night has each cell's capacity too, so a step reads its recharge, its wells and the last heads, and nothing else.

This has a second use. A budget needed the step before, to know what was stored. Now that is in the job's own right-hand side, so a user may keep one
step in twelve and still have its budget. The price is 8 bytes a cell in the annex, and that `b` is rounded as a difference of two volumes.

Steps of another length, and boundaries that vary, still need rows of their own. Calendar months need four sets, each made once.

## Who takes the steps

| Design | Why not |
| --- | --- |
| Steps inside one job, in the protocol | It is the only way to overlap storing one step with solving the next. But a job has one certificate and ends once, and everything from the ledger to the simulator's auditor relies on that. |
| Each step's job names its successor | We got as far as the recovery rule: a certified step with no successor is taken up. Deleting a finished run's last job would then start it again. |
| The worker that was asked takes the steps | Somebody else must notice when it dies, and that is a second election. |
| **The coordinator's worker takes them, and records them with the model** | |

The protocol gained one request, a compare-and-swap on a text that is kept with a model. The *stepper* is a client of the ordinary API. It keeps nothing:
a step's key follows from the record, so a new coordinator that submits it again gets the same job, and an old one that is still at work does no harm.
Recording a step and deleting the one before overlap the next step's solve.

## Measured

The linear province of side 800 (3.1 million active cells), seed 8, on 9 workers of Riverbend's fleet. Each is one run, on a machine at a load of
about 120 on 32 cores, so trust the processor seconds more than the times.

| Six months, with the load | Seconds | For each later step | The workers' processor seconds |
| --- | --- | --- | --- |
| `55860e6`, which always adds a budget | 82 | 13 | 216 |
| Now, with `--no-budget` | 21 | 3.1 | 49 |

Some of that gain is the newer multigrid's. The older build also had its looser tolerance, and neither run's heads were checked.
`bench/months` checks every step. On the same model it took 53 s for twelve, of which 32 were the jobs' own, where the steady solve took 1.5 s a minute later.

**We missed the mark of five steady solves for twelve steps, by about seven times.** We had expected a step to need fewer sweeps than a steady solve,
since it has a guess and a heavier diagonal. It took about 42, against 24, and we have not found out why. Between jobs, 1.5 to 2 s go on some twenty trips between sites.
Nothing has been run at full size.

## What is not done

- A step starts from the last heads, and not from an extrapolation. That would have to be stored on two machines as a guess, which we expect to cost more than the digit that it saves.
- A step's right-hand side is made only once the last step is stored, and it crosses the links several times.
- The simulator does not run the stepper. One test on real processes cancels it, and kills its coordinator and a worker.

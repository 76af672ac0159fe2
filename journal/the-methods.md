# How the methods work

The workings behind [the manual's table of methods](../docs/methods.md), for those who change them. `lockstep` is the tiers' parts under conjugate gradients: a yardstick that waits for everybody, ignores guesses and survives no fault.
`grid-tiers` also gives way to `tiers` as soon as its live residual shows that it would take longer.

## How the first is chosen

| What the matrix is found to be | How it is cut | The first method |
| --- | --- | --- |
| A symmetric grid, numbered column by column or, as in MODFLOW, layer by layer, [with or without its inactive cells](../docs/methods.md#inactive-cells) | Tiles | `grid-tiers`, or `nonlinear-tiers` if it is a nonlinear aquifer |
| The same, if a sample shows its ground to be full of lenses | Tiles | `tiers` |
| An aquifer's [adjoint](../docs/sensitivities.md) | As the aquifer | `grid-tiers` on its symmetric part; `tiers` if a face pulls three times harder one way |
| Dominated by a flow, with over 500,000 unknowns | Tiles or by its graph | `flow-tiers`; then `plain` and `tiers`, if it is [far from an upwind scheme that conserves](flows.md#other-matrices) |
| A [small world](../docs/fixed-points.md), such as the web | Runs of rows | `plain` |
| A [nonlinear contraction](../docs/nonlinear.md#how-they-are-solved), such as a decision process | As its matrix suggests | `plain` |
| Anything else | By its graph | `tiers` |

Multigrid on the grid needs tiles that are 16 cells wide. A nonlinear layered model is cut to suit it however small they are.
`freewheel inspect` prints a system's whole ladder. [The results](../docs/results.md#other-systems) give sweeps and seconds.

## The tiers

Plain relaxation moves news one block a sweep, so it needs thousands of sweeps on a large aquifer. A coarse level cures that,
but usually brings back a barrier. The tiers avoid it by giving every number one owner. Write `x = d + P u`, where `P`
interpolates from a few *coarse points*. Blocks own the *detail* `d`, which is zero at those points, and the tier above owns `u`.
No error is corrected twice, however stale a value is.

```
   site A                        site B
    top  <------- shares -------> top          one top at each site, each solving for all
   /   \                         /   \
middle  middle               middle  middle    only at a site with more than 64 blocks
 /|\     /|\                  /|\     /|\      shares go up, coarse values come down
blocks - blocks <-- rings --> blocks - blocks
```

A block runs one multigrid cycle on its patch, and publishes its detail on its neighbours' *rings* and its *share* of the coarse
right-hand side. A middle block or a top sums its children's latest shares. It coarsens the points that only it uses, and
passes on a *sketch* of its matrix once and a share of its own at every cycle. So a site sees its own part of the coarse problem
in full, and the others' in full along the borders and roughly elsewhere.

A middle block does not wait for the top to correct what lies within its own borders. It passes its share up halfway through each cycle.
In a nonlinear job with no guess, its blocks make up to six sweeps before the top has first answered.

The tiers have no proof of convergence. They take about twice the sweeps of `lockstep`, and far less time when sites are apart.
[The results](../docs/results.md) have measured times.

### Two algebraic hierarchies

`tiers` builds its coarse points from the matrix alone, in one of two ways.

| The matrix | The patch's cycle | `P` |
| --- | --- | --- |
| A *network*: symmetric, with up to ten entries a row that are conductances, as on any MODFLOW grid | Merges points in fours along their strongest links | Classical, from the first aggregates down |
| Anything else | Classical algebraic multigrid | Classical |

Both take any contrast. A network's set-up costs about a third of the other's and a solve takes two thirds of the memory, for a few more sweeps.
It needs an overlap of four or more.
[The journal](networks.md) has the measurements.

## Sweeps go where the residual is

A large model always has a few slow places, such as where a gravel channel crosses a border between tiles, unseen by the coarse level.
If blocks took turns, all would make as many sweeps as the worst of them needs. So:

- **A worker sweeps the block with the most residual**, which is Southwell's rule. A block's claim grows fourfold for each of the worker's
  rounds that it waits, so none starves.
- **In the tiers, a block that is under its share of the tolerance sits out** five rounds at a time. If it has news, it sweeps once more before a snapshot freezes it.

A job's `sweeps` are therefore a mean over very unequal blocks. They count all its runs, by every method. A slow place on the border between two sites still costs a crossing a step.
[The journal](slow-places.md) has what each rule gains.

## The Krylov step

Relaxation diverges on a shifted Laplacian, and so does multigrid. `krylov` is flexible conjugate residuals in which each step is a
snapshot of its own: every block freezes a direction, and their inner products are summed up the tree. The residual never grows.
A step needs every block, and the others spend a long wait for one on asynchronous sweeps that improve their next direction.

It costs two or three crossings of the slow link a step, five steps count as a sweep, and it keeps 30 directions or more: 500 bytes
an unknown. A lost or moved block sends it back to the best stored vector. It is for systems that are small or mildly indefinite: it
has no coarse level, and with many more than 15 negative eigenvalues a large system is slow.

## Lost units, and the brake

- **A lost unit costs little.** Its successor repeats only its own set-up, and catches up before anybody hears from it. `krylov` is the exception.
- **The tiers have no proof of convergence, but they have a brake.** On a symmetric system, a unit whose residual has doubled eight times halves its steps,
  and again if it goes on. That takes no snapshot and no message. If `tiers` runs away even so, it starts again with every unit's steps halved, up to three times. A job that then stalls steps down, unless it named its method.

The journal has the measurements: [upper tiers](upper-tiers.md), [awkward matrices](awkward-matrices.md), and
[successors, guesses and rounding](successors-guesses-and-rounding.md).

## Nonlinear problems

**A contraction is relaxed as it is.** Each block runs value iteration against its neighbours' latest values. Between
those sweeps, `plain` makes many cheap ones with the policy frozen. `gauss-seidel` leaves them out: it is several times
slower, and proved to converge under any delays.

**A layered aquifer is solved in one run, by `nonlinear-tiers`.** These are [the tiers](#the-tiers) with no outer loop. Each block takes its
own slopes at its own latest values, and nobody waits for a step to end. Snapshots only certify and supervise, as they do for a linear system.

1. As each multigrid cycle ends, a block solves, one by one, the cells that it has taken across a switch. It then takes the true balances and slopes
   of the layers that switch, straight from the stored tile. Those beneath keep their residual, and take it afresh at least every tenth sweep. All this follows the cycle down the grid, a few rows behind, while those are in the cache.
2. When the slopes in some square of 16 cells have changed by half, it carries them down its coarser levels. Switches change only the *ground*, the sums of rows, which goes up
   with every share and which the upper tiers carry down their own levels in the same way.
3. Where the links have changed too, as they do where cells dry, it builds its own levels again, though not at every sweep. If the change is large or widespread, it sends its parent a *revision* of its part of the coarse matrix. The parent adds the links that have grown to its levels, and passes on what they add to its sketch.
   It makes its levels again only if they are small, if they no longer fit many points, or if the values creep where they do not fit.
   The coarse points never change, so set-up and revisions are kept from job to job, and a successor finds the same points.
4. A block that gains slowly also solves the true equations, by Newton's method, on the columns that hold its residual, mostly where the water table is thin and steep.
   A cell costs about ten times as much there. If it is still slow, it *leaps* round its worst columns, by steps that may empty a hollow at once.
5. Such a block holds back a coarse point that its parent moves in vain. While its heads creep it reports less ground, and adds a part of its last move. The journal has the reasons, [here](local-solves.md) and [here](real-ground-solves.md).
6. A column that can run dry is kept above its lowest bottom or outlet. Where a water table gives trouble, each column is also held by its residual over a radius, which bounds the step of an island or a pond.
   No cell follows a coarse point that has dried. [The journal](dry-ground.md) has what each of these gains.

A cold start makes its first six sweeps with [softer drains](opening-drains.md), which turn off sooner. The residual wanders for about ten sweeps while the switches turn. Then it falls as a linear system's does.
There is no proof of convergence. If the live residual does not halve in 24 sweeps, in which news has gone round 8 times, the run starts again from its best vector. If that happens again with no fault, or if it diverges, the job steps down to Newton's steps.
An aquifer has [one solution](../docs/one-solution.md), so no method, guess or cut decides which cells dry or which wells fail.

**Anything else takes Newton's steps**, each one a run of a [linear method](../docs/methods.md) on the slopes at the last snapshot.
Within a step nobody waits for anybody. It ends with a snapshot, which is reported, stored as the checkpoint, and certified if
it passes. If twenty steps do not halve the residual, the job steps down to `gauss-seidel`. There each block solves its own patch by
[pseudo-transient continuation](hard-aquifers.md), with the kind's true derivatives. That is far surer, but has no coarse level across blocks.
With no guess it starts with the whole aquifer flooded. If it cannot finish what Newton's steps began, it starts afresh, once.

- A step needs every block and two copies of its result. While a site is cut off, the others iterate but the job takes no further step.
- Every step sets up anew. A good guess (`--x0`, `--from-job`) saves steps. If a job goes astray from its guess before it has come near a solution, it says so and starts again without it.
  If that is no better, it takes the guess up again. A time step keeps to its past.
- A residual may rise between steps, and live estimates are of the step's linear system.

| 24 workers at three emulated sites | Unknowns | Seconds | With a worker killed |
| --- | --- | --- | --- |
| `bench/kinds wetland:side=1120`, by Newton's steps | 10.0 million | 11 to 15 | 17 |
| `bench/kinds fishery:side=3163 --norm max --max-error 1e-4` | 10.0 million | 23 | 43 |
| `bench/kinds wetland:side=1120,seed=9 --max-error 0.001`, bounded to 1.4e-6 | 10.0 million | | 26 |

The machine was shared, at a load of up to five times its cores. [The journal](nonlinear.md) has each run. Layered aquifers are among [the figures](../docs/results.md#24-million-cells).

## Adding a method

A method is a set of units, each a state machine with no clock: see `crates/iteration/src/unit.rs`. To put the tiers on another
kind of multigrid, implement the two traits in `crates/iteration/src/hierarchy/mod.rs`. Either can be tried without a cluster:

    cargo run --release -p freewheel-iteration --example rehearse -- basin:side=768 --blocks 36 --workers 9 --again lose-worker

Real processes on one machine hide what a tall tree costs, because their rounds of sweeps are so long that the upper tiers always keep up.
This gives 96 blocks the four tiers of 8,000, charges each tier's steps as at that size, and ends when a frozen vector passes:

    cargo run --release -p freewheel-iteration --example rehearse -- basin:side=600 --workers 6 --fan 8 2 --prices-ms 7.3 15 25

`--set-up-ms` charges for set-up too, and `--slow-set-up` makes one worker slower at it.

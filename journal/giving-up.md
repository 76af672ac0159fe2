# Ending soon, and saying why

Hopeless jobs did end by themselves, but slowly, and all with one message: "singular, inconsistent, or far from diagonally dominant".
Eighteen bad systems were tried, most of 40,000 unknowns, in 12 blocks on 4 workers. The load was 30 to 200 on 32 cores, and each figure is one run.

| System | Before | After | It now says |
| --- | --- | --- | --- |
| A closed island of 25 rows with a source | 11.7 s | 0.9 s | singular and inconsistent, where the island is, and the least residual |
| One of 10,000 rows | 8.6 s | 1.1 s | the same |
| Two closed parts whose sources cancel | 7.9 s | 0.4 s | the same |
| Nonsymmetric, columns summing to zero | 11.0 s | 1.5 s | the same |
| Nonsymmetric, rows summing to zero | 7.6 s | 2.9 s | singular, and where |
| The small island, with `--max-error` | over 25 s | 0.1 s | singular, so no bound |
| No H-matrix, with `--max-error` | 6.1 s | 3.0 s | not an H-matrix |
| Poisson less 0.01 I | 4.8 s | 1.9 s | certified, by the Krylov method |
| Poisson less 3 I; less 0.5 I; random symmetric | 5.8, 8.0, 5.5 s | **7.8, 6.6, 4.8 s** | indefinite or far from dominant, and by how much |
| A tolerance of 1e-18 | 0.6 s | 0.5 s | rounding, and a tolerance that can be met |

Strongly indefinite systems end no sooner than they did: what was saved now goes on one more method.

## Islands

The commonest bad model has a part that is tied to no boundary. It was also the slowest to end, because Gauss-Seidel went on making honest progress
on the rest. Looking for islands when a model is loaded would cost every sound model a pass over its graph. So it is done by a snapshot, at the
first sign of trouble, while the run goes on. Each block sends its neighbours the sums that it puts in their columns, and which of its connected
pieces does; then it reports only its closed pieces and their links. If an island's columns sum to zero and its sources do not, no residual can
pass, and the job ends at its next snapshot.

`inspect` does not use that snapshot, since it needs no job and follows one-way couplings too. It gathers each block's border instead.

## Patience

We blamed plain relaxation's 200 rounds of patience, and added a rule for a residual that stands still with its worst row in one place. That alone
hardly helped: indefinite systems took 3.2 to 8.1 s, where they had taken 4.8 to 8.0. The histories showed why. Snapshots came rarely, to keep within
their share of compute; and each move of a block to even out the load voided the stretch being judged, up to 26 times in 1.2 s. A job that has
failed once now gives snapshots 6% of its time, and moves back off. Plain relaxation was then judged in 0.7 to 0.9 s, or up to 3 under more load.

Then the Krylov method joined the ladder. It certifies mildly indefinite systems, which had been hopeless. On strongly indefinite ones it creeps:
1e-1 after a second, 2.6e-2 after 24. That is progress by the usual rule, and three systems ran into a limit of 25 s. So where the matrix is known to be
singular or not dominant, each method but the last must gain 30% in 100 rounds, and the Krylov method half in 100 steps. (With 30% in 150 steps
those three took 12 to 25 s.) A system that it would have solved in
the end may now be given up; `--method krylov` keeps the long patience.

## The best vector

It could be fetched "on request", but in 9 of the 17 failures none had been stored. A job now keeps each vector that is its best once it is in
trouble or at the floor, and one with a time limit keeps checkpoints four times within it. There is still none when every snapshot was ten times
worse than zero, as with some islands.

## Still slow

Gauss-Seidel keeps its 1,000 rounds unless the matrix is known to be singular, since it is the one method with a proof. In the exact test, 173 of 20,000 jobs were still
going after 90 simulated seconds; we did not find out how many would have been certified.

## A mirage

One test of an island with no solution failed once. In 62 of 2,000 repeats the island's heads had run off so far that its residual rounded to nothing, and the job named a
"best" residual of 2e-3, or less, beside its own proof that none could be under 0.24. The bound on rounding kept that from being certified. Such a snapshot is now neither reported nor kept,
and 1,500 repeats were all right. This came after the last independent fault runs.

# A Krylov method as a step down

Indefinite systems went down the whole ladder and ended with nothing. Every method on it was a relaxation, and those diverge there.

## Not over past snapshots

Minimising the residual over the last few snapshots of the live iteration would have kept every block free-running. But that iteration diverges
on just these systems, so its snapshots soon hold nothing but the fastest-growing error. That is an argument, and was not measured. What was built takes its own
cuts, of *directions*.

Conjugate gradients and MINRES need symmetry, and a preconditioner that is the same at every step, which ours in single precision is not. So it is conjugate
residuals, with the two cures in `subspace.rs`, around a cycle for the matrix with its positive entries dropped and its diagonal made dominant.

## What went wrong

- **It stood still for a pause.** The first version's blocks simply waited, which the simulator reported against promise 3. Now a block that has been idle for
  four moments relaxes asynchronously toward its next direction. That keeps the promise, but buys only one better direction for each pause.
- **The residual grew**, which it cannot. With one row a block and an overlap of 8, the preconditioner is singular. Projection left only rounding, and that was scaled up
  and taken for a direction. An image that shrinks by 1e-7 is now dropped.
- **It blew up after converging**, on an easy matrix, before a snapshot had come to end it. What is left of the residual then lies among the old
  images, and each new direction magnifies the last one's rounding. It now forgets them all after ten digits.
- **Looking ahead at every step**, when a fault made every wait long, left the true residual at 0.14 while the recurred one converged (seed 3070 of the simulator).
  At most one direction in 21 now comes from a wait.
- **It blew up after a wait** (seed 118730). A direction from a wait gained little, which looked like stagnation, so the next came from the last image.
  Under a good preconditioner that gives the same image again but for a thirtieth, and so on for 47 steps, each magnifying the rounding of the last:
  the method's residual said 2e-4 and the true one 1e53. A direction from a wait now never counts as stagnation. And whenever the directions are
  forgotten, the true residual is computed anew. A chain that starts without a wait is still possible, but has not been seen.
- **Central differences at a Péclet number of 40** were meant to be the example. Plain relaxation certified them by itself.

## What only it certifies

The Laplacian of a square, less a shift, with a random right-hand side, in four blocks on a shared machine. Both tiers and plain relaxation diverge on each, and are left within 0.7 and 8 s.
Gauss-Seidel, tried on the first, diverges too.

| Side | Shift | Negative eigenvalues | Outcome |
| --- | --- | --- | --- |
| 200 | 0.02 | 56 | certified in 165 steps, 8.6 s |
| 1,000 | 0.0002 | 13 | at first, 5e-8 after 950 steps, when a limit of 150 s ended it |
| The same | | | now certified in 125 steps, 10.6 s (the median of three; worst 12.0) |

## Why a million unknowns did not certify

It keeps only 30 directions there, and a fold kept only the corrections that they had made. So after each fold it had to find the nearly singular vectors again.
We had blamed the lack of a coarse level. A model in NumPy, at side 200 with the shift and overlap scaled to match and exact solves on the patches, showed otherwise. Steps:

| What a fold keeps | 4 blocks | 16 blocks | 4 blocks, three times the shift |
| --- | --- | --- | --- |
| No fold: every direction | 54 | 71 | 113 |
| Of 30, the last ten corrections | 146 | 209 | 4e-3 after 1,000 |
| Of 30, the 15 combinations that A shrinks most | 60 | 75 | 960 |
| **Those and the last correction** | **58** | **75** | **672** |
| 20 such and the last correction | 59 | 75 | 1,000 |
| Of 60, the last twenty corrections | 54 | 109 | 600 |
| Of 60, 40 combinations and the last correction | 54 | 72 | 200 |

The images are orthonormal, so those combinations come from the directions' Gram matrix, for one more sum up the tree at each fold. The last column shows the limit that remains: with many more
negative eigenvalues than kept directions it is slow again. It has not been run at ten million unknowns.

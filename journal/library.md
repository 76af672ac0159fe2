# The solver object

Figures are processor time on a shared 32-core virtual machine, at a load of 45 to 70.

## The problem

Python reached the solver only through a new process and files. A call cost 50 ms or more and set up anew, so 100 right-hand sides took 12 s where PyAMG took 7.
C and Fortran had no way in.

## Not the tiers in one process

The tiers exist to hide delay between blocks, and one core has none to hide. So the object is the usual serial method, from parts that we had: `numerics`' algebraic multigrid, under its
conjugate residuals, judged by the certificate's own code for a row. The only new numerical part is a sparse factorisation, which is `faer`'s.

**It uses one core.** A million unknowns are faster through `freewheel.solve`, which hands them to the command. Threads inside the object are the next step, and were not tried.

## Rent or buy

Multigrid is cheap to set up and a factorisation is cheap to use. On 2-D Poisson at 100,000 unknowns, in nanoseconds for each entry of the matrix:

| | First solve | Each later solve | Steps |
| --- | --- | --- | --- |
| Multigrid | 310 | 105 | 6 |
| Cholesky | 470 | 45 to 85 | 1 |

On a cube of 25 cells a side the factorisation costs four times as much as multigrid's set-up, and gains nothing. No threshold on size separates those two, and nobody says how many
solves will follow. So the object keeps an account, and factorises once that would already have paid. The same rule decides when a preconditioner of old values is replaced.

| 100 right-hand sides on that Poisson matrix | Ours | PyAMG 5 (Ruge-Stüben under CG), in the same minute |
| --- | --- | --- |
| `faer`'s own substitution, and multigrid for the first 11 solves | 4.1 s | 9.3 s |
| Our substitution, and multigrid for the first 4 | 2.6 to 3.3 s | 7.8 to 13.4 s |

`faer`'s substitution makes a matrix product for each supernode, most of which have a few columns. Ours is 40 lines. What remains is reading the factor from memory twice a solve, and a tenth for the certificate.
Less padding in the supernodes made no difference that this machine could show. A factor with no supernodes at all took 2.2 to 2.5 s beside 2.6 to 2.7. It was not kept, for fear of slower factorisations
on layered grids, which we did not measure.

A call of `freewheel.solve` on 100 unknowns takes 0.15 ms.

## What went wrong

- **`faer` 0.24.4's ordering for LU panics on columns that are not sorted**, though it accepts them. MODFLOW puts the diagonal first, so 13 of its models found this and our SciPy tests did not. The pattern is now sorted once.
- **A floor row by row was not reached.** We first called a vector as good as float64 allows when every row was within a quarter of its bound on rounding. Rows of three entries sit just there, and the solve was
  reported as stalled. It is now two norms: of the residual, and of each row over its diagonal.
- **`faer` costs about six minutes of one core to compile.** Its generic code is instantiated in a crate of its own, so that a change to `numerics` does not repeat that, and its kernels for other types of number are not optimised.

## One library for every language

Python calls the C library through `ctypes`, on NumPy's own memory. We did not build a PyO3 module, so this is an argument and not a measurement: it would be a second shared library with a second copy of the solver, and every
`cargo test` would need Python to link. The price is two structures declared again in Python, which a test holds to the header, as it does Fortran's.

maturin builds a program or a library, but not both. So `deploy/wheel_builder.py` builds the library first, and maturin packs it with the command.

## Random matrices

Of 10,875 random systems of 1 to 2,500 unknowns (dominant, indefinite, singular, permuted, scaled over 16 decades and by up to 1e290), 8,622 were certified and each passed SciPy's check. 987 were refused for an empty row or an overflow.
Of the 1,266 that were not certified, none that was left to choose its route is one that SuperLU solves with a digit to spare.

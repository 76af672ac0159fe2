# Gradients by one adjoint solve

**The problem.** A calibration of 145,000 conductivities by differences needs 145,000 solves. A trial as a modeller found that a Jacobian written by hand gave a capture map in half a second,
and that only the Jacobian was missing. The marks were a match with central differences to 1e-4, and no more than one cold solve for a gradient.

## Where the adjoint lives

| Option | For | Against |
| --- | --- | --- |
| A new aim of the job, like a fence, on the model's own tiles | Nothing is stored | The certificate, `verify`, the strategy and every successor would learn a second kind of equations, which depend on a stored vector with its halo |
| Newton's linear steps, which exist | | **A wrong guess.** Their slopes are Picard's and symmetric on purpose, so they are not the Jacobian |
| **A derived linear model, and an ordinary job on it** | No change to the protocol or the certificate. All objectives of one result share a set-up | About 100 bytes a cell to write and hash, twice on a cluster |

Only the last was built. What leaves one cell enters the next, so a row of the transpose needs only its own cell's faces, and a block makes its whole patch from the heads on it.

## Conductivities that a tile has forgotten

A tile keeps whole conductances, and a derivative by one cell's `k` needs its share of each. Storing the shares would add 24 bytes a cell to every model, so the store is read again.
Hashing it would refuse a store whose recharge a later night has written over. Instead each face's flow is found from the store's numbers too, and must agree with the tile's to 1e-9.
The first form compared conductances, and would have missed a change in a fixed head's own `k`.

A capped flow is a maximum over the lower head, so its derivative by `k` is the plain one at the peak. Screens are shared by transmissivity, so wells and observations both add terms to the derivative by `k`.

## Still water

A hollow or a dry column makes the adjoint singular. A shift of 1e-13 on the diagonal was weighed, but its error grows with the condition number, which reaches 1e9.
Instead sealed faces are cut, and a stack of cells with no outlet gets `λ = 0`. A hollow is then a closed part with no right-hand side, and stays at its start of 0.
A head that is observed in one has no solution. Only a search across blocks could refuse that beforehand, so the job finds it out.

**A hang.** A linear model's adjoint first kept the pins only in the blocks that had any, as an aquifer does. A matrix's blocks tell each other of their pins if they have a remedy, so those waited for ever.

## Which method

Seconds for the job, on two cores of a busy machine, with 1 to 1.6 million cells. One run each, so a third either way is noise.

| | Province | `hills` | `globe` | `coast` | `mountains` | `valleys` | `deep` | `delta` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The cold solve, in the first run | 1.7 | 1.6 | 1.8 | 3.6 | 1.3 | 6.9 | 8.8 | 8.3 |
| `tiers` | 2.7 | 2.0 | 1.9 | 4.1 | 1.6 | 2.3 | 2.7 | 2.4 |
| Frames on the mean of each face's two pulls, with true residuals; then `tiers` | **0.76** | **0.55** | **1.0** | 6.2 | 2.2 | 3.4 | 5.3 | 3.3 |

The frames failed on the last five: four diverged, and `delta` did not suit. The cause shows beforehand. In the first three no face pulls over 1.22 times harder one way. In `coast`, `mountains` and `deep`
every block has a hundred or more that pull only one way. So a block refuses the frames if any ratio is over 3, and the job steps down after 45 ms. Nothing between 1.22 and 3 was measured at this size.
One such face sends the whole job to `tiers`. Adding the steepness to the diagonal, as the nonlinear tiers do, was not tried: they need local solves besides on that ground.

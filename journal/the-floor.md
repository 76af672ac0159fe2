# Rounding that makes water

**The problem.** A province of gravel channels in clay reached 1.6e-8 of its outer flows and stayed there, at three times the certificate's bound on rounding.
We suspected the limit of double precision, the cycle's single precision, or drift in a kept residual. It was none of them.

**How we knew.** In `rehearse`, the blocks' own residuals stood at 1e-11 of `b` while that of their joined values swung between 8e-11 and 2e-7.
So the blocks were each nearly right, and disagreed with each other.

**The cause.** A block took its residual as `b − Σ aᵢⱼ xⱼ`. That rounds by `ε` times the diagonal times the *head*, and differently whenever a head moves. Each such error
is water from nowhere. A body of gravel can lose it only through clay, so the coarse solve moves the body by a million roundings, and two sites never hold the same draw.
[We had met this before](successors-guesses-and-rounding.md), and had cured it in the upper tiers by working with differences of heads. For the blocks' noise we had added a *dead band*, which holds a share
still once it changes by under a thousand roundings.

| Channels province, side 800, 24 blocks at three sites; one rehearsal each | The residual ends at, over `b` |
| --- | --- |
| As it was | 8e-11 to 2e-7 |
| Blocks take `b − leak·xᵢ − Σ aᵢⱼ (xⱼ − xᵢ)` | 1.7e-10, with a leap to 2e-7 when the band lets go |
| The same, and the band is one rounding wide | 5.7e-12, and still |
| **The same, with no band** | 5.7e-12, and still |

So once the noise was gone, the band was the floor: it held a share that was still improving. Now the grid's frames and the network's cycle both keep a water balance,
and their tops have no band. The classical hierarchy keeps both the plain product and the band, since differences round badly where unknowns differ in scale.

| Where the residual ends, over `b` | Before | After |
| --- | --- | --- |
| `channels`, side 128, two seeds | 1e-11; 2e-11 to 2e-7 | 1e-13; 3e-13 |
| `contrast`, side 128 | 6e-12 to 4e-11 | 3e-13 |
| The linear province, side 800 | 1.4e-11 to 6e-11 | 1.8e-12 |
| The basin, side 128 | 1e-11 to 3.5e-11 | 2e-12 to 6e-12 |

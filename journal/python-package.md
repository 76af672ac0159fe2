# Python: a package that drives the command

Small systems are now solved [in the process](library.md), and the rest of this page still holds for the others.

Figures are from a shared 32-core virtual machine at a load of about 60, with the solver held to six workers.

## An extension module, or the real binary

**The problem.** One `pip install .` must give both a module and a command. Ctrl-C must work, and the interpreter lock be free.

An extension module would take SciPy's arrays without a copy. But maturin builds a module or a binary, not both. The solver
also aborts on a broken invariant, which would take a notebook with it, and tunes the allocator of its whole process. So the wheel
holds the binary, and pure Python runs it and reads its JSON. Against a cluster that also spares us a second client, with its
hedging, retries and checks of hashes. We did not build the extension, but measured the most that it could save:

| Unknowns | Runs | `freewheel.solve`, median (range) | Of which outside the command |
| --- | --- | --- | --- |
| 10 | 15 | 87 ms (59 to 155) | 22 ms (13 to 45) |
| 960,000 | 3 | 1.08 s (0.89 to 1.09) | 0.10 s (0.10 to 0.14) |
| 2,000,000 | 5 | 2.9 s (1.2 to 7.2) | 0.31 s (0.17 to 1.47) |

That is about a tenth, for starting a process, writing the matrix uncompressed, which the command maps in place, and reading `x`.
The price is paid by many tiny solves: a model of 800 cells spends about a second on twelve.

## The outer loop that Python once had

This is history: the solver now [certifies the nonlinear equations itself](nonlinear.md). It used to be linear, so water tables, drains and rivers were a Picard loop.
It could solve `A h = b` from the last heads. But then
`‖b‖` holds conductances times fixed heads, and a relative residual would mean less the higher a model lies above the sea. So each
iteration solved for a correction, from a residual summed from flows, to a mild 1e-6, and the loop ended on that residual against
the flows through the boundaries. The certificates were therefore only of corrections.

A tighter tolerance took Freyberg's model *further* from MODFLOW's heads: 2.2e-8 at 1e-8, and 5.1e-8 at 1e-11, where our last
iteration moved them by 2.5e-10. MODFLOW stops when a change is below 1e-8, and its heads are 4e-8 from the solution of its own last
linear system. So the test allows that model 1e-7, and the other two their `OUTER_DVCLOSE`.

## Inactive cells keep their rows

MODFLOW drops inactive cells and numbers layer by layer. We keep them as identity rows, with the layer last, so that the solver
sees a grid. On the first system of a 400 × 400 × 6 model with a lobed outline and a smooth lognormal conductivity, three runs each:

| Numbering | Unknowns | Method | Sweeps | Time, median (range) |
| --- | --- | --- | --- | --- |
| Ours | 960,000 | `grid-tiers` | 26 | 1.08 s (0.89 to 1.09) |
| MODFLOW's | 613,014 | `tiers` | 15 | 2.07 s (1.62 to 2.12) |

The whole model took 11.7 s, of which five linear solves were 6.8 s and NumPy the rest, in 1 GB. At a kilobyte a cell, this road
ends at some tens of millions of cells. So a layered model is now [assembled by the workers](zarr-windows.md).

## FloPy is too forgiving to refuse for us

We meant to refuse by walking what FloPy had loaded. Tests showed that it drops, without a word, an option, an array or a whole
package that it does not know. So `support.py` also reads the first word of each line of the options and arrays, and the name file's
list. FloPy's data also leave out an empty `PERIOD` block, which in MODFLOW turns a package off, so we take the periods from the blocks' headers.

# Multigrid on columns, for aquifers with coasts

**The problem.** The first grid multigrid ([layered-grids.md](layered-grids.md)) kept every level as a stencil on a rectangle. A body that lay between
its coarse lines was an error that no level saw, so one such tile sent the whole model to the algebraic path. The linear province took 11.6 s where the basin took 2.
We first switched that refusal off, hoping to find a few slow islands. At side 1170 the iteration *diverged*, by a factor of ten every eight sweeps.

**The outcome.** A level is now a graph whose nodes are whole columns of cells, and any column that cannot be interpolated stays on the coarser
levels. The province and `ragged` converge as the basin does, with about a tenth more coarse points. Ground that is full of lenses still goes to
[the algebraic path](networks.md). [The results](earlier-results.md) have the times.

Unless a line says otherwise, figures are mean sweeps from `rehearse`, one run each: 24 blocks on 6 workers at 3 sites, 40 ms apart, with a step charged 40 ns a row.
The province is solved to 1e-10 of `b`, which is about 1e-8 of its outer flows, and the others to 1e-8. Counts do not depend on load. The commits from `cb93cb9` to `2e7629c` read their
constants from the environment, which is how the variants were run.

## Four designs that were given up on paper

| Design | Why not |
| --- | --- |
| Choose structured or algebraic tile by tile | The province has four outlines, one for each pair of layers, and about 60% of its tiles touch one. |
| Keep the stencils, and solve each island exactly as a second smoother | It cures an island inside a tile. One that crosses a border by more than the overlap converges at about 0.97, since it needs an unknown in the tier above. |
| Stencils, with a sparse list of extra coarse points beside them | Weights and Galerkin products would each be written twice, and for every mixture of the two. |
| Aggregates that follow the grid | A constant on 16 × 16 cells has 16 times the energy of the function that it stands for, and the tiers cannot hide that under a Krylov step. |

What remained was to make the *places* a general graph, and to keep vector arithmetic by running it across the layers. An index is then paid for once in eight cells,
a place with no active cell does not exist, and an extra coarse point is just one more node. The price is paid by models of one or two layers, which fill few lanes, and by
layer counts just above a power of two.

## Agreeing without an exchange

Two frames must choose the same coarse columns and the same weights on their common border, and a frame must know the coarse points on its ring, beyond which it sees nothing.

- A column on a line interpolates only from its own side of a square. So what happens on a border depends on cells up to 15 away, which both frames store.
- The ring's points are chosen by a test that reads only the cells *on* the line. It needs the ring's own rows, so the overlap went from 16 to 17.

We considered sending the ring's points in an exchange, which costs a crossing before the tier above can start, and letting the ring lag behind the coarse values. The second stalls: a frame's own
solve pulls a floating island back to where its ring says that it was.

The first build took 29.5 sweeps on the province at side 1170, and 26.8 on a basin where the stencils took 31.7. Then came the harder ground.

## What went wrong, in order

1. **`ragged` blew up by 70 a sweep, at one cell.** We blamed stale coarse values, then the top, and relaxing the news before using it changed nothing. Printing one point's history showed that the
   frame's own cycle did it. A cell of a thin bottom layer, tied a thousand times more strongly to the cell above than to anything else, had no parent with that layer. Its residual was lost in
   restriction while its partner's was kept. Such cells had been allowed on the coarsest lines, where we had forbidden extra columns for the sake of agreement. The ban was needed only on the ring.
2. **Lifting the ban on the ring too doubled the basin's sweeps** (26 to 52). A column there has no coarse value, and a guess that is off by a tenth of a smooth correction is a large rough error.
3. **A tile's part of the coarse matrix must match its part of the residual.** We gave each link on the border to one tile. A lens there was then moved by that tile for what the other had already mended. Separate Galerkin
   products for the tile took the province from 43 sweeps to 40 and the basin from 27 to 26. They are needed only in the tile's outermost squares.
4. **Gravel dragged clay.** Two stacked layers of gravel share their weights, so each followed a parent that was clay, or another body, in its own layer. A test of a parent's own conductance missed the second case. Comparing the tie
   that a weight would make with the path that really joins the two made one block of `contrast` converge, in 26 sweeps.
5. **Weights of a thousandth** make conductances of both signs, a hundred times the clay's, and the negative one is dropped. Trimming them took `ragged` from 42 sweeps to 37. We expected it to cure `contrast` in four blocks, and it did not.
6. **That was cured by solving the private columns together.** A lens in the overlap with two coarse columns of its own is known to no tier above, and a smoother never moves it. A hundred sweeps of Gauss-Seidel did nothing; one algebraic cycle on those few
   columns gave 49 sweeps.

| | basin, side 769 | province, side 800 | `ragged`, side 700 |
| --- | --- | --- | --- |
| Stencils (`55860e6`) | 27.8 | diverges | turned down |
| Columns, first build (`cb93cb9`) | 27.1 | 43.2 | diverges |
| After the six mends (`2e7629c`) | 27.3 | 37.1 | 33.2 |

## Conjugate gradients were no longer needed

The stencils needed a K-cycle on their second level, for errors that the coarse lines missed. It was a third of a sweep's instructions. Now those errors have coarse columns. From here on the tiles are cut by their active
cells, so the province and `ragged` cannot be compared with the table above.

| Cycle | Three basins | province | `ragged` |
| --- | --- | --- | --- |
| K-cycle, two smoothings on the finest level (`677b1e4`) | 26.2, 24.5, 28.1 | 36.9 | 46.4 |
| K-cycle, one smoothing | 26.2, 25.8, 27.8 | 39.7 | 44.2 |
| The same with one visit to the first coarser level | 35.2, 35.7, 34.8 | 50.8 | 44.6 |
| W-cycle, no over-relaxation or stretching | 30.2, 30.1, 27.5 | 48.1 | 45.3 |
| W-cycle, both by 1.2 | 24.0, 24.0, 25.5 | 34.3 | 42.3 |
| **W-cycle, both by 1.15, and the coarse matrix softened by 0.95 a level, not 0.93** | **22.5, 22.0, 23.8** | **32.4** | **33.6** |

So the cycle is linear again, every level is treated alike, and it makes half the smoothings of the old one.

## The cost of a sweep

The compiler turns the arrays into vector instructions, shuffles included. On a quiet machine the first version's finest level took 104 ns a column, which is 4 GB/s a core, so it waited for memory. With it the basin took 2.7 to 2.9 s in turns with
2.1 to 2.6 for the stencils, and the province 3.6 to 5.0. Every array that a pass reads is now prefetched a fixed 8 kB ahead, which replaced a queue of address ranges.

With that and the W-cycle a sweep of the province takes 10 ms a block, and the basin is [level with the stencils](earlier-results.md#real-aquifers), not ahead of them as we had hoped.
Set-up is what holds it back: about 75 ms a block on the lab's fleet, so that the first sweep comes at 0.7 s. The two Galerkin products are its largest part, then choosing the weights, then reading the rows.

## What is left

- Thin channels of gravel in clay stalled, as we thought only in several blocks. [That was a wrong guess, and they have since been cured](thin-channels.md).
- Blocks no longer know their points before they set up, which cost the tier above one crossing until [claims were taken from the layout](frame-set-up.md#claims-from-the-layout).
- Weights are 32-bit, where the stencils had 16, and the finest level stores its links, where the stencils needed none.

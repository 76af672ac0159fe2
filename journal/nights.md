# Another night, without the aquifer

**The problem.** A model from Zarr could only be given new recharge and wells by loading it again as another model. That cost a whole load,
a second copy of the matrix and a new set-up, every night, for a change to one number in eight.

## Where the rest of the right-hand side comes from

A stored right-hand side is a sum of recharge, wells, and conductances times the heads of linear boundaries. A night replaces the first two, so
it needs the third. We weighed four ways on paper, and built the last.

| Way | Against it |
| --- | --- |
| Assemble each window again, and keep only `b` | It reads and decodes the whole aquifer, which is most of a load. |
| Add the new stresses less the old to the stored `b` | The old ones are gone if a user writes tonight's over them, and the sum is rounded differently from a load's. |
| A third dataset for each model | The catalog, repair and the simulator would all have to learn of it. |
| **An annex to each block's stored rows** | A byte a cell. The rows are a hundred times larger, so each worker caches the annexes that it makes or reads. |

The annex is as durable as the rows, since it is in the same blob, and the protocol knows nothing of it. A night's `b` has the very hash that a load
of that night gives, and a test holds it to that. It is also what keeps this second statement of where recharge and wells go true to the assembler's.

At side 1170 on Riverbend's fleet, at a load of over 100, the first job took 2.3 s, the first night 4.1 s, and a second from the first's heads 2.4 s.
The right-hand side is made through the API, and on the first night each worker must also read the model's record, layout and hashes. So even a tiny model's
first night takes 1.5 s more than its solve, where the gallery's nights, which the protocol makes itself, take none.

Most of those trips read things that never change: a layout, a manifest, a model by its number. Those are now asked of the nearest member of etcd, and of a majority only if that
lacks them. From the request to the run's order, a first night then took 0.8 s and a second 0.65 s (side 400, 9 workers, at a load of 140). At side 2340 on a quiet machine a first night took 0.8 s too. Four trips are left, and two more
to open connections. The rest is reading the recharge and storing `b` twice.

## Wells in a water table

We first forgot that a well in a convertible cell is a term of its row, so that it can fail as the cell dries. A night that changes one changes the
stored rows. The workers then answer that it does, and the job is given a model of its own, made from the stored rows with only those terms
replaced. Blocks with no such well are not stored again. Nobody asks beforehand, since that would cost every other night a trip between sites.

## A whole model given as a night

It is natural to hand over tonight's whole store. Taking its stresses and ignoring the rest would certify the wrong model on the night that a
river's stage changed too. So a load now notes the hash of each variable, which [comparing the sites' copies](sealing.md) finds anyway, and a night's other
variables must have the same. That comparison runs while the right-hand side is being made, and the job waits for both.

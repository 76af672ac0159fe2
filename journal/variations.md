# Other boundaries and properties, with no other model

**The problem.** A forcing held only a right-hand side and withdrawals. So a night could not change a river, each step with other stages was a whole model of
370 bytes a cell, and a member could scale only `k`. A study of national models found that real nights change stages, beds and drains, and that calibrations change conductances and storage.

## What a forcing says

| Option | Against it |
| --- | --- |
| New values for the stored lists of boundaries | A stream that dries leaves the list. That changes a cell's role, the support of the cell beneath, which initial heads are kept, and perhaps an island's pin |
| Whole lists in place of the stored ones | 31 bytes for each drain in each copy, though a month changes only stages. It does nothing for `k` or storage |
| **The difference of every array of the tile, and the remedy** | The block must be assembled to find it |

Only the third was built. It has one path for nights, steps and members, and the job's tile is bit for bit what a load gives. Each number is stored as its exclusive or with the model's,
without the bits that none in its group of 64 needs. A step of another length is one factor on the storage, since the arrays themselves would be 16 bytes a cell.
The host, `verify`, budgets, flows and adjoints all read a job's rows by `Patch::under`.

Changes are made where a variable is read from its store. So screens, systems and the checks of bad values see them with no code of their own, and the scaling of conductivities is one case of them.

## What else rested on "one model, one matrix"

- **The set-up.** A variation has a *mark* if it changes faces, roles, linear boundaries, storage or a linear model's pins. Units are kept only between jobs with equal marks.
- **The amplification.** It was proved once for a model. With a general head a thousand times weaker, the model's is over ten times too small, and would have given a false bound. A job with a mark proves its own.
- **Anticipation.** The orders go out before anybody knows whether a night replaces a boundary. It is assumed not to, and is made again once the stores' hashes say that it does.
  Letting each worker decide would have had every unsealed whole model assembled every night.
- **Islands.** A forcing's blocks report their loose pieces as a load's do, and those that meet an island are made again.

## Disk

Bytes for each active cell of one more kept step, in two copies, with stages, beds and recharge that change and calendar months. The method is `bytes_of_a_kept_step` in the tests.

| | Bytes |
| --- | --- |
| `deep`, 24 layers, 300,000 cells | 18.9 |
| `globe`, 2 layers, 300,000 cells | 25.2 |
| The mark | 30 |

A model of few layers in which every drain's level and conductance change too would take more. Our first method took the difference of two simulations, and gave less than nothing, since equal rows share their files.

## Making an ordinary night

At full size that took 3.1 s, or 500 ns of a core for each cell. We could not reproduce that figure on one machine. One worker made the forcing of the province of side 1600,
11.5 million cells, on a machine at a load of about 100. The figures are its processor time, with the hashing and the saving.

| ns a cell | Before | After |
| --- | --- | --- |
| The first night after a load | 88 | 69 |
| The first after a restart | 115 | 50 |
| Later nights | 39 to 48 | 23 to 32 |

- A worker that had not made a block itself read its rows from the disk again, and hashed and checked them, though its host held them. That is 61 bytes a cell, or 3 GB on such a machine, and is our guess at the 3.1 s.
  It now borrows the host's. The first two lines overstate what is left, since that worker was asked for all blocks and hosted half.
- The later nights gained by taking each column's point from the tile in place of counting it, and by encoding in one pass with no branch. The two were not measured apart.
- About a quarter of the profile is now the benchmark's own formula for the recharge.

## Ensembles

**The mark of 5 times was missed.** These are single runs of `bench/sharing ensemble --workers 9`, each pair one after the other, with the whole lab on three cores of a machine at a load of about 100.

| Side, members | `c3f1440b`, seconds | Now | With 12 members in the making for 4 |
| --- | --- | --- | --- |
| 180, 48 | 44.6 | 33.8 | 31.0 |
| 400, 24 | 43.7 | 39.4 | |
| 700, 24 | 97.3 | | 78.2 |

We had expected a member's own model to be most of its cost. But at side 700 the three cores were full, and making and storing took 17% of them, the iteration 50%, and the protocol, the links and etcd 31%.
So no cheaper making could give 5 times there. The lab was not run on a whole machine. The wider window was dropped: its gain is within the noise, and it trebles the disk. [A whole machine](members-an-hour.md) later showed the gain.

## Observations

100,000 points are 4 MB as JSON, and a plan has 768 kB. A worker turns single cells into unknowns, which are stored as the steps between them. An extract's values are doubles in Base64, 1.07 MB at most.
Both still go through etcd, so a batch keeps 10 million values as before. Keeping them as datasets would lift that limit, and was not built.

## Not done

- A night or a step that changes only boundaries still reads and assembles its whole window. The tile has nearly all that is needed to list its boundaries anew. It lacks the
  support and the initial head of a cell that loses its general head, so the assembly would have to stay for those. [That has since been built](stress-periods.md#relisting).
- Admission does not count a variation's memory, which for other conductivities is a second set of faces and their stored difference.

# From a user's files to a user's files

A hydrologist's work begins with a model in Zarr, and ends with heads in Zarr and a water budget. The solve in the middle was distributed,
but the ends were not: each budget read and assembled the whole model again, every head passed through the client, and only folders could be read.

## The budget

**The problem.** A budget [cost as much as a load](zarr-windows.md#the-budget-is-not-stored), and so twelve months cost twelve more loads. It also depended on a store that its
owner may overwrite tomorrow. Two reviews found wrong budgets that way, and each mend was one more comparison of hashes.

A budget has two parts. Flows through rivers, drains, fixed heads, storage and wells that can fail depend on the heads, and their coefficients belong to the rows.
Recharge, the other wells and edits depend on no head, but change from job to job, and a right-hand side is only their sum.

| Where the first part could come from | Why not |
| --- | --- |
| The rows' own terms, whose boundaries have labels | A linear row has folded its boundaries into its diagonal. And it would read 100 bytes a cell, nearly all of them faces |
| **A list of outlets in the rows' annex** | Chosen. It has 30 bytes or so for each boundary of an own cell, and the block's home has the annex in memory since the load |

| Where the second could be kept | Why not |
| --- | --- |
| In the rows' annex | Nights share their rows, and a night's rows would no longer have the hash that loading that night gives |
| In the records of the model and the job | Three routes and two records would change. And a first time step needs the water that each cell held, since cells that fill and cells that drain are summed apart |
| **In an annex to the right-hand side** | Chosen. It has the values' hash, copies and lifetime for nothing. The host strips it in one line, and the certificate's code is untouched |

A right-hand side that was uploaded, or edited from the model's, has no annex. Its difference from the model's is then the budget's `edits`.

**What we did not do.** The budget is not summed with the last tally and kept in the job's record. That would put groundwater into the protocol, and work into
every snapshot that might be the last. It is summed when it is asked for, as `simulate` does for each step while the next is being solved. So it goes when its job is deleted.

# Taking a national model as it is

**The problem.** Tried as a new user would, a regional model had to be cut down before it loaded: one river and one drain a cell, no anisotropy, no screens, no dates and no degrees.
That moved its heads by up to 2.8 m. `import` took 6 of the 61 simulations that we have.

Times are from a shared machine at a load of 60 to 70 on 32 cores, so only their ratios mean much.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Thirty arrays of boundaries, mostly NaN | Hold each window, as the other variables are: 240 bytes a cell. Or read one at a time into lists by cell | Lists. A system's other variables are read only in the layers that it meets. The first was not built |
| Where names and coordinates live | In the origin, which is in the middle of a layout's bytes in etcd. In the store, which may be gone. Or at the layout's end | At the end, where an old layout just stops. Axes are kept as even runs. It compares equal to any other, or an old model would not be the same on a reload |
| A night's screens, when its store has no `k` | Store tops and bottoms in every tile: 8 bytes a cell for all. Or read the model's store again, held against its hashes | Read again. Such a night then needs that store |
| A screen's weight | `k`, or `√(k · k_y)` | The root, which is what radial flow sees |
| The unit of time beside dates | Take days, as iMOD does. Or ask for `units` | Ask. A `k` in m/s would be out by 86,400 without a word |
| The first step's start | The date that `time` is counted from. That is the first date itself in xarray's files, and 1900 in others | Bounds, `start_time`, or one even step earlier |
| Calendars | `chrono`, which has no years of 360 or 365 days | Our own arithmetic |
| A face between rows on a globe | The breadth at the edge, which needs two half resistances a cell along y. Or each half cell by its own | The second, which the tile already holds. Between the equator and 80°, in rows of half a degree, heads are within 0.01 of 80 of the closed form |
| A steady step among transient ones | A step of 2^80 units, which needs nothing new. Or no storage at all | The first was built, and was wrong: [N360](bugs/N360-a-steady-step-moved-islands.md) |

## Against MODFLOW

Four models with all of it, steady and dated, in metres and in degrees, are within 1e-6 m of MODFLOW 6.2.1, here and on a cluster. Their first runs were 1e-3 m out in time.
That was 6.2.1's specific storage under a water table: such a model is within 2e-9 m of 6.8.1.

## The cost

`bench/national.py` at side 800, from Zarr to the certificate on three cores, medians of three:

| | Clock, s | Processor, s | Sweeps |
| --- | --- | --- | --- |
| The province | 5.50 | 6.34 | 21 |
| With 15 systems as full arrays, `k_y`, screens, 1,000 observations and degrees | 8.37 | 9.82 | 23 |

That is 1.5 times, where the mark was 2. Six dated months at side 500, with another seed, took 8.35 s for 5.62, which is the same ratio. The parts were not timed by themselves. Its cells are about square on the ground, and its `k_y` is within a factor of 7.4 of `k`.

## `import`

With MODFLOW 6.8.1's library it takes 16 of the 61, where the last build took 7. Fifteen are within 5e-4 of `mf6`'s heads, and `toth` is 0.015 off for [its loose closure](under-modflow.md).

| Gained | By |
| --- | --- |
| `hanic`, `hanir` | `K22` and `ANGLE1` |
| `twri_hfb` | Seeing that its `PERCHED` can never act |
| `bcf2ss-p02a`, `nwt-p02a` | Steady steps |
| `curve-90`, `curvilin`, `u1disv`, `nested_disu` | Writing `aquifer.npz` |

Three whose physics we have are still refused. `rad-disu` is transient on DISU, and `aquifer.npz` has one state. In `bcf2ss-p01a` and `nwt-p02b` MODFLOW takes out other cells at each step, and `active` does not vary in time.
The other 42 have CSUB, SFR, LAK, MAW, UZF, XT3D, `VARIABLECV` or exchanges.

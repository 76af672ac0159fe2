# N108 Three kinds of model had other heads than MODFLOW's, though no cell dried

Status: fixed

Found by: an independent tester of the clients, who compared random models with MODFLOW 6.2.1.

Tests: `tests/test_modflow.py::test_cells_that_share_two_edges_touch_along_the_first_as_in_modflow`, `tests/test_modflow.py::test_a_barrier_beside_a_type_of_cell_that_modflow_may_misread_is_refused_or_warned_of`, `tests/test_modflow.py::test_under_newton_it_warns_of_a_confined_cell_that_feeds_a_water_table_from_below_its_top`, `tests/test_import.py::test_it_warns_of_confined_cells_beside_convertible_ones_under_newton`, `tests/test_import.py::test_what_a_layered_model_cannot_say_is_refused_by_name`

**How it showed.** In strips of six cells, `modflow.solve` and `import` were off by 1 to 3 m, and gave no warning that applied:
1. on a DISV grid in which two cells share a side with a vertex in its middle;
2. under `NEWTON`, with confined cells whose heads are below their tops, beside convertible ones;
3. with a barrier between cells whose `ICELLTYPE` is -1.

**Cause.** Each is a habit of MODFLOW's that its equations do not state. MODFLOW 6.7 has neither of the last two, and agrees with our heads.
1. Two cells touch only along the first edge that they share, in the order of the earlier cell's vertices. We added up all of them. The later source does the same as 6.2.1.
2. 6.2.1 weights the face by the wet part of the upstream cell even if that is confined. The later source takes a confined cell as full, as we do.
3. Without `NEWTON`, HFB knows only the types 0 and 1, and may pass over a barrier beside any other. The later source first turns a negative type into 1, as we do. It still misreads a type above 1.

**Fix.** Where the versions agree we follow them or refuse, and where they differ we keep to the later and say so.
1. We take MODFLOW's edge, and have its heads.
2. The heads are unchanged, since no answer agrees with both versions. `solve` warns if such a cell feeds a convertible one, and `import` if the two types lie side by side.
3. A barrier beside a type above 1 is refused, with the cure. Of a negative type `solve` warns. `import` sees the types as its own MODFLOW holds them, so it refuses a negative one only with a version that would misread it.

**Cost.** Heads change on DISV grids with such sides, and are further from the physics there. Models with a barrier beside a type above 1 are refused until that is made 1, which changes nothing else.

**Attempt to break it.** An independent tester built MODFLOW 6.7, and the three cases agree with it to 2e-6 m, so the second and third are indeed habits of 6.2.1.
Of 58 strips with mixed types and barriers, all that were not refused agreed with 6.7, and the 16 that differed from 6.2.1 were warned of. On 30 random DISV grids with split and bent sides, the heads agreed with both versions to 3e-12 m.

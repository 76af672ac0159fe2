# U15 Ordinary MODFLOW input was refused

Status: fixed

Found by: an independent review that used input as other programs write it.

Tests: `tests/test_modflow_input.py::test_observations_and_options_that_every_modflow_knows_change_no_head`, `tests/test_modflow_input.py::test_nor_do_those_of_later_versions`, `tests/test_modflow_input.py::test_an_extinction_depth_of_0_takes_all_above_the_surface_and_nothing_below`, `tests/test_modflow_input.py::test_import_writes_no_store_whose_values_would_be_refused`, `tests/test_modflow_input.py::test_text_as_people_save_it_gives_the_same_heads`

**Cause.** The list of harmless options lacked observations and those of later versions. The assembler divided by the extinction depth, so it refused 0, and `import` did not apply the assembler's checks.

**Fix.**
- We went through every option that FloPy defines for the supported packages. Those that concern only output or the run are accepted, and so is OBS.
- With a depth of 0 the rate sets in over 1e-5 of the cell's thickness. That is MODFLOW's step wherever MODFLOW converges, unless a head is within that sliver.
  Where many heads are held in it the solve is slow: 2 to 7 s against 0.15 s, on 4,800 cells.
- `import` holds each boundary to the assembler's own check.
- Of ten ways of saving the text, only a byte-order mark failed, by both routes. Both skip it. A file in UTF-16 is refused by name.

`import` still refuses an option that the user's own libmf6 refuses, such as NetCDF output in a build without it.

**An independent attempt.** FloPy's usual options for saving, units and origins, in the models that were tried for [Q2](Q2-other-heads-than-modflows.md), refused nothing.

# J63 Gaps that NCO packed were fixed heads, once xarray had opened the file

Status: fixed

Found by: a trial of what the journal and the manual had admitted.

Tests: `tests/test_inherited_attributes.py::test_the_gaps_that_nco_packed_as_0_are_not_fixed_heads`

**How it showed.** The file was refused, but `layered.solve(xarray.open_dataset(file))` held every cell at the middle of the packed range: 19.00 m for 19.09.

**Cause.** xarray drops a `_FillValue` of NaN from integers, and that was the only sign.

**Fix.** The dataset still names its file, so the attribute is looked up there. The variable is known by its packing, since it may have been renamed.

**What cannot be told.** After arithmetic, or once the file has gone, a dataset has only numbers, which are solved as xarray shows them.

**Cost.** The file is opened again for each packed variable.

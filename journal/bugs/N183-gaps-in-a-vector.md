# N183 Gaps in a right-hand side were solved as numbers

Status: fixed

Found by: an independent attempt to break the readers, with files from other programs.

Tests: `tests/test_inherited_attributes.py::test_a_vector_from_a_file_keeps_its_gaps`, `tests/test_text_files.py::test_a_column_with_an_empty_cell_is_refused`

**How it showed.** A variable of netCDF4 that was given as `b` lost its mask, and 9.97e36 was solved. So was the -9999 of a `DataArray` with that `_FillValue`, as rioxarray opens a raster.
In a column of text an empty line was skipped, and pandas' heading `0` made up the count, so values moved to other rows. A column under a real name was refused.

**Fix.** Both arrays are read as masked ones, which a guess may be and `b` may not. An empty line within a column is refused, and a name above it is passed over.

**A limit.** pandas' heading `0,1` above unnamed links is itself a link, byte for byte. The manual says to name the columns.

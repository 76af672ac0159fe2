# U13 Codecs and stray folders that xarray accepts were refused

Status: fixed

Found by: an independent review, with files as other programs write them.

Tests: `tests/test_saved_stores.py::test_every_usual_codec_is_read`, `tests/test_saved_stores.py::test_groups_and_stray_folders_are_passed_over_but_a_variable_without_its_description_is_not`, `tests/test_saved_stores.py::test_a_zipped_store_is_read_however_it_was_zipped`, `tests/test_saved_stores.py::test_whatever_a_dataset_can_hold_is_solved`, `tests/test_saved_stores.py::test_coordinates_in_single_precision_need_no_widths_unless_they_are_too_rough`, `tests/test_saved_stores.py::test_no_compressor_unpacks_more_than_a_chunk`

**How it showed.** Most codecs of `numcodecs`, half precision, zipped stores, and any store with a group or a folder such as `.ipynb_checkpoints` were refused.

**Cause.** `zarrs` was built with four compressors, and every folder was taken for an array.

**Fix.** `zarrs` gives Transpose, Fletcher32 and Adler32, and the crates `lz4_flex`, `bzip2`, `liblzma` and `zip` the rest, each held to the chunk's size. `zarrs` has no Delta, Quantize, AsType, CRC32 or `numcodecs`' PackBits, and its FixedScaleOffset refuses bytes, so `filters.rs` undoes those.
ZFP and PCodec are left out for the sake of the build, and xarray needs further packages for them too. A folder counts if it is an array or has a name of the model's, so a variable that has lost its description is still refused.

**An independent attempt.** h5netcdf with dask, tiles, pandas' nullable types, a MultiIndex, a DataTree and gzipped NetCDF gave the right heads. NCO's quantized files were refused: [N181](N181-files-from-nco.md).
GDAL's stores of version 3 with a null fill value, which xarray cannot open either, raised `TypeError`, and raise `BadInput`.

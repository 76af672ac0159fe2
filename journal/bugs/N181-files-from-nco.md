# N181 Gaps that NCO packed were fixed heads, and its quantized files were refused

Status: fixed

Found by: an independent attempt to break the readers, with files from other programs.

Tests: `tests/test_inherited_attributes.py::test_the_gaps_that_nco_packed_as_0_are_not_fixed_heads`, `tests/test_inherited_attributes.py::test_what_says_how_a_variable_was_quantized_is_a_label`

**How it showed.** NCO 5.3's `ncpdq` packs the NaN of a file from xarray as 0, the middle of the range, and leaves the integers a `_FillValue` of NaN. Every free cell became a fixed head, 1.9 m out.
xarray reads the file the same way. `ncks --ppc` adds CF's `quantization_info`, which was refused as an unknown variable.

**Fix.** Such a 0 is refused wherever a missing value would be no error. What `quantization` names is a label.

**A limit.** `xarray.open_dataset` drops that `_FillValue` with a warning, so only the file shows it: see [J63](J63-xarray-hid-the-gaps-that-nco-packed.md).

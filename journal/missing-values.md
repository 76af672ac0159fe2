# Who decides what is missing

**Problem.** Three readers decided: xarray for NetCDF files and datasets, the solver for Zarr, and xarray again when Python blanked the heads of inactive cells. Each knew other conventions,
and heads were certified at 1e37, or 21 m out ([U1](bugs/U1-netcdfs-missing-values-were-solved.md), [U5](bugs/U5-zeros-vanished-from-zarr-2.md), [U6](bugs/U6-degrees-and-nodata-were-solved.md)).

| Option | Verdict |
| --- | --- |
| Let netCDF4 mask, in Python | Not built. It mends one door: a file that xarray has converted to Zarr keeps its markers, and only the workers read that |
| The same rules in Python and in Rust | Not built. Two copies had drifted apart already |
| **Rust alone, and Python passes on what it knows** | Chosen. Python writes the numbers as they are, with their attributes, and asks which cells are inactive (`freewheel floors`) |

A dataset in memory is half decoded. xarray has unpacked its values, but `valid_range` and `nodata` are still of the packed ones, so applying them as they stand would blank good values.
The attribute `freewheel_source` carries the old type and packing, and the solver packs each value again to judge it.

## What cannot be decided

- **Zarr 2's fill value of 0.** Refusing every such array would refuse masks and recharge, where 0 and missing act alike. Reading 0 as a number would solve what xarray wrote as missing.
  So it is refused only where it is met, and only in variables where a mistake would be silent. Where NaN is refused anyway, as in `bottom`, that refusal names the zeros.
- **NetCDF's defaults for small integers.** GDAL's masks have 255 for *valid*, and packing uses the whole range of a short. So outside NetCDF these are numbers. Within it 255 is refused.
- **A valid range in floats on packed integers.** A value is taken or blanked if both readings agree, and is otherwise refused.
- **A valid range that arithmetic has outdated** looks like a true one. It is obeyed only for what looks like a marker, or is packed as its file has it ([J32](bugs/J32-an-outdated-range-took-heads-away.md)).

## Cost

Every float that is read from a chunk is compared with NetCDF's default. By `perf`, that is 1.0% of the processor time of `freewheel inspect` on the province at side 800, or about 5 ns a cell.
No sweep pays it, and nor does a store of formulas. Comparing each run of values while it is in the cache gave 0.6% and 1.0% in two runs on a busy machine, which is no clear gain, so it was not kept.

## Wrong guesses

- The first version applied NetCDF's default only to an array with no `_FillValue`, as the format says. But xarray adds a `_FillValue` of NaN to every float that it writes,
  so an unpacked short came through as a fixed head of -16383.5. Python now says whether the file had one.
- A test of Delta on floats gave other heads, which looked like our fault. Its edge chunks were padded with NaN, and every difference after a NaN is NaN: the values are lost in writing.

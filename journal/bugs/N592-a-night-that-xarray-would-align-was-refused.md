# N592 A night that xarray would align with its model was refused

Status: fixed

Found by: a review of the fix of N556.

Tests: `tests/test_aligned_nights.py::test_a_night_is_read_by_its_labels`, `tests/test_aligned_nights.py::test_the_loaded_files_along_a_flipped_coordinate_are_mirrored`, `tests/test_aligned_nights.py::test_a_night_of_wells_and_even_rain_needs_no_grid`

**How it showed.** Rain from north to south had "other coordinates". So had layers or systems in another order. One `time` or `band`, no coordinates, and a whole model that was transposed were refused too.

**Cause.** A night was read by position, and its properties were compared by the hashes of their files.

**Fix.** `alignment.rs` gives each axis an order, in which every read goes. A property in other files is compared by its values, block by block. A variable along a turned axis counts as changed even if its files are the loaded ones.

**Cost.** Such a property makes the night assemble its rows, from the model's store. Partial copies of a turned night need the chunks of both orders.

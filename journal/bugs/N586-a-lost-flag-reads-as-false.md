# N586 A single flag that has lost its chunk reads as false

Status: fixed

Found by: a review of the fix of J50.

Tests: `tests/test_stated.py::test_a_lost_chunk_of_a_single_flag_is_refused`

**How it shows.** An unsealed store loses the one chunk of `convertible=True`, and is solved as confined, with a warning. So it is for any flag or whole number with one value or one for each layer, and for the wells' layers. A night gives no warning. A lost `start_time` reads as the epoch of its units, which by xarray's default is the date itself.

**Cause.** What is left is, byte for byte, what xarray writes by default for `convertible=False`.

**Tried.** No reader can tell the two apart. To refuse both is one line in `Variable::may_lack_chunks`, but refuses the commonest way to write a confined model. A seal shows the loss.

**A second attempt.** In Zarr 3 the chunk of a list is `c/0`, and a writer that leaves it out makes no folder `c`. So flags and whole numbers by layer or by well are now refused if that folder is there without its chunk
(`test_a_lost_chunk_of_flags_by_layer_is_known_by_its_folder`). A list that was set to 0 in place leaves that folder too, and now needs a seal. A single value, Zarr 2 and object stores have no such folder.

**Fix.** [One rule](../complete-stores.md): an unsealed store must have every chunk. Both attempts above are deleted, with the warning.

**Cost.** A store with `convertible=False`, `bottom=0` or a `start_time`, as xarray writes it by default, needs its seal.

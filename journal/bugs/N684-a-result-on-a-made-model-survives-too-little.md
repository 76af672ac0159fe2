# N684 A result on a model from Zarr or the gallery survives one machine too few

Status: fixed

Found by: reading promise CP2 against the code.

Tests: `tests/test_spares.py::test_a_result_on_a_model_that_workers_made_survives_as_many_machines_as_any`

**How it showed.** With all its spares, such a result never came to survive two machines at one site, or three at two. The guarantees promise both, as they did at `c0bd6c09`. `status` told the truth.

**Cause.** A result is read with its model's rows. Those got no third copy if they could be made again, though their store may have changed by then.

**Fix.** Any model gets a third copy once it has a result.

**Cost.** Half as much disk again for such a model at its own sites, where there is room for spares. The time of that copying was not measured.

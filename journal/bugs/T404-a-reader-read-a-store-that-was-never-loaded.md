# T404 A reader read a store that was never loaded

Status: fixed

Found by: an independent test of a shared cluster.

Tests: `tests/test_places.py::test_a_reader_gets_a_models_coordinates_and_names_no_path`

**How it showed.** A reader got the top and bottoms of a store that nobody had loaded, by putting its path into a request for a model's geometry.

**Cause.** The route took the path from the request.

**Fix.** That of [T406](T406-a-submitter-used-any-path.md). A reader has no places, so only the stores of loaded models open.

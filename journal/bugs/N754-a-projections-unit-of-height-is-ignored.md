# N754 The unit of height of a compound projection is ignored

Status: fixed

Found by: an independent test of the clients.

Tests: `tests/test_heights_and_places.py::test_a_projections_unit_of_height_counts_unless_an_elevation_states_one`

**How it showed.** On EPSG:4269+6360, with heights in US feet, the cells were measured in metres, and a mound of 44.74 was certified as 4.16. On UTM with the same heights, feet and metres were mixed.

**Cause.** `Projection::axes` cut the text where the system of heights begins, and nothing read the rest.

**Fix.** That unit counts as a stated length in a model's store, unless an elevation states its own, since a projection outlives a conversion by hand. A system of depths is not told from one of heights.

**Cost.** A store whose map and heights are in different units is refused until `top` states its unit. `test_the_unit_of_a_map_counts_where_the_axes_state_none` and `test_so_is_a_map_whose_axes_have_another_unit_than_its_projection` had such stores, and now state it.

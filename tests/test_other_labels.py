"""Labels and units count under whatever name they come, at every door."""

import numpy as np
import pytest
import xarray as xr
from flopy import mf6

from freewheel import BadInput, layered, modflow
from test_misread_input import field as basin
from test_national_models import dated, heads, near
from test_replaced_stresses import stored
from test_stated import after
from valley import STRESSES, field, valley, write

pytestmark = pytest.mark.filterwarnings("ignore:The data type")

SYSTEM, LEVEL = "general_head_system", "general_head"
MODEL = (
    valley()
    .drop_vars("well_rate")
    .assign(general_head=(SYSTEM, [24.0, 19.0]), general_head_conductance=(SYSTEM, [5.0, 0.2]))
    .assign(well_x=("well", [350.1, 850.1]), well_rate=("well", [-10.0, -800.0]))
    .assign_coords(lake=(SYSTEM, ["upper", "lower"]), well_id=("well", ["b", "a"]), survey=(SYSTEM, [7, 7]), run=1)
)


@pytest.fixture
def night(connected, tmp_path):
    stored(connected, tmp_path, MODEL)

    def run(stresses=MODEL[STRESSES], **change):
        change = {
            key: write(it, tmp_path / "f.zarr") if isinstance(it, xr.Dataset) else it for key, it in change.items()
        }
        store, changes = write(stresses, tmp_path / "night.zarr"), [change] if change else []
        return layered.night(f"{tmp_path.name}-first", store, connected, changes=changes, rtol=1e-10).window().values

    return run


def test_a_field_is_not_read_against_the_labels_that_it_shares_with_its_model(night):
    rough = MODEL.assign(well_x=MODEL.well_x.astype("f4")).drop_vars("well_id")
    for variable, axis, label, amounts in (
        (LEVEL, SYSTEM, "lake", MODEL[[LEVEL]]),
        ("well_rate", "well", "well_id", MODEL[["well_rate"]]),
        ("well_rate", "well", "well_x", rough[["well_rate", "well_x"]]),
    ):
        assert night(variable=variable, set=amounts) == near(heads(MODEL))
        with pytest.raises(BadInput, match=f"another {label} than the model"):
            night(variable=variable, set=amounts.isel({axis: [1, 0]}))


def test_what_was_cut_out_under_another_label_is_not_applied_to_all(night):
    cut = MODEL[[LEVEL]].isel({SYSTEM: 0})
    assert night(variable=LEVEL, set=cut, system=0) == near(heads(MODEL))
    for door in night, lambda it: night(variable=LEVEL, set=it):
        assert door(cut.drop_vars("lake")) == near(heads(MODEL.assign(general_head=(SYSTEM, [24.0, 24.0]))))
        with pytest.raises(BadInput, match="says that it is of lake upper"):
            door(cut)


def test_percentages_are_refused_under_any_key(night):
    with pytest.raises(BadInput, match="give plain factors"):
        night(variable="recharge", scale=field(100).assign(multiplier=field(100).multiplier.assign_attrs(Units="%")))
    with pytest.raises(BadInput, match='specific_yield is in "%"'):
        layered.solve(dated([1.0, 2.0], convertible=True, specific_yield=((), 0.5, {"unit": "%"})))


def test_times_have_their_units_under_any_key():
    assert heads(dated(xr.Variable("time", [45000.0, 45001.0], {"Units": "days since 1900-01-01"}))) == after(1, 2)
    with pytest.raises(BadInput, match="start_time must be in the units of time"):
        layered.solve(
            dated(xr.Variable("time", [2.0, 3.0], {"Units": "days"}), start_time=((), 1.0, {"Units": "hours"}))
        )


def test_a_sum_that_time_shares_with_other_axes_is_no_rate():
    def rained(methods):
        return dated([30.0, 60.0]).assign(recharge=("time", [1e-3] * 2, {"units": "m", "cell_methods": methods}))

    assert heads(rained("time: mean area: sum")) == after(30, 60)
    with pytest.raises(BadInput, match="recharge is a sum over time"):
        layered.solve(rained("time: lat: lon: sum"))


def test_latitudes_along_a_coordinate_in_capitals_are_only_labels():
    labelled = valley().assign_coords(lat=48 + valley().y * 1e-5, lon=2 + valley().x * 1e-5)
    assert heads(labelled.rename(y="Y", x="X")) == near(heads(valley()))


def test_an_island_that_begins_among_a_few_roots_does_not_dry(libmf6, tmp_path):
    made, flow = basin(tmp_path)
    flow.npf.icelltype, flow.ic.strt = 1, 21.7
    surface = 25 + 5 * np.random.default_rng(0).random((6, 6))
    mf6.ModflowGwfevta(flow, surface=surface, depth=4.0, rate=1.5e-3)
    made.write_simulation(silent=True)
    found = modflow.run(made.sim_path).heads[0]
    assert (found > 21).all() and np.clip(1 - (surface - found) / 4, 0, 1).mean() == pytest.approx(2 / 3, abs=1e-3)

"""A night is on its model's grid in any way in which xarray would align the two."""

import shutil

import numpy as np
import pytest

from freewheel import BadInput, layered
from polder import polder
from test_national_models import WELLS, heads, near
from test_replaced_stresses import BOUNDARIES, stored
from valley import STRESSES, valley, write

pytestmark = pytest.mark.filterwarnings("ignore:The data type")
BACK = slice(None, None, -1)


def single(night):
    return night.assign_coords(y=night.y.astype("f4"), x=night.x.astype("f4"))


WAYS = {
    "y flipped": lambda it: it.isel(y=BACK),
    "all flipped": lambda it: it.isel({axis: BACK for axis in it.dims}),
    "shuffled": lambda it: it.isel({axis: np.random.default_rng(3).permutation(n) for axis, n in it.sizes.items()}),
    "single": single,
    "single and flipped": lambda it: single(it).isel(y=BACK, x=BACK),
    "transposed": lambda it: it.transpose("x", ..., "y"),
    "lat and lon": lambda it: it.isel(y=BACK).rename(y="lat", x="lon"),
    "one time": lambda it: it.expand_dims(time=[np.datetime64("2024-05-01", "s")]),
    "one band": lambda it: it.assign(recharge=it.recharge.expand_dims(band=[1])),
    "no coordinates": lambda it: it.drop_vars(["y", "x"]),
}


@pytest.fixture
def night(connected, tmp_path):
    def solve(dataset, **options):
        store = write(dataset, tmp_path / "night.zarr", **options)
        return layered.night(f"{tmp_path.name}-first", store, connected, rtol=1e-10).window().values

    return solve


@pytest.mark.parametrize("way", WAYS)
def test_a_night_is_read_by_its_labels(connected, tmp_path, night, way):
    model, other = (polder(seed, rows=30, columns=34, degrees=True) for seed in (1, 2))
    connected._run("load", write(model, tmp_path / "first.zarr"), name=f"{tmp_path.name}-first", blocks=4)
    for names in ["recharge"], ["recharge", *BOUNDARIES]:
        right = near(heads(tonight := model.assign(other[names].data_vars)))
        assert night(WAYS[way](tonight[names + WELLS])) == right
    assert night(WAYS[way](tonight)) == right


def test_a_flipped_night_needs_no_other_store_and_its_gaps_are_where_it_has_them(connected, tmp_path, night):
    model = valley().assign(active=valley().y > 400)
    stored(connected, tmp_path, model)
    shutil.rmtree(tmp_path / "first.zarr")
    options = dict(write_empty_chunks=False, encoding={"recharge": {"chunks": (4, 12)}})
    tonight = model.assign(recharge=(model.recharge * model.y / 500).where(model.active))
    store = write(tonight[STRESSES].isel(y=BACK), tmp_path / "night.zarr", **options)
    layered.seal(store)
    state = layered.night(f"{tmp_path.name}-first", store, connected, rtol=1e-10)
    write(model, tmp_path / "first.zarr", seal=True)
    assert state.window().values == near(heads(tonight))
    with pytest.raises(BadInput, match="recharge lacks its chunk c/0/0"):
        night(model[STRESSES].assign(recharge=model.recharge.where(model.y < 800)).isel(y=BACK), **options)


def test_the_loaded_files_along_a_flipped_coordinate_are_mirrored(connected, tmp_path, night):
    model = valley().assign(fixed_head=valley().fixed_head + valley().y / 100, k=3 + valley().y / 100)
    stored(connected, tmp_path, model)
    mirrored = model.assign_coords(y=model.y.values[BACK])
    right = heads(model.assign(fixed_head=mirrored.fixed_head))
    assert night(mirrored[["fixed_head", *STRESSES]], seal=True) == near(right)
    with pytest.raises(BadInput, match="the k beside these stresses"):
        night(mirrored, seal=True)


@pytest.mark.parametrize("name", ["k", "active"])
def test_a_flipped_night_may_not_change_one_cell_of_a_property(connected, tmp_path, night, name):
    stored(connected, tmp_path, polder())
    (changed := polder())[name].loc[{"layer": 1, "y": polder().y[-1], "x": polder().x[0]}] = 1
    with pytest.raises(BadInput, match=f"the {name} beside these stresses"):
        night(changed.isel(y=BACK))


def test_a_night_of_wells_and_even_rain_needs_no_grid(connected, tmp_path, night):
    stored(connected, tmp_path, valley())
    tonight = valley(rate=-100.0).assign(recharge=3e-3)
    assert night(tonight[STRESSES]) == near(heads(tonight))


def test_a_night_with_other_cells_is_refused(connected, tmp_path, night):
    stored(connected, tmp_path, valley())
    own = valley()[STRESSES]
    for other in (
        own.isel(y=[*range(11, 0, -1), 1]),
        own.isel(y=slice(10, None, -1)),
        own.isel(y=[*range(12), 0]).drop_vars("y"),
        own.isel(y=3),
        own.drop_vars("y"),
        own.rename_vars(y="northing", x="easting"),
        own.assign_coords(yc=own.y + 0 * own.x).drop_vars(["y", "x"]),
        own.drop_vars(["y", "x"]).assign_attrs({"spatial:transform": [100, 0, 0, 0, -100, 1200]}),
        own.drop_vars("y").assign_attrs(GeoTransform="0 100 0 1200 0 -100"),
    ):
        with pytest.raises(BadInput, match=r"coordinates? y|y must rise or fall|y is a single value"):
            night(other)

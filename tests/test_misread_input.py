"""Input that could be taken for something else is read as it was meant, or refused with the cause."""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import rasterio
import rasterio.shutil
import xarray as xr
from flopy import mf6

import freewheel
from freewheel import BadInput, DecisionProcess, layered, modflow, series
from freewheel.progress import Count
from test_inherited_attributes import stating
from test_modflow_reader import READ, by_modflow, edited
from test_national_models import dated, heads, near
from test_replaced_stresses import stored
from test_stated import after
from valley import STRESSES, through, valley, write

RASTER = dict(width=12, height=12, count=1, dtype="float64", transform=rasterio.Affine(100, 0, 0, 0, -100, 1200))


def test_a_simulation_starts_from_what_it_is_given_or_refuses_that(connected, tmp_path):
    (steady,) = layered.simulate(write(valley(), tmp_path / "start.zarr"), connected)
    days = write(through([0.01], valley()), tmp_path / "days.zarr")
    (step,) = layered.simulate(days, connected, start=np.int64(steady.job.id))
    assert step.window().values == pytest.approx(steady.window().values, abs=1e-4)
    for start in steady.window(), [steady], 20.0, True:
        with pytest.raises(BadInput, match="start must be"):
            layered.simulate(days, connected, start=start)


def test_results_that_were_discarded_outlast_an_interrupt(connected, tmp_path, monkeypatch):
    def interrupting(_, lines):
        def hear(line):
            lines.append(line)
            if len(lines) == 4:
                raise KeyboardInterrupt

        return hear

    def steps():
        return series.steps(model, 2.0, [30] * 12, cluster=connected, fetch=True, discard=True)

    model = connected.load("interrupted", "basin:side=12")
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt) as stop:
        patch.setattr(Count, "collector", interrupting)
        steps()
    (folder,) = tmp_path.iterdir()
    saved = [np.load(file) for file in folder.glob("*.npy")]
    assert len(saved) >= 4 and str(folder) in stop.value.__notes__[0]
    assert saved[0] == pytest.approx(steps()[0].x, rel=1e-4) and list(tmp_path.iterdir()) == [folder]


def test_mirrored_nights_have_hashes_of_their_own(connected, tmp_path):
    stored(connected, tmp_path, valley())
    night = valley(rain=valley().y * 1e-6)[STRESSES]

    def hash_of(night):
        store = write(night, tmp_path / "night.zarr")
        return connected._run("submit", f"{tmp_path.name}-first", stresses=store)["stresses_hash"]

    assert hash_of(night) == hash_of(night) != hash_of(night.assign_coords(y=night.y.values[::-1]))


@pytest.mark.parametrize("epoch", ["200105", "2020-01-03 06:00 UTC+1", "2020-01-03 06:00:00 GMT-03:00"])
def test_an_epoch_on_which_programs_differ_is_refused_with_the_cure(epoch):
    with pytest.raises(BadInput, match=r"time is in .*; write"):
        layered.solve(dated(xr.Variable("time", [1, 2], {"units": f"days since {epoch}"})))


def test_a_date_in_digits_only_labels_times_that_are_numbers():
    assert heads(dated([1.0, 2.0], start_time=20200101)) == after(1, 2)
    assert heads(dated([20200102.0, 20200103.0], start_time=20200101)) == after(1, 2)


def test_a_recent_code_of_a_map_is_known(tmp_path):
    model = stating(valley(), k="m/d").assign_attrs(crs="EPSG:9311")
    assert heads(model, files=[tmp_path / "a.tif", tmp_path / "a.nc"]) == near(heads(valley()))
    rasterio.open(tmp_path / "own.tif", "w", **RASTER, crs="EPSG:9311").close()
    for file in tmp_path / "a.tif", f"netcdf:{tmp_path}/a.nc:head":
        with rasterio.open(file) as found, rasterio.open(tmp_path / "own.tif") as own:
            assert found.crs == own.crs
    with pytest.raises(BadInput, match=r"in units of 0\.3048"):
        layered.solve(model.assign_attrs(crs="EPSG:9749"))


def test_the_store_that_gdal_writes_is_a_night(connected, tmp_path):
    stored(connected, tmp_path, valley().drop_vars(STRESSES[1:]))
    tonight = valley(rain=valley().y * 1e-6).drop_vars(STRESSES[1:])
    with rasterio.open(tmp_path / "rain.tif", "w", **RASTER, crs="EPSG:32631") as raster:
        raster.write(tonight.recharge.values[::-1], 1)
    rasterio.shutil.copy(tmp_path / "rain.tif", store := tmp_path / "recharge.zarr", driver="Zarr")
    assert layered.night(f"{tmp_path.name}-first", store, connected, rtol=1e-10).window().values == near(heads(tonight))
    small = tonight.isel(y=slice(3), x=slice(3))
    for model in (capitals := small.rename(y="Y", x="X")), write(capitals, tmp_path / "capitals.zarr"):
        assert heads(model) == near(heads(small))


@pytest.mark.parametrize("key", ["unit", "Units", "UNITS"])
def test_a_unit_counts_however_its_attribute_is_spelt(key):
    model = stating(valley(), k="m/d")
    with pytest.raises(BadInput, match='recharge is in "mm/d"'):
        layered.solve(model.assign(recharge=model.recharge.assign_attrs({key: "mm/d"})))


def test_the_total_of_a_step_is_a_rate_only_if_that_is_one_unit_long():
    def summed(times, unit):
        return dated(times).assign(recharge=("time", [1e-3] * 2, {"units": unit, "cell_methods": "time: sum"}))

    assert heads(summed([1.0, 2.0], "m")) == after(1, 2) and heads(summed([30.0, 60.0], "m/d")) == after(30, 60)
    with pytest.raises(BadInput, match="recharge is a sum over time"):
        layered.solve(summed([30.0, 60.0], "m"))


@pytest.mark.parametrize("is_labelled_so", [False, True])
def test_systems_that_are_labelled_by_another_name_are_not_read_out_of_order(connected, tmp_path, is_labelled_so):
    model = valley().assign(
        general_head=("general_head_system", [24.0, 19.0]), general_head_conductance=("general_head_system", [5.0, 0.2])
    )
    labelled = model.assign_coords(number=("general_head_system", [0, 1]))
    stored(connected, tmp_path, labelled if is_labelled_so else model)

    def night(order):
        store = write(labelled[["general_head"]].isel(general_head_system=order), tmp_path / "night.zarr")
        return layered.night(f"{tmp_path.name}-first", store, connected, rtol=1e-10).window().values

    with pytest.raises(BadInput, match="rename that to general_head_system"):
        night([1, 0])
    assert not is_labelled_so or night([0, 1]) == near(heads(model))


def test_a_mapped_file_is_refused_while_it_changes_and_read_once_it_rests(tmp_path):
    b, is_done = np.lib.format.open_memmap(tmp_path / "b.npy", "w+", float, (3,)), threading.Event()
    b += 1

    def fill():
        while not is_done.wait(0.001):
            b[0] += 1

    with ThreadPoolExecutor() as pool:
        pool.submit(fill)
        try:
            with pytest.raises(BadInput, match="was written while it was being read"):
                freewheel.solve(freewheel.FixedPoint(np.eye(3) / 2), tmp_path / "b.npy")
        finally:
            is_done.set()
    assert freewheel.solve(freewheel.FixedPoint(np.eye(3) / 2), tmp_path / "b.npy").x == pytest.approx(2 * np.array(b))


def test_what_flopy_misread_as_it_loaded_a_simulation_is_not_solved(libmf6, tmp_path):
    right = by_modflow(edited(tmp_path, *READ["rows that end in a further number"]))
    loaded = mf6.MFSimulation.load(sim_ws=tmp_path, verbosity_level=0)
    with pytest.raises(BadInput, match="FloPy reads TOP"):
        modflow.solve(loaded)
    loaded.get_model().dis.top = np.random.default_rng(1).uniform(30, 39, (3, 4)).round(2)
    assert modflow.solve(loaded).heads == right
    loaded.get_model().npf.k = 7.0
    changed = modflow.solve(loaded).heads
    loaded.write_simulation(silent=True)
    assert changed == by_modflow(tmp_path)


@pytest.mark.filterwarnings("error::RuntimeWarning")
def test_transitions_whose_shape_fits_either_order_are_taken_as_documented_and_say_so():
    transitions, rewards = np.random.default_rng(0).dirichlet(np.ones(3), (3, 3)), np.arange(9.0).reshape(3, 3)
    with pytest.warns(RuntimeWarning, match="as many actions as states"):
        found = freewheel.solve(DecisionProcess(transitions, rewards, 0.9)).x
    assert found == pytest.approx((rewards + 0.9 * transitions @ found).max(axis=1))
    assert found == pytest.approx(freewheel.solve(DecisionProcess(transitions.reshape(9, 3), rewards, 0.9)).x)


def field(folder, periods=((1.0, 1, 1.0),), length="meters", time="seconds"):
    made = mf6.MFSimulation(sim_ws=folder, verbosity_level=0)
    mf6.ModflowTdis(made, nper=len(periods), perioddata=list(periods), time_units=time)
    mf6.ModflowIms(made, outer_dvclose=1e-6, inner_dvclose=1e-8)
    flow = mf6.ModflowGwf(made, modelname="m")
    mf6.ModflowGwfdis(flow, nrow=6, ncol=6, delr=100.0, delc=100.0, top=30, botm=0, length_units=length)
    mf6.ModflowGwfnpf(flow, k=5.0)
    mf6.ModflowGwfic(flow, strt=20.0)
    mf6.ModflowGwfrcha(flow, recharge=1e-3)
    mf6.ModflowGwfoc(flow, head_filerecord="m.hds", saverecord=[("head", "all")])
    return made, flow


def imported(made, flow, store):
    mf6.ModflowGwfchd(flow, stress_period_data=[((0, 0, 0), 20.0)])
    made.write_simulation(silent=True)
    modflow.to_zarr(made.sim_path, store)
    return xr.open_zarr(store, consolidated=False, chunks=None).load().drop_encoding()


@pytest.mark.parametrize(
    ("length", "time", "own", "other"), [("feet", None, "ft/d", "m/d"), (None, "seconds", "m/s", "m/d")]
)
def test_an_imported_model_keeps_modflows_units(libmf6, connected, tmp_path, length, time, own, other):
    model = imported(*field(tmp_path / "mf6", length=length, time=time), store := tmp_path / "m.zarr")
    (steady,) = layered.simulate(store, connected, name=tmp_path.name)

    def night(unit):
        stresses = write(stating(model[["recharge"]].drop_attrs(), recharge=unit), tmp_path / "night.zarr")
        return layered.night(tmp_path.name, stresses, connected).window().values

    assert night(own) == pytest.approx(steady.window().values)
    with pytest.raises(BadInput, match=f"{length or time}.* but recharge is in"):
        night(other)


def test_short_steps_after_a_long_spin_up_keep_their_lengths(libmf6, tmp_path):
    made, flow = field(tmp_path / "mf6", [(1e9, 1, 1.0), (9e-6, 3, 1.0)])
    mf6.ModflowGwfsto(flow, ss=1e-4, steady_state={0: True}, transient={1: True})
    assert imported(made, flow, tmp_path / "m.zarr").time.values == pytest.approx([3e-6, 6e-6, 9e-6])


@pytest.mark.parametrize("relief", [0, 5])
def test_an_island_that_only_roots_drain_is_raised_to_them_and_does_not_dry(libmf6, tmp_path, relief):
    for seed in range(4):
        (made, flow), random = field(tmp_path / "mf6"), np.random.default_rng(seed)
        flow.npf.icelltype, flow.npf.k = 1, random.lognormal(1, 1, (1, 6, 6))
        surface = 25 + relief * random.random((6, 6))
        mf6.ModflowGwfevta(flow, surface=surface, depth=2.0, rate=2e-3)
        made.write_simulation(silent=True)
        found = modflow.run(made.sim_path).heads[0]
        assert np.clip(1 - (surface - found) / 2, 0, 1).mean() == pytest.approx(0.5, abs=1e-3)
        shutil.rmtree(made.sim_path)

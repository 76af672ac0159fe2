"""Levels that nothing holds, or that rounding would set, under `freewheel modflow` and `import`."""

import numpy as np
import pytest
import xarray as xr
from flopy import mf6

from freewheel import NotCertified, Unavailable, layered, modflow, solve
from freewheel.groundwater import settling

TIGHT = dict(outer_dvclose=1e-8, inner_dvclose=1e-10, rcloserecord=1e-7, outer_maximum=300, inner_maximum=300)


def aquifer(folder, k, *, datum=0.0, wells=(), shore=True, island=False, newton=False, convertible=0, then=None, **ims):
    """Two layers whose heads start 20 above the datum. An `island` is 3 x 3 columns that are cut off in the last corner.

    `then` is a transient period that follows the steady one.
    """
    made, periods = mf6.MFSimulation(sim_ws=folder, verbosity_level=0), [(1.0, 1, 1.0)] + [then] * bool(then)
    mf6.ModflowTdis(made, nper=len(periods), perioddata=periods)
    mf6.ModflowIms(made, linear_acceleration="bicgstab" if newton else "cg", **ims)
    flow, idomain = (
        mf6.ModflowGwf(made, modelname="m", newtonoptions="NEWTON" if newton else None),
        np.ones(k.shape, int),
    )
    if island:
        idomain[:, -4, -4:] = idomain[:, -4:, -4] = 0
    plan = dict(nrow=k.shape[1], ncol=k.shape[2], delr=100.0, delc=80.0)
    mf6.ModflowGwfdis(flow, nlay=2, **plan, top=datum + 30, botm=[datum, datum - 20], idomain=idomain)
    mf6.ModflowGwfnpf(flow, k=k, icelltype=convertible)
    mf6.ModflowGwfic(flow, strt=datum + 20)
    mf6.ModflowGwfwel(flow, stress_period_data=list(wells))
    mf6.ModflowGwfoc(flow, head_filerecord="m.hds", saverecord=[("head", "all")])
    if shore:
        mf6.ModflowGwfchd(flow, stress_period_data=[((0, 0, 0), datum + 20), ((0, 1, 0), datum + 19)])
    if then:
        mf6.ModflowGwfsto(flow, ss=1e-4, steady_state={0: True}, transient={1: True})
    made.write_simulation(silent=True)
    return folder


def uneven(side, seed):
    return np.random.default_rng(seed).lognormal(1, 1, (2, side, side))


WELL = [((1, 2, 2), -20.0)]
CLOSED = {
    "basin": dict(side=8, shore=False, wells=[*WELL, ((0, 5, 5), 20.0)]),
    "island at rest": dict(side=40, island=True, wells=WELL),
    "pumped island": dict(side=14, island=True, wells=[*WELL, ((1, 13, 13), -7.3), ((0, 12, 11), 7.3)]),
}


@pytest.mark.parametrize("name", CLOSED)
@pytest.mark.parametrize("how", [{}, dict(newton=True, datum=1500.0, **TIGHT)], ids=["standard", "newton"])
def test_a_closed_part_whose_flows_balance_stays_near_its_initial_heads(libmf6, tmp_path, name, how):
    for seed in range(4):
        case = CLOSED[name] | how
        heads = modflow.run(aquifer(tmp_path / str(seed), uneven(case.pop("side"), seed), convertible=1, **case)).heads
        assert heads[:, -3:, -3:] == pytest.approx(how.get("datum", 0) + 20, abs=0.5)


def test_a_closed_part_stays_there_when_a_cluster_does_the_solves(libmf6, tmp_path, connected):
    case = dict(CLOSED["pumped island"])
    heads = modflow.run(aquifer(tmp_path, uneven(case.pop("side"), 0), **case), cluster=connected).heads
    assert heads[:, -3:, -3:] == pytest.approx(20, abs=0.5)


def test_an_island_at_rest_is_imported_at_the_level_at_which_it_began(libmf6, tmp_path):
    for seed in range(3):
        folder = aquifer(tmp_path / str(seed), uneven(40, seed), island=True, wells=WELL, then=(10.0, 2, 1.0))
        modflow.to_zarr(folder, folder / "store.zarr")
        with xr.open_zarr(folder / "store.zarr", consolidated=False) as store:
            assert store.initial_head.values[:, -3:, -3:] == pytest.approx(20, abs=1e-6)


@pytest.mark.filterwarnings("ignore:nothing holds the level of the water")
@pytest.mark.parametrize("name", CLOSED)
def test_a_closed_part_of_a_steady_model_is_imported_with_a_level(libmf6, tmp_path, name):
    case = dict(CLOSED[name])
    with pytest.warns(RuntimeWarning, match="nothing holds the level"):
        modflow.to_zarr(aquifer(tmp_path, uneven(case.pop("side"), 0), **case), tmp_path / "store.zarr")
    assert layered.solve(tmp_path / "store.zarr")["head"].values[:, -3:, -3:] == pytest.approx(20, abs=0.5)


@pytest.mark.filterwarnings("error")
def test_an_island_that_does_not_balance_is_given_no_fixed_head(libmf6, tmp_path):
    folder = aquifer(tmp_path, uneven(8, 0), island=True, wells=[((1, 7, 7), -1.0)])
    modflow.to_zarr(folder, tmp_path / "store.zarr")
    with xr.open_zarr(tmp_path / "store.zarr", consolidated=False) as store:
        assert store.fixed_head.notnull().sum() == 2


def with_outlets(folder, kind, sill):
    """Gives two cells of the last corner drains or roots, which take water from above `sill`, and from a little higher."""
    made = mf6.MFSimulation.load(sim_ws=folder, verbosity_level=0)
    flow, last = made.get_model(), made.get_model().dis.nrow.data - 1
    sills = {(0, last, last - 2): sill + 0.01, (0, last - 2, last): sill}
    if kind == "drains":
        mf6.ModflowGwfdrn(flow, stress_period_data=[(cell, it, 50.0) for cell, it in sills.items()])
    else:
        mf6.ModflowGwfevt(flow, nseg=1, stress_period_data=[(cell, it + 2, 1e-2, 2.0) for cell, it in sills.items()])
    made.write_simulation(silent=True)
    return folder


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize(
    ("name", "kind", "sill", "how"),
    [
        ("basin", "drains", 60, {}),
        ("island at rest", "roots", 60, dict(convertible=1)),
        ("pumped island", "drains", 60, dict(convertible=1, newton=True, datum=1500.0)),
        ("pumped island", "drains", 12, {}),
    ],
)
def test_an_outlet_that_takes_nothing_leaves_a_closed_part_at_its_level(libmf6, tmp_path, name, kind, sill, how):
    case, datum = CLOSED[name] | how | TIGHT, how.get("datum", 0)
    folder = with_outlets(aquifer(tmp_path, uneven(case.pop("side"), 0), **case), kind, datum + sill)
    level, solution = pytest.approx(datum + min(sill, 20), abs=0.5), modflow.solve(folder)
    assert solution.heads[:, -3:, -3:] == level and "general_heads" not in solution.budget
    modflow.to_zarr(folder, tmp_path / "store.zarr")
    assert layered.solve(tmp_path / "store.zarr")["head"].values[:, -3:, -3:] == level


def test_the_drain_of_an_imported_island_takes_what_is_later_added(libmf6, tmp_path):
    modflow.to_zarr(
        with_outlets(aquifer(tmp_path, uneven(8, 0), island=True, wells=WELL), "drains", 25), tmp_path / "1.zarr"
    )
    with xr.open_zarr(tmp_path / "1.zarr", consolidated=False) as store:
        store.load().assign(recharge=1e-4).drop_encoding().to_zarr(tmp_path / "2.zarr", write_empty_chunks=True)
    assert layered.solve(tmp_path / "2.zarr")["head"].values[:, -3:, -3:] == pytest.approx(25.1, abs=0.1)


@pytest.mark.parametrize("sill", [60, 12])
def test_tables_keep_the_level_of_an_island_whose_drains_take_nothing(tmp_path, monkeypatch, sill):
    case = dict(CLOSED["pumped island"])
    folder = with_outlets(aquifer(tmp_path, uneven(case.pop("side"), 0), **case), "drains", sill)
    (tmp_path / "tables").mkdir()
    save = settling.save
    # The last tables that are written are of the model itself.
    monkeypatch.setattr(settling, "save", lambda to, *model: [save(it, *model) for it in (to, tmp_path / "tables")])
    modflow.solve(folder)
    heads = solve(tmp_path / "tables").x.reshape(14, 14, 2).transpose(2, 0, 1)
    assert heads[:, -3:, -3:] == pytest.approx(min(sill, 20), abs=0.5)


def test_an_island_at_rest_is_still_at_rest_in_later_steps(tmp_path):
    aquifer(tmp_path, uneven(14, 0), island=True, wells=WELL, datum=1500.3)
    made = mf6.MFSimulation.load(sim_ws=tmp_path, verbosity_level=0)
    made.tdis.perioddata = [(1.0, 4, 1.0)]
    for step in modflow.solve(made).steps:
        assert (step.heads[:, -3:, -3:] == step.heads[0, -1, -1]).all()


def lake(folder, conductivity, **changes):
    """Cells of a huge conductivity, in clay."""
    k = np.full((2, 12, 12), 1e-2)
    k[0, 5:8, 5:8] = conductivity
    closure = dict(outer_dvclose=1e-4, inner_dvclose=1e-6, rcloserecord=1e-3, outer_maximum=20)
    return aquifer(folder, k, **dict(datum=1500.0, wells=[((1, 9, 9), -2.0)]) | closure | changes)


@pytest.mark.parametrize("conductivity", [1e10, 1e12, 1e13])
@pytest.mark.parametrize("convertible", [0, 1])
def test_a_lake_whose_rounding_outweighs_the_flows_is_not_certified(libmf6, tmp_path, conductivity, convertible):
    with pytest.raises(NotCertified):
        modflow.run(lake(tmp_path, conductivity, convertible=convertible))


@pytest.mark.parametrize(
    ("conductivity", "newton", "datum", "complexity"),
    [(1e14, False, 0.0, "simple"), (1e15, False, 1500.0, "complex"), (1e12, True, 1500.0, "moderate")],
)
def test_a_lake_that_was_lost_in_an_earlier_solve_is_not_certified(
    libmf6, tmp_path, conductivity, newton, datum, complexity
):
    """MODFLOW's own solver drains it, and the step's last solve then passes."""
    k = np.full((2, 8, 8), 0.03)
    k[0, 4:7, 4:7] = conductivity
    case = dict(datum=datum, wells=[((1, 2, 2), -0.2)], newton=newton, convertible=1, complexity=complexity)
    with pytest.raises(NotCertified):
        modflow.run(aquifer(tmp_path, k, **case))


@pytest.mark.parametrize("rate", [0.0, -2.0])
def test_a_floor_that_leaves_the_heads_in_no_doubt_still_counts(libmf6, tmp_path, rate):
    (solves,) = modflow.run(lake(tmp_path, 1e3, wells=[((1, 9, 9), rate)], rcloserecord=1e-12)).solutions
    assert solves.at_rounding == solves.solves


def test_a_steady_period_that_is_not_certified_is_not_imported(libmf6, tmp_path):
    """The outer closure is so loose that every version of MODFLOW calls the period converged."""
    folder = lake(tmp_path, 1e12, then=(10.0, 1, 1.0), outer_dvclose=1e9, inner_dvclose=0.1, rcloserecord=1.0)
    with pytest.raises(Unavailable, match="not certified in a steady period"):
        modflow.to_zarr(folder, tmp_path / "store.zarr")
    assert not (tmp_path / "store.zarr").exists()

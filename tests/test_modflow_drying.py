"""A water table under the standard formulation gets MODFLOW's heads by both routes, or a refusal that says what to do."""

import numpy as np
import pytest
from flopy import mf6

from freewheel import BadInput, NotCertified, embedded, layered, modflow
from pumped_models import by_import, by_modflow, by_solve, outcome, write

pytestmark = [pytest.mark.filterwarnings("ignore::RuntimeWarning"), pytest.mark.usefixtures("libmf6")]
BOTH_ROUTES = pytest.mark.parametrize("route", [by_solve, by_import])
ADVICE = ".*`freewheel modflow`.*NEWTON"


def section(folder, bottoms, level, *, npf={}, ims={}, idomain=None, years=0, **packages):
    """One row of cells that start full, with the head fixed in the first. `bottoms` are by layer and column."""
    simulation, bottoms = mf6.MFSimulation(sim_ws=folder, verbosity_level=0), np.array(bottoms, float)[:, None]
    mf6.ModflowTdis(simulation, perioddata=[(365.0 * years or 1.0, years or 1, 1.0)])
    closure = dict(outer_dvclose=1e-8, inner_dvclose=1e-11, outer_maximum=500, linear_acceleration="bicgstab")
    mf6.ModflowIms(simulation, **closure | ims)
    flow, sizes = mf6.ModflowGwf(simulation, modelname="m"), dict(zip(("nlay", "nrow", "ncol"), bottoms.shape))
    mf6.ModflowGwfdis(flow, **sizes, delr=100.0, delc=100.0, top=50.0, botm=bottoms, idomain=idomain)
    mf6.ModflowGwfnpf(flow, **dict(k=1.0, icelltype=1) | npf), mf6.ModflowGwfic(flow, strt=50.0)
    mf6.ModflowGwfchd(flow, stress_period_data=[((0, 0, 0), level)])
    mf6.ModflowGwfoc(flow, head_filerecord="m.hds", saverecord=[("head", "all")])
    if years:
        mf6.ModflowGwfsto(flow, iconvert=1, ss=0.0, sy=0.1, transient={0: True})
    for kind, rows in packages.items():
        getattr(mf6, f"ModflowGwf{kind}")(flow, stress_period_data=rows)
    simulation.write_simulation(silent=True)
    return folder


def is_modflows(route, folder, tolerance=1e-5):
    found, reason = outcome(route, folder, by_modflow(folder), tolerance)
    return found == "same" or pytest.fail(f"{found}: {reason}")


@pytest.mark.parametrize("seed", [4, 5, 7, 12, 13, 16, 38])
def test_heavily_pumped_models_are_solved_to_modflows_heads(tmp_path, seed):
    """These have every kind of outer loop, rewetting, `PERCHED`, `FIXED_CELL` and time steps, and cells dry in each."""
    write(tmp_path, seed)
    assert is_modflows(by_solve, tmp_path, 1e-3)


@pytest.mark.parametrize("seed", [6, 9, 11, 33, 37])
def test_they_are_imported_with_those_heads_too(tmp_path, seed):
    write(tmp_path, seed)
    assert is_modflows(by_import, tmp_path, 1e-3)


def overshoot(folder):
    """The well's cell could stay wet, but the first iteration, from thin water, takes it below its bottom."""
    section(folder, [[0] * 3], 10.0, wel=[((0, 0, 2), -12.0)])
    (folder / "m.ic").write_text("BEGIN GRIDDATA\nSTRT\nCONSTANT 1.5\nEND GRIDDATA\n")
    return folder


@BOTH_ROUTES
def test_a_cell_that_dries_on_the_way_is_taken_out_with_its_well(tmp_path, route):
    assert route(overshoot(tmp_path)).ravel() == pytest.approx([10, 10, np.nan], nan_ok=True)
    assert by_modflow(tmp_path).ravel() == pytest.approx([10, 10, -1e30])


def test_so_it_is_when_a_cluster_does_every_solve(tmp_path, connected, monkeypatch):
    monkeypatch.setattr(embedded, "MOST_ENTRIES_IN_PROCESS", 0)
    monkeypatch.delattr(embedded, "solve")
    assert is_modflows(lambda folder: by_solve(folder, cluster=connected), overshoot(tmp_path))


def test_our_own_equations_keep_that_cell(tmp_path):
    with pytest.warns(RuntimeWarning, match="a cell that dries stays"):
        modflow.to_zarr(overshoot(tmp_path), tmp_path / "store.zarr", own_equations=True)
    for heads in (
        layered.solve(tmp_path / "store.zarr")["head"].values,
        modflow.solve(tmp_path, own_equations=True).heads,
    ):
        assert heads.ravel() == pytest.approx([10, 8.71, 7.19], abs=0.01)


@BOTH_ROUTES
@pytest.mark.parametrize("years", [0, 8])
@pytest.mark.parametrize("barrier", [{}, dict(hfb=[((0, 0, 1), (0, 0, 2), 0.02)])])
def test_a_face_past_its_peak_passes_what_it_does_in_modflow(tmp_path, route, years, barrier):
    section(tmp_path, [[0] * 3], 40.0, drn=[((0, 0, 2), 1.0, 50.0)], years=years, **barrier)
    assert is_modflows(route, tmp_path)


def test_no_bound_on_the_error_is_claimed_there(tmp_path):
    with pytest.raises(NotCertified, match="max_error cannot be proved"):
        modflow.solve(section(tmp_path, [[0] * 3], 40.0, drn=[((0, 0, 2), 1.0, 50.0)]), max_error=1e-3)


@BOTH_ROUTES
def test_a_well_takes_its_whole_rate_from_a_cell_that_is_barely_wet(tmp_path, route):
    """The cell beneath gives it 400 for each metre, and leaves it a centimetre of water."""
    stresses = dict(wel=[((0, 0, 1), -396.0)], ghb=[((1, 0, 1), 21.0, 1e7)])
    assert is_modflows(route, section(tmp_path, [[20, 20], [0, 0]], 21.0, **stresses))


def test_perched_water_follows_a_head_that_stands_in_a_gap_beneath_it(tmp_path):
    ground = dict(idomain=[1, -1, 1], npf=dict(perched=True, k33=1e-3))
    assert is_modflows(by_solve, section(tmp_path, [[30], [10], [0]], 40.0, ghb=[((2, 0, 0), 12.0, 2.0)], **ground))


@BOTH_ROUTES
def test_water_that_dry_cells_cut_off_is_refused(tmp_path, route):
    with pytest.raises(BadInput, match="nothing holds the water's level" + ADVICE):
        route(section(tmp_path, [[0, 30, 0, 0]], 10.0, wel=[((0, 0, 2), 5.0), ((0, 0, 3), -5.0)]))


def test_so_is_a_lone_cell_that_one_version_fills_to_its_drain_and_another_dries(tmp_path):
    section(tmp_path, [[0, 30, 0]], 10.0, wel=[((0, 0, 2), 1.0)], drn=[((0, 0, 2), 20.0, 5.0)])
    with pytest.raises(BadInput, match="nothing holds the water's level.*column 3"):
        modflow.solve(tmp_path)


@BOTH_ROUTES
def test_so_is_a_model_that_modflow_leaves_while_its_well_is_still_drying(tmp_path, route):
    section(tmp_path, [[0] * 3], 10.0, wel=[((0, 0, 2), -22.0)], ims=dict(outer_dvclose=1.0))
    assert by_modflow(tmp_path).min() > 1
    with pytest.raises(BadInput, match="still drying.*OUTER_DVCLOSE" + ADVICE):
        route(tmp_path)


def test_a_cell_that_dries_in_a_later_step_is_followed_but_not_imported(tmp_path):
    assert is_modflows(by_solve, section(tmp_path, [[0] * 3], 10.0, wel=[((0, 0, 2), -30.0)], years=8))
    with pytest.raises(BadInput, match="after the first time step.*column 3" + ADVICE):
        by_import(tmp_path)
    assert not (tmp_path / "store.zarr").exists()


@pytest.mark.parametrize(("irch", "upper_head"), [(None, 40.5), ({1: 0}, 40.525)])
def test_rain_returns_to_a_rewetted_cell_only_if_the_period_names_its_layer(tmp_path, irch, upper_head):
    """These are the heads of MODFLOW 6.7. In 6.2.1 it always returns."""
    section(
        tmp_path, [[20], [0]], 30.0, npf=dict(rewet_record=[("wetfct", 1.0, "iwetit", 1, "ihdwet", 0)], wetdry=-1.0)
    )
    simulation = mf6.MFSimulation.load(sim_ws=tmp_path, verbosity_level=0)
    simulation.tdis.nper, simulation.tdis.perioddata = 2, [(1.0, 1, 1.0)] * 2
    (flow := simulation.get_model()).remove_package("chd")
    mf6.ModflowGwfghb(flow, stress_period_data={0: [((1, 0, 0), 10.0, 20.0)], 1: [((1, 0, 0), 40.0, 20.0)]})
    mf6.ModflowGwfrcha(flow, recharge={0: 1e-3, 1: 1e-3}, irch=irch)
    simulation.write_simulation(silent=True)
    assert modflow.solve(tmp_path).heads.ravel() == pytest.approx([upper_head, 40.5])


@pytest.mark.parametrize("own_equations", [False, True])
def test_each_step_lists_the_wells_that_got_less_than_they_asked_for(tmp_path, own_equations):
    """MODFLOW takes the dry cell's two wells out. In our own equations they share what reaches it."""
    wells = [((0, 0, 2), -1000.0), ((1, 0, 1), -1.0), ((0, 0, 2), -3000.0)]
    folder = section(tmp_path, [[20] * 3, [0] * 3], 30.0, npf=dict(icelltype=[[[0, 0, 1]], [[0] * 3]]), wel=wells)
    (step,) = modflow.solve(folder, own_equations=own_equations).steps
    got = step.budget["wells"].outflow - 1
    assert got > 10 if own_equations else got == pytest.approx(0)
    assert (step.shortfall.count, step.shortfall.total) == (2, pytest.approx(4000 - got))
    for well, asked in zip(step.shortfall.wells, (3000, 1000), strict=True):
        assert (well.layer, well.row, well.column, well.unknown, well.asked) == (0, 0, 2, 2, asked)
        assert well.got == pytest.approx(got * asked / 4000)

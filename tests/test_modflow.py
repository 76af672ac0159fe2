"""MODFLOW 6 simulations, judged by MODFLOW's own heads and by solutions in closed form."""

import re
import tarfile
import warnings
from fractions import Fraction

import flopy
import numpy as np
import pytest
from flopy import mf6
from scipy.special import erfc

import modflow_cases
from freewheel import BadInput, NotCertified, modflow


@pytest.fixture
def build(tmp_path):
    """Makes a model from packages, given by name with FloPy's arguments, and writes it to a folder."""

    def build(periods=((1.0, 1, 1.0),), model={}, **packages):
        simulation = mf6.MFSimulation(sim_ws=tmp_path, verbosity_level=0)
        mf6.ModflowTdis(simulation, nper=len(periods), perioddata=list(periods))
        mf6.ModflowIms(simulation)
        flow = mf6.ModflowGwf(simulation, modelname="flow", **model)
        for kind, arguments in (packages | {"ic": {"strt": 10.0}, "npf": packages.get("npf", {"k": 2.0})}).items():
            arguments = arguments if isinstance(arguments, dict) else {"stress_period_data": arguments}
            getattr(mf6, f"ModflowGwf{kind}")(flow, **arguments)
        simulation.write_simulation(silent=True)
        return simulation

    return build


def strip(columns, **options):
    """A row of cells, 10 long, 3 wide and 20 thick. At the usual conductivity, neighbours have a conductance of 12."""
    return dict(nlay=1, nrow=1, ncol=columns, delr=10.0, delc=3.0, top=20.0, botm=0.0) | options


def at(column, *values):
    return ((0, 0, column), *values)


def heads(simulation, **options):
    return modflow.solve(simulation.sim_path, **options).heads.ravel()


# Freyberg's closure is 1e-8 between iterations, which leaves MODFLOW's heads 5.1e-8 from the exact solution
# (journal/nonlinear.md). The other two limits are the models' OUTER_DVCLOSE.
@pytest.mark.parametrize(("name", "closure_error"), [("nested_disu", 1e-8), ("freyberg", 1e-7), ("twri_hfb", 1e-3)])
def test_the_head_file_matches_modflows_own_heads(shared, tmp_path, name, closure_error):
    folder = shared / "real/modflow6" / name
    run = modflow.solve(folder, hds=tmp_path / "out.hds")
    theirs = np.load(folder / "heads.npy")
    with flopy.utils.HeadFile(tmp_path / "out.hds") as file:
        assert abs(file.get_data().reshape(theirs.shape) - theirs).max() <= closure_error
    assert np.array_equal(np.isnan(run.heads), theirs == 1e30)
    inflow, outflow = np.sum(list(run.budget.values()), axis=0)
    assert inflow == pytest.approx(outflow, rel=1e-7)


@pytest.mark.parametrize("name", ["nested_disu", "freyberg", "twri_hfb"])
def test_a_real_models_heads_are_proved_to_a_micrometre(shared, name):
    folder = shared / "real/modflow6" / name
    run = modflow.solve(folder, max_error=1e-6)
    assert run.steps[-1].certificate.error_bound <= 1e-6
    assert np.nanmax(abs(run.heads - modflow.solve(folder, rtol=1e-11).heads)) <= 1e-6


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("name", modflow_cases.CASES)
def test_cells_that_dry_wet_again_and_evaporate_have_modflows_heads(tmp_path, name):
    """MODFLOW rounds off the corners of a cell's wet part over a millionth of its thickness, and we do not."""
    simulation = modflow_cases.hillside(tmp_path, **modflow_cases.CASES[name])
    run = modflow.solve(simulation.sim_path, hds=tmp_path / "ours.hds")
    with flopy.utils.HeadFile(tmp_path / "ours.hds") as ours, np.load(modflow_cases.RECORDED) as recorded:
        assert abs(ours.get_alldata() - recorded[name]).max() <= 2e-5
    inflow, outflow = np.sum(list(run.budget.values()), axis=0)
    assert inflow == pytest.approx(outflow, rel=1e-6)
    if name == "wets again":
        assert (run.steps[0].dry & ~run.steps[2].dry & run.steps[4].dry).any()


AWKWARD_REFUSALS = {
    "bare_exponent": "cannot read .*m.rch",
    "dimensions_file": "OPEN/CLOSE for the DIMENSIONS block in DIS",
    "factor_zero": "FACTOR 0",
    "options_file_auxmult": "OPEN/CLOSE for the OPTIONS block in WEL",
    "options_file_averaging": "OPEN/CLOSE for the OPTIONS block in NPF",
    "options_file_k33overk": "OPEN/CLOSE for the OPTIONS block in NPF",
    "options_file_storagecoefficient": "OPEN/CLOSE for the OPTIONS block in STO",
    "perched_ss_dis_81": "nothing holds the water's level.*layer 1, row 8, column 5",
    "repeat_counts": "cannot read .*m.npf",
    "river_bottom_above_stage": "wrong values for its rivers",
    "sto_period_file": "OPEN/CLOSE for the PERIOD block in STO",
    "well_in_inactive_cell": "which is inactive",
    "zero_k33": "positive conductivity",
}


def test_awkward_input_matches_modflow_or_is_refused_by_name(shared, tmp_path):
    with tarfile.open(shared / "real/modflow6-suite/awkward.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    folders, refused, differing = sorted((tmp_path / "awkward").iterdir()), {}, []
    for folder in folders:
        try:
            with warnings.catch_warnings(action="ignore"):
                modflow.solve(folder, hds=folder / "ours.hds")
        except BadInput as refusal:
            refused[folder.name] = str(refusal)
            continue
        (reference,) = (folder / "mf6ref").glob("*.hds")
        with flopy.utils.HeadFile(folder / "ours.hds") as ours, flopy.utils.HeadFile(reference) as theirs:
            if not abs(ours.get_alldata() - theirs.get_alldata()).max() <= 1e-6:
                differing.append(folder.name)
    assert len(folders) == 64 and refused.keys() == AWKWARD_REFUSALS.keys()
    assert [name for name, words in AWKWARD_REFUSALS.items() if not re.search(words, refused[name])] == []
    assert differing == []


def test_a_period_with_no_blank_line_before_it_is_read_or_else_refused(build, tmp_path):
    wel = {"stress_period_data": {0: [at(1, -12.0)], 1: [at(1, -24.0)]}}
    build([(1.0, 1, 1.0)] * 2, dis=strip(2), chd=[at(0, 10.0)], wel=wel)
    (tmp_path / "flow.wel").write_text((tmp_path / "flow.wel").read_text().replace("\n\n", "\n"))
    assert modflow.solve(tmp_path).heads.ravel() == pytest.approx([10, 8])
    with pytest.raises(BadInput, match="no blank line.*flow.wel"):
        modflow.solve(mf6.MFSimulation.load(sim_ws=tmp_path, verbosity_level=0))


@pytest.mark.parametrize(("columns", "recharge"), [(10, 1e-6), (10, 1e-10), (40, 2e-5), (40, 2e-2)])
def test_the_certificate_holds_exactly_for_the_heads_that_are_returned_and_written(build, tmp_path, columns, recharge):
    """The model lies high and barely flows, so the last bit of each head matters. Every conductance is exactly 32."""
    dis = dict(nlay=1, nrow=3, ncol=columns, delr=256.0, delc=256.0, top=512.0, botm=511.0)
    simulation = build(dis=dis, npf={"k": 32.0}, chd=[at(0, 512.0)], rcha={"recharge": recharge})
    simulation.get_model().ic.strt = 512.0
    (step,) = modflow.solve(simulation, hds=tmp_path / "out.hds").steps
    with flopy.utils.HeadFile(tmp_path / "out.hds") as file:
        assert np.array_equal(file.get_data(), step.heads)

    head = {cell: Fraction(value) for cell, value in np.ndenumerate(step.heads[0])}

    def imbalance(row, column):
        beside = (row - 1, column), (row + 1, column), (row, column - 1), (row, column + 1)
        return Fraction(recharge) * 256**2 + sum(32 * (head[it] - head[row, column]) for it in beside if it in head)

    assert sum(imbalance(*cell) ** 2 for cell in head if cell != (0, 0)) <= Fraction(step.residual) ** 2
    assert step.relative_residual <= 1e-8 or step.residual <= 3 * step.certificate.rounding_bound


def test_a_confined_models_tolerance_does_not_depend_on_its_datum(build):
    def certificate(datum):
        dis, chd = strip(30, top=datum + 20, botm=datum), [at(0, datum + 10)]
        return modflow.solve(build(dis=dis, chd=chd, wel=[at(29, -3.0)]), rtol=1e-6).steps[0].certificate

    assert [certificate(datum).outer_flows for datum in (0.0, 3000.0)] == pytest.approx([3 * np.sqrt(2)] * 2, rel=1e-5)


def test_a_water_table_under_recharge_is_dupuits_ellipse(build):
    chd, npf = [at(0, 10.0), at(100, 10.0)], {"k": 2.0, "icelltype": 1}
    run = modflow.solve(build(dis=strip(101), npf=npf, chd=chd, rcha={"recharge": 1e-3}))
    x = 10.0 * np.arange(101)
    assert run.heads.ravel() == pytest.approx(np.sqrt(100 + 1e-3 / 2 * x * (1000 - x)), abs=5e-3)
    assert run.budget["recharge"] == pytest.approx((99 * 30 * 1e-3, 0))
    assert run.budget["fixed heads"] == pytest.approx((0, 99 * 30 * 1e-3))
    assert (
        run.steps[0].relative_residual <= 1e-8 and run.steps[0].certificate.absolute_residual <= run.steps[0].residual
    )


@pytest.mark.parametrize(
    ("package", "values", "head"),
    [
        ("wel", [-24.0], 8.0),
        ("ghb", [4.0, 6.0], 8.0),
        ("drn", [4.0, 6.0], 8.0),
        ("drn", [11.0, 6.0], 10.0),
        ("riv", [16.0, 6.0, 9.0], 12.0),
        ("riv", [16.0, 6.0, 14.0], 11.0),
        ("rch", [0.4], 11.0),
    ],
)
def test_a_boundary_next_to_a_fixed_head_gives_the_head_worked_out_by_hand(build, package, values, head):
    assert heads(build(dis=strip(2), chd=[at(0, 10.0)], **{package: [at(1, *values)]})) == pytest.approx([10, head])


@pytest.mark.parametrize(("characteristic", "head"), [(0.2, 8.0), (-0.25, 6.0)])
def test_a_barrier_adds_its_resistance_or_scales_the_conductance(build, characteristic, head):
    hfb = [((0, 0, 1), (0, 0, 0), characteristic)]
    assert heads(build(dis=strip(2), chd=[at(0, 10.0)], wel=[at(1, -12.0)], hfb=hfb)) == pytest.approx([10, head])


def test_perched_water_falls_at_a_rate_that_the_head_below_does_not_change(build):
    dis, npf = strip(1, nlay=2, botm=[10.0, 0.0]), {"k": 1.0, "icelltype": [0, 1], "perched": True}
    run = modflow.solve(build(dis=dis, npf=npf, chd=[at(0, 12.0)], ghb=[((1, 0, 0), 2.0, 2.0)]))
    assert run.heads.ravel() == pytest.approx([12, 2 + 3 * (12 - 10) / 2])


def test_a_dry_cell_is_marked_and_passes_its_recharge_down(build, tmp_path):
    dis, npf = strip(1, nlay=2, botm=[8.0, 0.0]), {"k": 1.0, "icelltype": [1, 0]}
    simulation = build(dis=dis, npf=npf, rcha={"recharge": 0.1}, ghb=[((1, 0, 0), 2, 1)])
    with pytest.warns(RuntimeWarning, match="dry.*layer 1, row 1, column 1"):
        assert heads(simulation, hds=tmp_path / "h") == pytest.approx([8, 5])
    with flopy.utils.HeadFile(tmp_path / "h") as file:
        assert file.get_data()[0, 0, 0] == -1e30
    assert heads(simulation, own_equations=True) == pytest.approx([6, 5])


def test_recharge_arrays_are_read_with_their_factor_and_layer(build):
    rcha = {"recharge": {0: {"data": [[0.1, 0.1]], "factor": 2.0}}, "irch": {0: [[0, 1]]}}
    dis, npf = strip(2, nlay=2, botm=[10.0, 0.0], idomain=[[[0, 0]], [[1, 1]]]), {"k": 2.0}
    found = heads(build(dis=dis, npf=npf, rcha=rcha, ghb=[((1, 0, 0), 10.0, 3.0)]))
    assert found == pytest.approx([np.nan, np.nan, 12, 13], nan_ok=True)


def test_water_passes_through_a_cell_that_idomain_marks_with_minus_one(build):
    """The two halves of the outer cells, 5 and 1 thick, give a conductance of 10. The 8 between them count for nothing.

    MODFLOW 6 gives these heads too.
    """
    dis = strip(1, nlay=3, botm=[10.0, 2.0, 0.0], idomain=[[[1]], [[-1]], [[1]]])
    found = heads(build(dis=dis, rcha={"recharge": 0.1}, ghb=[((2, 0, 0), 30.0, 3.0)]))
    assert found == pytest.approx([31.3, np.nan, 31], nan_ok=True)


def test_a_sudden_rise_spreads_as_the_error_function(build):
    sto = {"ss": 1e-3, "transient": {0: True}}
    found = heads(build([(20.0, 25, 1.0)], dis=strip(120), sto=sto, chd=[at(0, 11.0)]))
    assert found == pytest.approx(10 + erfc(10.0 * np.arange(120) / np.sqrt(4 * 2 / 1e-3 * 20)), abs=0.01)


@pytest.mark.parametrize("in_memory", [False, True])
def test_a_period_holds_until_the_next_block_even_an_empty_one(build, tmp_path, in_memory):
    sto = {"iconvert": 1, "ss": 0.0, "sy": 0.2, "steady_state": {0: True}, "transient": {1: True}}
    wel, chd = {1: [at(0, -3.0)], 3: []}, {0: [at(0, 7.0)], 1: []}
    periods = [(1.0, 1, 1.0), (3.0, 2, 2.0), (2.0, 1, 1.0), (1.0, 1, 1.0)]
    simulation = build(periods, dis=strip(1), sto=sto, wel={"stress_period_data": wel}, chd={"stress_period_data": chd})
    run = modflow.solve(simulation if in_memory else tmp_path, hds=tmp_path / "out.hds")
    with flopy.utils.HeadFile(tmp_path / "out.hds") as file:
        assert file.get_times() == [1, 2, 4, 6, 7]
        assert file.get_kstpkper() == [(step.step, step.period) for step in run.steps]
        assert file.get_alldata().ravel() == pytest.approx([7, 6.5, 5.5, 4.5, 4.5])
    assert run.steps[1].budget == {"wells": (0, 3), "storage": pytest.approx((3, 0))}


def test_the_three_kinds_of_grid_agree_on_the_same_ground(build):
    random, shape = np.random.default_rng(1), (2, 4, 5)
    delr, delc, k = random.uniform(5, 20, 5), random.uniform(5, 20, 4), random.lognormal(size=shape)
    sizes = dict(zip(("nlay", "nrow", "ncol"), shape), delr=delr, delc=delc)

    def solve(id_of, shape, **grid):
        npf = {"k": k.reshape(shape), "k33": 0.1, "k33overk": True}
        return heads(build(**grid, npf=npf, chd=[(id_of(0, 0, 0), 10.0)], wel=[(id_of(1, 2, 3), -5.0)]))

    expected = solve(lambda *cell: cell, shape, dis=sizes | {"top": 20.0, "botm": [12.0, 0.0]})
    xs, ys = np.r_[0, delr.cumsum()], np.r_[0, -delc.cumsum()]
    vertices = [(6 * y + x, xs[x], ys[y]) for y, x in np.ndindex(5, 6)]
    cell2d = [
        (5 * y + x, xs[x : x + 2].mean(), ys[y : y + 2].mean(), 4, *(6 * y + x + np.array([0, 1, 7, 6])))
        for y, x in np.ndindex(4, 5)
    ]
    disv = dict(nlay=2, ncpl=20, nvert=30, top=20.0, botm=[12.0, 0.0], vertices=vertices, cell2d=cell2d)
    disu = flopy.utils.gridutil.get_disu_kwargs(**sizes, tp=20.0, botm=np.array([12.0, 0.0]))
    assert solve(lambda z, y, x: (z, 5 * y + x), (2, 20), disv=disv) == pytest.approx(expected, abs=1e-6)
    assert solve(lambda z, y, x: (20 * z + 5 * y + x,), 40, disu=disu) == pytest.approx(expected, abs=1e-6)
    assert np.ptp(expected) > 0.1


def test_a_triangle_beside_a_square_has_its_own_area_and_distance(build):
    vertices = [(0, 0.0, 0.0), (1, 0.0, 6.0), (2, 6.0, 6.0), (3, 6.0, 0.0), (4, 12.0, 0.0)]
    cell2d = [(0, 3.0, 3.0, 5, 0, 1, 2, 3, 0), (1, 8.0, 2.0, 3, 3, 2, 4)]
    disv = dict(nlay=1, ncpl=2, nvert=5, top=20.0, botm=0.0, vertices=vertices, cell2d=cell2d)
    found = heads(build(disv=disv, chd=[((0, 0), 10.0)], rcha={"recharge": 1.0}))
    assert found == pytest.approx([10, 10 + 18 / (2 * 20 * 6 / (3 + 2))])


@pytest.mark.parametrize(("corners", "width"), [((0, 1, 2, 6, 3), 4), ((6, 3, 0, 1, 2), 2), ((3, 0, 1, 2, 6), 4)])
def test_cells_that_share_two_edges_touch_along_the_first_as_in_modflow(build, corners, width):
    places = (0, 0), (0, 6), (6, 6), (6, 0), (12, 6), (12, 0), (6, 2)
    vertices = [(number, float(x), float(y)) for number, (x, y) in enumerate(places)]
    cell2d = [(0, 3.0, 3.0, 5, *corners), (1, 9.0, 3.0, 5, 2, 4, 5, 3, 6)]
    disv = dict(nlay=1, ncpl=2, nvert=7, top=20.0, botm=0.0, vertices=vertices, cell2d=cell2d)
    found = heads(build(disv=disv, chd=[((0, 0), 10.0)], wel=[((0, 1), 8.0)]))
    assert found == pytest.approx([10, 10 + 8 / (2 * 20 * width / 6)])


@pytest.mark.filterwarnings("error::RuntimeWarning")
def test_a_barrier_beside_a_type_of_cell_that_modflow_may_misread_is_refused_or_warned_of(build):
    def solve(icelltype, **model):
        walled = dict(chd=[at(0, 15.0), at(2, 5.0)], hfb=[((0, 0, 0), (0, 0, 1), 0.01)])
        return heads(build(model=model, dis=strip(3), npf={"icelltype": icelltype}, **walled))

    with pytest.raises(BadInput, match="column 1 has a barrier and an ICELLTYPE above 1"):
        solve(2)
    with pytest.warns(RuntimeWarning, match="negative ICELLTYPE"):
        assert solve(-1) == pytest.approx(solve(1))
    assert solve(2, newtonoptions="newton") == pytest.approx(solve(1, newtonoptions="newton"))


@pytest.mark.filterwarnings("error::RuntimeWarning")
def test_under_newton_it_warns_of_a_confined_cell_that_feeds_a_water_table_from_below_its_top(build):
    def solve(icelltype, level):
        ground = dict(dis=strip(3), npf={"icelltype": np.array([[icelltype]])}, chd=[at(0, level), at(2, 5.0)])
        return heads(build(model={"newtonoptions": "newton"}, **ground))

    with pytest.warns(RuntimeWarning, match="feed convertible ones .*column 1"):
        solve([0, 1, 1], 15.0)
    solve([0, 1, 1], 25.0)
    solve([1, 0, 0], 15.0)


def test_k22_acts_along_columns(build):
    dis, npf = strip(1, nrow=2), {"k": 100.0, "k22": 0.3}
    assert heads(build(dis=dis, npf=npf, chd=[at(0, 10.0)], wel=[((0, 1, 0), -20.0)])) == pytest.approx([10, 9])


def test_a_cluster_gives_the_same_heads(build, connected):
    simulation = build(dis=strip(30), npf={"icelltype": 1}, chd=[at(0, 10.0)], rcha={"recharge": 1e-4})
    assert heads(simulation, cluster=connected) == pytest.approx(heads(simulation), abs=1e-8)


def test_heads_that_have_not_settled_are_not_returned_or_written(build, tmp_path):
    """The well wants more than the river can ever give, so there is no steady state."""
    simulation = build(dis=strip(30), riv=[at(0, 10.0, 6.0, 9.0)], wel=[at(29, -7.0)])
    with pytest.raises(NotCertified):
        heads(simulation, hds=tmp_path / "out.hds")
    assert not (tmp_path / "out.hds").exists()


def test_a_drain_alone_holds_the_heads_even_if_they_start_below_it(build):
    found = heads(build(dis=strip(3), drn=[at(0, 15.0, 6.0)], wel=[at(2, 12.0)]))
    assert found == pytest.approx([17, 18, 19])


def test_a_well_that_runs_dry_is_taken_out_with_the_cells_that_it_dries(build):
    simulation = build(dis=strip(9), npf={"k": 2.0, "icelltype": 1}, chd=[at(0, 10.0)], wel=[at(8, -50.0)])
    with pytest.warns(RuntimeWarning, match=r"gone dry \(7, .*column 3"):
        assert heads(simulation) == pytest.approx([10] * 2 + [0] * 7, abs=1e-6)


def test_by_our_own_equations_it_takes_what_its_capped_face_passes(build):
    simulation = build(dis=strip(9), npf={"k": 2.0, "icelltype": 1}, chd=[at(0, 10.0)], wel=[at(8, -50.0)])
    with pytest.warns(RuntimeWarning, match=r"too dry.*\(1, .*column 9"):
        found = np.array(heads(simulation, own_equations=True))
    high, low = found[:7], found[1:8]
    assert 2 * high * low / (high + low) * (high - low) == pytest.approx((6 - 4 * 2**0.5) * found[7] ** 2)


def test_under_upstream_weighting_a_well_that_runs_dry_takes_what_its_neighbour_passes(build):
    npf, newton = {"k": 2.0, "icelltype": 1}, {"newtonoptions": "NEWTON UNDER_RELAXATION"}
    simulation = build(dis=strip(2), npf=npf, chd=[at(0, 10.0)], wel=[at(1, -500.0)], model=newton)
    with pytest.warns(RuntimeWarning, match="too dry"):
        assert modflow.solve(simulation).budget["wells"].outflow == pytest.approx(12 * 10 / 20 * 10, rel=1e-3)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"buy": {}}, "package BUY"),
        ({"model": {"newtonoptions": "NEWTON"}, "npf": {"perched": True}}, "PERCHED in NPF cannot be used with NEWTON"),
        ({"evt": {"nseg": 1, "stress_period_data": [at(1, 9.0, 0.1, -1)]}}, "column 2 has wrong values for its evapo"),
        ({"npf": {"xt3doptions": True}}, "XT3D in NPF"),
        ({"npf": {"angle1": 30.0, "thickstrt": True}}, "THICKSTRT in NPF.*ANGLE1 in NPF"),
        ({"wel": {"stress_period_data": [at(1, -1.0)], "auto_flow_reduce": 0.1}}, "AUTO_FLOW_REDUCE in WEL"),
        ({"npf": {"k": [[[1.0, 0.0, 1.0]]]}}, "column 2 must have a positive conductivity"),
        ({"chd": [at(3, 1.0)]}, r"flow.chd names the cell \[1, 1, 4\]"),
        ({"hfb": [((0, 0, 0), (0, 0, 2), 1.0)]}, "do not lie side by side"),
        ({"dis": strip(3, idomain=[[[1, 0, 1]]]), "wel": [at(2, -1.0)]}, "column 3 is joined to nothing"),
    ],
)
def test_what_is_wrong_or_not_supported_is_refused_by_name(build, changes, message):
    with pytest.raises(BadInput, match=message):
        heads(build(**{"dis": strip(3), "chd": [at(0, 10.0)]} | changes))


@pytest.mark.parametrize(
    ("file", "after", "added"),
    [
        ("flow.npf", "BEGIN options", "NEW_PHYSICS 3"),
        ("flow.npf", "BEGIN griddata", "K44\n CONSTANT 3"),
        ("flow.nam", "BEGIN packages", "NEW6 flow.ic new"),
    ],
)
def test_what_even_flopy_does_not_know_is_refused(build, tmp_path, file, after, added):
    simulation, path = build(dis=strip(3), chd=[at(0, 10.0)]), tmp_path / file
    path.write_text(path.read_text().replace(after, f"{after}\n  {added}"))
    with pytest.raises(BadInput, match=added[:3]):
        heads(simulation)


@pytest.mark.parametrize(
    ("file", "old", "new", "message"),
    [
        ("flow.wel", "BEGIN options", "BEGIN options\n OPEN/CLOSE more.txt", "OPEN/CLOSE for the OPTIONS block in WEL"),
        ("flow.sto", "TRANSIENT", "OPEN/CLOSE more.txt", "OPEN/CLOSE for the PERIOD block in STO"),
        ("flow.ic", r"CONSTANT.*", "INTERNAL FACTOR 0.0\n 1 2 3", "FACTOR 0.* in IC"),
        ("flow.wel", r"-1\.0+E\+00", "-1.0-1", "cannot read .*flow.wel"),
    ],
)
def test_what_flopy_would_misread_is_refused(build, tmp_path, file, old, new, message):
    simulation = build(dis=strip(3), chd=[at(0, 10.0)], wel=[at(2, -1.0)], sto={"transient": {0: True}})
    (tmp_path / "more.txt").write_text("TRANSIENT\n" if file == "flow.sto" else "AUXILIARY m\nAUXMULTNAME m\n")
    (tmp_path / file).write_text(re.sub(old, new, (tmp_path / file).read_text()))
    with pytest.raises(BadInput, match=message):
        heads(simulation)

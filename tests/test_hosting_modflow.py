"""`freewheel modflow` and `modflow.run` in a real libmf6, judged by what the `mf6` of the same version leaves.

They use the `mf6` that is on the path, if it has `libmf6.so` beside it, and otherwise install MODFLOW 6.2.1.
"""

import os
import re
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest
from flopy import mf6, utils

import modflow_cases
from freewheel import BadInput, NotCertified, modflow
from lab.build import program
from local_cluster import LocalCluster
from support import BAD_INPUT, NOT_CERTIFIED, freewheel

TIGHT = dict(outer_dvclose=1e-9, inner_dvclose=1e-10, rcloserecord=1e-7, outer_maximum=200, inner_maximum=300)


def by_both(folder, **options):
    """Runs a copy by `mf6` and the original by us, and checks that they leave the same files and the same values."""
    theirs = shutil.copytree(folder, folder.with_name(folder.name + "-theirs"))
    subprocess.run(["mf6"], cwd=theirs, check=True, stdout=subprocess.DEVNULL)
    run = modflow.run(folder, **options)
    assert sorted(file.name for file in folder.iterdir()) == sorted(file.name for file in theirs.iterdir())
    saved = [
        (file.name, text) for text, ending in [("head", "hds"), ("conc", "ucn")] for file in folder.glob(f"*.{ending}")
    ]
    assert saved
    for name, text in saved:
        ours, expected = (utils.HeadFile(it / name, text=text).get_alldata() for it in (folder, theirs))
        assert ours == pytest.approx(expected, abs=1e-6, nan_ok=True)
    for file in folder.glob("*.cbc"):
        ours, expected = (utils.CellBudgetFile(it / file.name, precision="double") for it in (folder, theirs))
        assert np.ravel(ours.get_data(text="FLOW-JA")) == pytest.approx(
            np.ravel(expected.get_data(text="FLOW-JA")), abs=1e-4
        )
    return run


def simulation(folder, periods=((1.0, 1, 1.0),), options={}, **closure):
    made = mf6.MFSimulation(sim_ws=folder, verbosity_level=0, **options)
    mf6.ModflowTdis(made, nper=len(periods), perioddata=list(periods))
    mf6.ModflowIms(made, **TIGHT | closure)
    return made


def plain(made, name="flow", side=40, idomain=1, shore=True):
    """Two layers of uneven ground under rain, with a water table, and a shore along the first column."""
    flow = mf6.ModflowGwf(made, modelname=name, save_flows=True)
    mf6.ModflowGwfdis(
        flow, nlay=2, nrow=side, ncol=side, delr=20.0, delc=20.0, top=30.0, botm=[0, -20], idomain=idomain
    )
    k = np.random.default_rng(side).lognormal(2, 1, (2, side, side))
    mf6.ModflowGwfnpf(flow, k=k, icelltype=[1, 0])
    mf6.ModflowGwfic(flow, strt=20.0)
    mf6.ModflowGwfrcha(flow, recharge=1e-3)
    if shore:
        mf6.ModflowGwfchd(flow, stress_period_data=[((0, row, 0), 15.0) for row in range(side)])
    saved = [("head", "all"), ("budget", "all")]
    mf6.ModflowGwfoc(flow, head_filerecord=f"{name}.hds", budget_filerecord=f"{name}.cbc", saverecord=saved)
    return flow


def written(made):
    made.write_simulation(silent=True)
    return Path(made.sim_path)


# MODFLOW 6.2.1 by itself does not converge on the thin sheet.
@pytest.mark.parametrize("name", [name for name in modflow_cases.CASES if name != "thin sheet"])
def test_cells_that_dry_and_wet_again_have_modflows_own_heads(libmf6, tmp_path, name):
    modflow_cases.hillside(tmp_path / "hill", **modflow_cases.CASES[name])
    (solves,) = by_both(tmp_path / "hill").solutions
    assert solves.certified + solves.at_rounding == solves.solves > 1 and solves.by_modflow == 0


def test_flow_and_transport_are_each_solved_and_certified(libmf6, tmp_path):
    made = simulation(tmp_path / "plume", [(1e-3, 1, 1.0), (400.0, 4, 1.5)], print_option="all")
    plain(made, idomain=[np.ones((40, 40)), np.tri(40)])
    transport = mf6.ModflowGwt(made, modelname="salt")
    made.register_ims_package(mf6.ModflowIms(made, linear_acceleration="bicgstab", filename="t.ims", **TIGHT), ["salt"])
    grid = {
        name: getattr(made.get_model("flow").dis, name).array
        for name in "nlay nrow ncol delr delc top botm idomain".split()
    }
    mf6.ModflowGwtdis(transport, **grid)
    mf6.ModflowGwtic(transport, strt=0.0)
    mf6.ModflowGwtadv(transport, scheme="tvd")
    mf6.ModflowGwtdsp(transport, alh=10.0, ath1=1.0)
    mf6.ModflowGwtmst(transport, porosity=0.2)
    mf6.ModflowGwtssm(transport)
    mf6.ModflowGwtcnc(transport, stress_period_data=[((0, 20, 25), 1.0)])
    mf6.ModflowGwtoc(transport, concentration_filerecord="salt.ucn", saverecord=[("concentration", "all")])
    mf6.ModflowGwfgwt(made, exgtype="GWF6-GWT6", exgmnamea="flow", exgmnameb="salt")
    run = by_both(written(made))
    assert run.time_steps == 5 and [it.certified == it.solves >= 5 for it in run.solutions] == [True, True]


def test_two_models_in_one_solution_and_a_period_of_no_length(libmf6, tmp_path):
    made = simulation(tmp_path / "pair", [(0.0, 1, 1.0), (1.0, 1, 1.0)], rcloserecord="1e-3 relative_rclose")
    plain(made, "west", 12), plain(made, "east", 12, shore=False)
    faces = [((1, row, 11), (1, row, 0), 1, 10.0, 10.0, 20.0) for row in range(12)]
    mf6.ModflowGwfgwf(made, exgtype="GWF6-GWF6", exgmnamea="west", exgmnameb="east", nexg=12, exchangedata=faces)
    run = by_both(written(made))
    assert run.time_steps == 2 and run.solutions[0].unknowns == 2 * 2 * 12 * 12


def test_the_certified_residual_is_the_imbalance_of_modflows_own_flows(libmf6, tmp_path):
    made = simulation(tmp_path, outer_dvclose=1e9, inner_dvclose=1e9, rcloserecord=1e-3)
    flow = plain(made)
    flow.npf.icelltype = 0
    run = modflow.run(written(made))
    starts = mf6.utils.MfGrdFile(tmp_path / "flow.dis.grb", verbose=False).ia
    flows = np.ravel(flow.output.budget().get_data(text="FLOW-JA"))
    flows[starts[:-1]] = 0
    gains = np.add.reduceat(flows, starts[:-1]).reshape(2, 40, 40) + np.array([1e-3 * 20 * 20, 0])[:, None, None]
    gains[0, :, 0] = 0
    assert (
        abs(gains).max() == pytest.approx(run.solutions[0].largest_residual, rel=1e-3)
        and 1e-7 < abs(gains).max() < 1e-3
    )
    assert np.array_equal(run.heads, flow.output.head().get_data())


@pytest.mark.parametrize(("rain", "fate"), [(-1e-3, "by_modflow"), (1e-3, "flooded")])
def test_a_system_with_no_solution_is_left_to_modflow_and_never_called_certified(libmf6, tmp_path, rain, fate):
    """Unless it gains water, and is flooded instead."""
    records = dict(print_option="all", csv_inner_output_filerecord="inner.csv", outer_maximum=3, inner_maximum=5)
    made = simulation(tmp_path, [(1.0, 6, 1.0)], {"continue_": True}, **records)
    flow = plain(made, side=6, shore=False)
    flow.npf.icelltype, flow.rcha.recharge = 0, rain
    report = freewheel("modflow", written(made), "--json").json(NOT_CERTIFIED)
    (solves,) = report["solutions"]
    assert report["finished"] and report["time_steps"] == 6 and not report["certified"]
    assert solves[fate] == solves["solves"] and solves["uncertified_steps"] == 6 and solves["certified"] == 0


@pytest.mark.parametrize("is_drained", [True, False])
def test_an_island_under_rain_is_raised_to_its_drain_and_never_certified_without_one(libmf6, tmp_path, is_drained):
    made, idomain = simulation(tmp_path, outer_maximum=20), np.ones((2, 12, 12), int)
    idomain[:, :, 9] = 0
    flow = plain(made, side=12, idomain=idomain)
    flow.npf.icelltype = 0
    mf6.ModflowGwfdrn(flow, stress_period_data=[((0, 5, 10 * is_drained + 1), 25.0, 4.0)])
    report = freewheel("modflow", written(made), "--json").json(0 if is_drained else NOT_CERTIFIED)
    (solves,) = report["solutions"]
    assert (solves["flooded"], solves["by_modflow"]) == (1 if is_drained else 20, 0)
    if is_drained:
        assert flow.output.head().get_data()[0, 5, 11] == pytest.approx(25 + 24 * 400 * 1e-3 / 4)


def test_heads_that_have_run_away_are_not_taken_to_be_at_their_rounding(libmf6, tmp_path):
    made = simulation(tmp_path, outer_maximum=3, inner_maximum=5)
    flow = plain(made, side=6, shore=False)
    flow.npf.icelltype, flow.ic.strt = 0, 1e18
    (solves,) = freewheel("modflow", written(made), "--json").json(NOT_CERTIFIED)["solutions"]
    assert solves["at_rounding"] == solves["certified"] == 0


def test_a_step_that_does_not_converge_ends_the_run(libmf6, tmp_path):
    made = simulation(tmp_path, [(1.0, 3, 1.0)], outer_maximum=2)
    plain(made, side=6)
    outcome = freewheel("modflow", written(made))
    assert outcome.status == NOT_CERTIFIED and "did not converge in time step 1, and stopped" in outcome.stdout
    with pytest.raises(NotCertified, match="did not converge"):
        modflow.run(made)


@pytest.mark.parametrize(
    ("dvclose", "rclose"), [(1e-8, 1e3), (1e3, 1e-7), (1e-15, 1e-6)], ids=["by change", "by residual", "in rounding"]
)
def test_strict_holds_the_outer_iteration_to_the_inner_closure(libmf6, tmp_path, dvclose, rclose):
    closure = dict(outer_dvclose=0.5, inner_dvclose=dvclose, rcloserecord=[rclose, "strict"])
    heads = []
    for name, options in {"strict": closure, "tight": {}}.items():
        plain(made := simulation(tmp_path / name, **options), side=20)
        modflow.run(written(made))
        heads.append(utils.HeadFile(tmp_path / name / "flow.hds").get_data())
    assert abs(heads[0] - heads[1]).max() < 1e-7

    plain(made := simulation(tmp_path / "short", outer_maximum=2, **closure), side=20)
    with pytest.raises(NotCertified):
        modflow.run(written(made))


def test_input_that_modflow_refuses_is_refused_in_its_words(libmf6, tmp_path):
    made = simulation(tmp_path)
    plain(made, side=6).npf.k = -1.0
    with pytest.raises(BadInput, match="(?s)^MODFLOW refused.*K is <= 0"):
        modflow.run(written(made))
    with pytest.raises(BadInput, match="has no mfsim.nam"):
        modflow.run(tmp_path / "nowhere")


def test_without_the_library_it_says_how_to_get_it(tmp_path, monkeypatch):
    monkeypatch.delenv("FREEWHEEL_LIBMF6", raising=False)
    outcome = freewheel("modflow", tmp_path, PATH="", LD_LIBRARY_PATH="", HOME=str(tmp_path))
    assert outcome.status == BAD_INPUT and "get-modflow" in outcome.stderr


def test_a_cluster_does_the_solves_and_is_left_as_it_was(libmf6, tmp_path, connected):
    made = simulation(tmp_path / "plain", outer_dvclose=1e-7)
    plain(made, side=30, idomain=[np.ones((30, 30)), np.tri(30)])
    before = connected.load("before", "basin:side=4")
    (solves,) = by_both(written(made), cluster=connected).solutions
    assert solves.certified == solves.solves and solves.by_modflow == 0
    after = connected.load("after", "basin:side=4")
    assert after.id > before.id + solves.solves and connected.models() == [before, after] and not connected.jobs()


def rained_on(folder, side, rain):
    """In metres and seconds, with MODFLOW's default closure, and heads that begin far under the only outlets."""
    made = mf6.MFSimulation(sim_ws=folder, verbosity_level=0)
    mf6.ModflowTdis(made), mf6.ModflowIms(made)
    flow = mf6.ModflowGwf(made, modelname="m")
    mf6.ModflowGwfdis(flow, nrow=side, ncol=side, delr=100, delc=100, top=50, botm=0)
    mf6.ModflowGwfic(flow, strt=20), mf6.ModflowGwfnpf(flow, k=1e-4), mf6.ModflowGwfrcha(flow, recharge=rain)
    mf6.ModflowGwfdrn(flow, stress_period_data=[((0, row, 0), 40, 0.01) for row in range(side)])
    mf6.ModflowGwfoc(flow, head_filerecord="m.hds", saverecord=[("head", "all")])
    made.write_simulation(silent=True)
    return folder


@pytest.mark.parametrize("rain", [1e-8, 1e-10])
@pytest.mark.parametrize("side", [10, 12, 15, 18, 20, 25])
def test_rain_that_is_under_the_closure_still_fills_a_model_to_its_drains(libmf6, tmp_path, side, rain):
    rises = rain * 1e4 * np.array([side / 0.01, *(np.arange(side - 1, 0, -1) / 5e-3)])
    assert modflow.run(rained_on(tmp_path, side, rain)).heads[0, 0] == pytest.approx(40 + rises.cumsum(), abs=0.01)


def test_a_run_keeps_its_own_heads_when_its_folder_has_another(libmf6, tmp_path):
    dry, wet = (modflow.run(rained_on(tmp_path, 10, rain)) for rain in (1e-8, 2e-8))
    assert [it.heads[0, 0, 0] for it in (dry, wet)] == pytest.approx([40.1, 40.2], abs=1e-3)
    assert wet.simulation.model_names == ["m"]
    with pytest.raises(BadInput, match="a later run has overwritten"):
        _ = dry.simulation


def test_a_faint_plume_keeps_its_mass_under_the_default_closure(libmf6, tmp_path):
    made, rows, columns = simulation(tmp_path, [(1000.0, 20, 1.0)]), 30, 80
    flow, plume = mf6.ModflowGwf(made, modelname="f", save_flows=True), mf6.ModflowGwt(made, modelname="t")
    made.register_ims_package(mf6.ModflowIms(made, filename="t.ims", linear_acceleration="bicgstab"), ["t"])
    grid = dict(nrow=rows, ncol=columns, delr=2, delc=2, top=0, botm=-1)
    mf6.ModflowGwfdis(flow, **grid), mf6.ModflowGwtdis(plume, **grid)
    mf6.ModflowGwfic(flow, strt=10), mf6.ModflowGwtic(plume, strt=0)
    mf6.ModflowGwfnpf(flow, k=10 ** np.random.default_rng(0).uniform(0, 1, (1, rows, columns)))
    ends = [((0, row, at), 10 + 0.01 * (columns - at)) for row in range(rows) for at in (0, columns - 1)]
    mf6.ModflowGwfchd(flow, stress_period_data=ends)
    mf6.ModflowGwfwel(flow, auxiliary="c", stress_period_data=[((0, rows // 2, 5), 0.1, 1e-3)], pname="w")
    mf6.ModflowGwtadv(plume), mf6.ModflowGwtmst(plume, porosity=0.25)
    mf6.ModflowGwtssm(plume, sources=[("w", "aux", "c")]), mf6.ModflowGwfgwt(made, exgmnamea="f", exgmnameb="t")
    mf6.ModflowGwtoc(plume, concentration_filerecord="c.ucn", saverecord=[("concentration", "last")])
    made.write_simulation(silent=True)
    modflow.run(tmp_path)
    # Each cell holds 1 of water, and the plume has not reached the outlet.
    with utils.HeadFile(tmp_path / "c.ucn", text="concentration", precision="double") as file:
        assert file.get_data().sum() == pytest.approx(0.1, rel=1e-3)


def test_a_run_whose_jobs_site_has_died_ends_with_its_patience(libmf6, tmp_path):
    folder = rained_on(tmp_path / "model", 300, 1e-8)
    (folder / "m.ic").write_text("BEGIN GRIDDATA\nSTRT\nCONSTANT 45\nEND GRIDDATA\n")
    (tmp_path / "home").mkdir()
    with LocalCluster(tmp_path / "home", "--sites", 3, "--workers", 6) as cluster:
        command = [program("freewheel"), "modflow", folder, "--on-cluster", "--patience", "15"]
        environment = os.environ | {"FREEWHEEL_HOME": str(cluster.home)}
        with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as run:
            try:
                while not (jobs := cluster.ask("GET", "/v1/jobs?unended=true")):
                    assert run.poll() is None
                layout = cluster.call("GET", f"/v1/models/{jobs[0]['model']}/layout")[1]
                site = re.search(rb"site\d", layout)[0]
                for name in [it.name for it in cluster.folder.glob("worker*") if it.is_dir()]:
                    if site in Path(f"/proc/{cluster.pid(name)}/cmdline").read_bytes():
                        cluster.kill(name)
                assert "the run was ended by a solve on the cluster" in run.communicate(timeout=150)[1]
            finally:
                run.kill()


def test_two_transport_models_read_one_file_of_flows(libmf6, tmp_path):
    def begin(folder):
        mf6.ModflowTdis(made := mf6.MFSimulation(sim_ws=tmp_path / folder, verbosity_level=0), perioddata=[(9.0, 3, 1)])
        return made

    grid = {"nlay": 1, "nrow": 1, "ncol": 30, "delr": 10.0, "delc": 10.0, "top": 0.0, "botm": -10.0}
    mf6.ModflowIms(made := begin("flow"))
    mf6.ModflowGwfdis(flow := mf6.ModflowGwf(made, save_flows=True), **grid)
    mf6.ModflowGwfic(flow)
    mf6.ModflowGwfnpf(flow, k=10.0, save_specific_discharge=True, save_saturation=True)
    mf6.ModflowGwfchd(flow, stress_period_data=[((0, 0, 0), 5.0), ((0, 0, 29), 0.0)])
    saved = [("HEAD", "ALL"), ("BUDGET", "ALL")]
    mf6.ModflowGwfoc(flow, head_filerecord="f.hds", budget_filerecord="f.cbc", saverecord=saved)
    made.write_simulation(silent=True)
    subprocess.run(["mf6"], cwd=tmp_path / "flow", check=True, stdout=subprocess.DEVNULL)

    made = begin("solutes")
    for name in "nitrate", "chloride":
        model = mf6.ModflowGwt(made, modelname=name)
        ims = mf6.ModflowIms(made, linear_acceleration="bicgstab", filename=f"{name}.ims", **TIGHT)
        made.register_ims_package(ims, [name])
        mf6.ModflowGwtdis(model, **grid)
        mf6.ModflowGwtic(model, strt=0.0)
        mf6.ModflowGwtmst(model, porosity=0.2)
        mf6.ModflowGwtadv(model)
        mf6.ModflowGwtssm(model)
        mf6.ModflowGwtcnc(model, stress_period_data=[((0, 0, 1), 1.0)])
        mf6.ModflowGwtfmi(model, packagedata=[("GWFHEAD", "../flow/f.hds"), ("GWFBUDGET", "../flow/f.cbc")])
        mf6.ModflowGwtoc(model, concentration_filerecord=f"{name}.ucn", saverecord=[("CONCENTRATION", "ALL")])
    made.write_simulation(silent=True)
    if subprocess.run(["mf6"], cwd=tmp_path / "solutes", stdout=subprocess.DEVNULL).returncode:
        pytest.skip("this MODFLOW refuses that itself, as 6.2.1 does")
    by_both(tmp_path / "solutes")

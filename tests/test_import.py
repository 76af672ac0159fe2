"""`freewheel import`: a MODFLOW model as a store, solved in our own equations and judged by MODFLOW's heads."""

import contextlib
import os
import shutil
import signal
import subprocess
import tarfile
import time
import warnings

import numpy as np
import pytest
import xarray as xr
from flopy import mf6, utils

import modflow_cases
from freewheel import BadInput, layered, modflow, solve
from lab.build import program


def imported_heads(folder):
    """By time, layer, row and column."""
    modflow.to_zarr(folder, folder / "store.zarr")
    heads = layered.solve(folder / "store.zarr")["head"].fillna(1e30).values
    return heads.reshape(-1, *heads.shape[-3:])


def valley(folder, periods=((1.0, 1, 1.0),), **changes):
    """Uneven cells and ground, with holes, and two of nearly everything in some cell. `changes` replace packages."""
    made, random = mf6.MFSimulation(sim_ws=folder, verbosity_level=0), np.random.default_rng(7)
    mf6.ModflowTdis(made, nper=len(periods), perioddata=list(periods))
    mf6.ModflowIms(made, outer_dvclose=1e-10, inner_dvclose=1e-11, outer_maximum=200)
    flow, idomain = mf6.ModflowGwf(made, modelname="valley"), np.ones((3, 5, 7), int)
    idomain[0, 0, :2], idomain[1, 3, 3], idomain[:, 4, 6] = 0, -1, 0
    plan = dict(delr=random.uniform(20, 90, 7), delc=random.uniform(20, 90, 5), xorigin=1000.0, yorigin=5000.0)
    packages = {
        "dis": dict(nlay=3, nrow=5, ncol=7, **plan, top=30.0, botm=[5.0, -5.0, -30.0], idomain=idomain),
        "npf": dict(k=random.lognormal(1, 1, (3, 5, 7)), k33=0.1, k33overk=True, icelltype=[1, 0, 0], save_flows=True),
        "ic": dict(strt=20.0),
        "chd": [((0, 2, 0), 18.0)],
        "wel": dict(
            auxiliary=["f"], auxmultname="f", stress_period_data=[((2, 1, 5), -30.0, 0.5), ((2, 1, 5), -9.0, 2.0)]
        ),
        "ghb": [((1, 0, 6), 22.0, 3.0), ((1, 0, 6), 25.0, 7.0)],
        "riv": [((0, 3, 2), 23.0, 4.0, 22.5), ((0, 3, 2), 23.0, 1.0, 22.5), ((0, 1, 1), 19.0, 9.0, 10.0)],
        "drn": [((0, 1, 3), 19.0, 20.0), ((0, 4, 4), 29.0, 20.0)],
        "hfb": [((2, 1, 4), (2, 1, 3), 1e-3), ((0, 2, 5), (0, 3, 5), 2e-3)],
        "rcha": dict(recharge=random.uniform(0, 2e-3, (5, 7))),
        "evta": dict(surface=25.0, rate=1e-3, depth=6.0),
        "oc": dict(head_filerecord="valley.hds", saverecord=[("head", "all")]),
        "obs": dict(continuous={"heads.csv": [("here", "head", (0, 2, 2))]}),
    }
    for kind, arguments in (packages | changes).items():
        make = mf6.ModflowUtlobs if kind == "obs" else getattr(mf6, f"ModflowGwf{kind}")
        make(flow, **arguments if isinstance(arguments, dict) else {"stress_period_data": arguments})
    made.write_simulation(silent=True)
    return folder


SEASONS = dict(
    periods=[(50.0, 2, 1.5), (30.0, 1, 1.0), (40.0, 2, 1.0)],
    npf=dict(k=3.0),
    sto=dict(ss=2e-2, storagecoefficient=True, transient={0: True}),
    chd=dict(
        stress_period_data=[((0, 2, 0), "tide")],
        timeseries=dict(
            timeseries=[(0.0, 18.0), (120.0, 24.0)], time_series_namerecord="tide", interpolation_methodrecord="linear"
        ),
    ),
    wel=dict(stress_period_data={0: [((2, 1, 5), -30.0)], 1: [], 2: [((1, 2, 2), 15.0)]}),
    rcha=dict(recharge={0: 1e-3, 2: 0.0}),
)
SPUN_UP = SEASONS | dict(sto=dict(ss=1e-3, steady_state={0: True}, transient={1: True}))
CASES = {
    "steady": {},
    "transient": SEASONS,
    "spun up": SPUN_UP,
    "steady between": SEASONS | dict(sto=dict(ss=1e-3, transient={0: True, 2: True}, steady_state={1: True})),
    "several steady states": dict(periods=[(1.0, 1, 1.0)] * 2, rcha=dict(recharge={0: 1e-3, 1: 2e-3})),
    "anisotropy": dict(npf=dict(k=1.0, k22=[5.0, 0.2, 9.0], angle1=[0, 90, 35], icelltype=[1, 0, 0], perched=True)),
    "drains at two levels": dict(drn=[((0, 1, 3), 19.0, 20.0), ((0, 1, 3), 18.0, 20.0)]),
    "deep recharge": dict(rch=dict(stress_period_data=[((1, 2, 2), 1e-2)], filename="deep.rch")),
}


@pytest.mark.filterwarnings("ignore:recharge beneath")
@pytest.mark.parametrize("changes", CASES.values(), ids=CASES)
def test_the_store_has_modflows_heads_and_the_folder_is_left_as_it_was(libmf6, tmp_path, changes):
    subprocess.run(["mf6"], cwd=valley(tmp_path, **changes), check=True, stdout=subprocess.DEVNULL)
    before = {file: file.read_bytes() for file in tmp_path.iterdir()}
    theirs = utils.HeadFile(tmp_path / "valley.hds").get_alldata()[2 if changes is SPUN_UP else 0 :]
    assert imported_heads(tmp_path) == pytest.approx(theirs, abs=1e-5)
    assert {file: file.read_bytes() for file in tmp_path.iterdir() if file.name != "store.zarr"} == before

    layered.seal(tmp_path / "store.zarr", check=True)
    with xr.open_zarr(tmp_path / "store.zarr", consolidated=False) as store:
        assert store.x[0] == 1000 + store.dx[0] / 2 and store.y[-1] == pytest.approx(5000 + store.dy[-1] / 2)
        assert "time" not in store.river_stage.dims
        assert list(store.get("drain_system", [])) == ["DRN_0", "DRN_0 (2)"] * ("drn" in changes)


@pytest.mark.parametrize("newton", [None, "NEWTON"])
def test_a_steady_model_on_triangles_becomes_an_aquifer_with_modflows_heads(libmf6, tmp_path, newton):
    made, random = mf6.MFSimulation(sim_ws=tmp_path, verbosity_level=0), np.random.default_rng(3)
    mf6.ModflowTdis(made)
    mf6.ModflowIms(made, outer_dvclose=1e-10, inner_dvclose=1e-11, outer_maximum=200, linear_acceleration="bicgstab")
    flow = mf6.ModflowGwf(made, modelname="valley", newtonoptions=newton)
    corners = 100 * np.indices((5, 5)).reshape(2, -1).T + random.uniform(-20, 20, (25, 2)).round()
    rings = [at + np.array(it) for at in range(19) if at % 5 < 4 for it in ([0, 1, 6], [0, 6, 5])]
    cells = [(at, *corners[ring].mean(axis=0), 3, *ring) for at, ring in enumerate(rings)]
    plan = dict(ncpl=32, nvert=25, vertices=[(at, *it) for at, it in enumerate(corners)], cell2d=cells)
    mf6.ModflowGwfdisv(flow, nlay=2, **plan, top=30.0, botm=[5.0, -20.0], idomain=1 - np.eye(2, 32, 9, int))
    mf6.ModflowGwfnpf(flow, k=random.lognormal(1, 1, (2, 32)), k22=0.7, angle1=25.0, k33=0.1, icelltype=[1, 0])
    mf6.ModflowGwfic(flow, strt=20.0)
    mf6.ModflowGwfchd(flow, stress_period_data=[((0, 0), 18.0)])
    mf6.ModflowGwfwel(flow, stress_period_data=[((1, 20), -40.0)])
    mf6.ModflowGwfriv(flow, stress_period_data=[((0, 30), 23.0, 4.0, 22.5), ((0, 30), 21.0, 9.0, 10.0)])
    mf6.ModflowGwfhfb(flow, stress_period_data=[((1, 20), (1, 21), 1e-3)])
    mf6.ModflowGwfrcha(flow, recharge=1e-3)
    mf6.ModflowGwfoc(flow, head_filerecord="valley.hds", saverecord=[("head", "all")])
    made.write_simulation(silent=True)
    subprocess.run(["mf6"], cwd=tmp_path, check=True, stdout=subprocess.DEVNULL)
    theirs = utils.HeadFile(tmp_path / "valley.hds").get_data().ravel()
    modflow.to_zarr(tmp_path, tmp_path / "mesh")
    assert solve(tmp_path / "mesh").x == pytest.approx(np.where(theirs < 1e29, theirs, 0), abs=1e-5)


def test_cells_that_are_dry_at_the_start_are_left_out_as_in_modflow(libmf6, tmp_path):
    subprocess.run(["mf6"], cwd=valley(tmp_path, ic=dict(strt=1.0)), check=True, stdout=subprocess.DEVNULL)
    with pytest.warns(RuntimeWarning, match="inactive in the store"):
        assert imported_heads(tmp_path) == pytest.approx(
            abs(utils.HeadFile(tmp_path / "valley.hds").get_alldata()), abs=1e-5
        )


@pytest.mark.filterwarnings("ignore:a well takes less")
def test_newtons_formulation_is_carried_over(libmf6, tmp_path):
    modflow_cases.hillside(tmp_path, **modflow_cases.CASES["dry upland"])
    assert imported_heads(tmp_path) == pytest.approx(np.load(modflow_cases.RECORDED)["dry upland"], abs=1e-4)


def test_it_warns_where_our_equations_may_part_from_modflows(libmf6, tmp_path):
    with pytest.warns(RuntimeWarning) as heard:
        modflow.to_zarr(valley(tmp_path, wel=[((0, 1, 5), -3.0)]), tmp_path / "store.zarr", own_equations=True)
    assert ["dries stays" in str(it.message) for it in heard] == [True, False]
    with pytest.raises(BadInput, match="exists already"):
        modflow.to_zarr(tmp_path, tmp_path / "store.zarr")


@pytest.mark.parametrize("is_mixed", [True, False])
def test_it_warns_of_confined_cells_beside_convertible_ones_under_newton(libmf6, tmp_path, is_mixed):
    types = np.zeros((3, 5, 7), int)
    types[0, 2 * is_mixed :] = 1
    names = valley(tmp_path, npf=dict(k=1.0, icelltype=types)) / "valley.nam"
    edit(names, "BEGIN options", "BEGIN options\n  NEWTON")
    (tmp_path / "sim.ims").write_text("BEGIN options\n  COMPLEXITY complex\nEND options\n")
    with warnings.catch_warnings(record=True) as heard:
        warnings.simplefilter("always")
        modflow.to_zarr(tmp_path, tmp_path / "store.zarr")
    assert any("older versions of MODFLOW" in str(it.message) for it in heard) == is_mixed


WELL = dict(
    nmawwells=1, packagedata=[(0, 0.1, -30.0, 20.0, "thiem", 1)], connectiondata=[(0, 0, (2, 2, 2), 0, -30, 0, 0)]
)
REFUSED = {
    "ALTERNATIVE_CELL_AVERAGING in NPF; PERCHED": dict(
        npf=dict(alternative_cell_averaging="amt-hmk", cvoptions=[("dewatered",)], perched=True, icelltype=1)
    ),
    "the package MAW": dict(maw=WELL),
    "AUTO_FLOW_REDUCE in WEL": dict(wel=dict(auto_flow_reduce=0.1, stress_period_data=[((0, 1, 5), -3.0)])),
    "segments in EVT": dict(evt=dict(nseg=2, stress_period_data=[((0, 2, 2), 25.0, 1e-3, 6.0, 0.5, 0.2)])),
    "negative HYDCHR": dict(hfb=[((2, 1, 4), (2, 1, 3), -0.5)]),
    "beside an ICELLTYPE other than 0 or 1": dict(npf=dict(k=1.0, icelltype=[2, 0, 0])),
    "ICONVERT": dict(sto=dict(transient={0: True})),
}


@pytest.mark.parametrize("complaint", REFUSED)
def test_what_a_layered_model_cannot_say_is_refused_by_name(libmf6, tmp_path, complaint):
    with pytest.raises(BadInput, match=f"^not supported: .*{complaint}"):
        modflow.to_zarr(valley(tmp_path, **REFUSED[complaint]), tmp_path / "store.zarr")
    assert not (tmp_path / "store.zarr").exists()


def test_neither_the_users_results_nor_a_temporary_folder_suffer_from_bad_input(libmf6, tmp_path, monkeypatch):
    (results := tmp_path / "results.hds").write_text("precious")
    (scratch := tmp_path / "scratch").mkdir()
    monkeypatch.setenv("TMPDIR", str(scratch))
    with pytest.raises(BadInput, match="MODFLOW refused the input"):
        modflow.to_zarr(valley(tmp_path / "one", npf=dict(k=-1.0)), tmp_path / "store.zarr")
    control = valley(tmp_path / "two") / "valley.oc"
    control.write_text(control.read_text().replace("valley.hds", str(results)))
    with pytest.raises(BadInput, match="which MODFLOW would empty"):
        modflow.to_zarr(tmp_path / "two", tmp_path / "store.zarr")
    assert results.read_text() == "precious" and not os.listdir(scratch)


def edit(file, old, new):
    assert old in file.read_text()
    file.write_text(file.read_text().replace(old, new))


def shared_output_control(folder, home):
    edit(control := (folder / "valley.oc").rename(home / "common.oc"), "valley.hds", f"{home}/heads")
    edit(folder / "valley.nam", "valley.oc", str(control))


def late_in_a_long_file(folder, home):
    with (folder / "valley.obs").open("a") as file:
        file.write("# A comment\n" * 9999 + f"BEGIN CONTINUOUS FILEOUT {home}/heads\nh HEAD 1 3 3\nEND CONTINUOUS\n")


def through_a_link_upwards(folder, home):
    (folder / "up").symlink_to("..")
    edit(folder / "valley.oc", "valley.hds", "up/heads")


ESCAPES = {
    "shared output control": shared_output_control,
    "late in a long file": late_in_a_long_file,
    "through a link upwards": through_a_link_upwards,
    "name file": lambda folder, home: edit(folder / "mfsim.nam", "valley.nam", f"{folder}/valley.nam"),
    "dot": lambda folder, home: edit(folder / "valley.oc", "valley.hds", f".{'/..' * 20}{home}/heads"),
    "new file": lambda folder, home: edit(folder / "valley.oc", "valley.hds", f".{'/..' * 20}{home}/new"),
    "proc": lambda folder, home: edit(folder / "valley.oc", "valley.hds", f"./{'../' * 20}proc/self/root{home}/heads"),
}


@pytest.mark.parametrize("way", ESCAPES)
def test_no_file_outside_the_copy_is_changed_however_the_input_names_it(libmf6, tmp_path, way):
    def files():
        return {file: file.read_bytes() for file in (*tmp_path.iterdir(), *folder.iterdir()) if file.is_file()}

    ESCAPES[way](folder := valley(tmp_path / "valley"), tmp_path)
    for results in tmp_path / "heads", folder / "valley.lst":
        results.write_text("precious")
    before = files()
    with pytest.raises(BadInput, match="which MODFLOW would empty"):
        modflow.to_zarr(folder, tmp_path / "store.zarr")
    assert files() == before


def test_links_to_folders_are_followed_once(libmf6, tmp_path):
    folder = valley(tmp_path / "project/wet")
    (tmp_path / "results").mkdir()
    for name, target in ("project", ".."), ("here", "."), ("out", "../../results"):
        (folder / name).symlink_to(target)
    (folder / "valley.npf").rename(tmp_path / "project/common.npf")
    edit(folder / "valley.nam", "valley.npf", "here/project/common.npf")
    edit(folder / "valley.oc", "valley.hds", "out/heads")
    with importing(folder, tmp_path) as process:
        while process.poll() is None:
            assert sum(len(files) for *_, files in os.walk(tmp_path / "scratch")) < 100
    assert process.returncode == 0 and not os.listdir(tmp_path / "results")


@contextlib.contextmanager
def importing(folder, home, command="import"):
    """The running command, with `home/scratch` as its temporary folder and `home/stores` for its store."""
    for name in "scratch", "stores":
        (home / name).mkdir(exist_ok=True)
    words = [program("freewheel"), command, folder, *[home / "stores/store.zarr"] * (command == "import")]
    quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    with subprocess.Popen(words, env=os.environ | {"TMPDIR": str(home / "scratch")}, **quiet) as process:
        try:
            yield process
        finally:
            process.kill()


def interrupted(process, has_begun):
    while process.poll() is None and not has_begun():
        time.sleep(0.001)
    process.send_signal(signal.SIGINT)
    return process.wait(60)


def test_an_import_that_is_interrupted_as_it_writes_leaves_nothing_half_written(libmf6, tmp_path):
    dis = dict(nlay=3, nrow=400, ncol=400, top=30.0, botm=[5.0, -5.0, -30.0])
    folder = valley(tmp_path / "large", dis=dis, npf=dict(k=1.0), rcha=dict(recharge=1e-3))
    with importing(folder, tmp_path) as process:
        status = interrupted(process, lambda: os.listdir(tmp_path / "stores"))
    assert status in (0, 130) and os.listdir(tmp_path / "stores") in ([], ["store.zarr"])
    assert not os.listdir(tmp_path / "scratch")


def test_an_interrupt_ends_modflow_cleanly_and_leaves_no_stray_file(libmf6, tmp_path):
    printed = dict(head_filerecord="valley.hds", saverecord=[("head", "all")], printrecord=[("head", "all")])
    folder = valley(tmp_path / "long", [(1e3, 200_000, 1.0)], sto=dict(transient={0: True}), oc=printed)
    heads = folder / "valley.hds"
    for _ in range(100):
        heads.write_bytes(b"")
        with importing(folder, tmp_path, "modflow") as process:
            assert interrupted(process, lambda: heads.stat().st_size) == 130
        assert not list(folder.glob("fort.*"))


def test_awkward_input_is_never_misread(libmf6, shared, tmp_path):
    with tarfile.open(shared / "real/modflow6-suite/awkward.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    # The heads were recorded by 6.7. MODFLOW 6.2.1 reads this case otherwise: it overlooks a FACTOR that follows IPRN.
    shutil.rmtree(tmp_path / "awkward/iprn_first")
    matched = []
    for recorded in (file for file in tmp_path.glob("*/*/mf6ref/*.hds") if file.stat().st_size):
        with contextlib.suppress(BadInput), warnings.catch_warnings(action="ignore"):
            ours, theirs = imported_heads(recorded.parents[1]), utils.HeadFile(recorded).get_alldata()
            theirs[theirs == -1e30] = 1e30
            assert ours == pytest.approx(theirs[-len(ours) :], abs=1e-7), recorded
            matched.append(recorded)
    assert len(matched) >= 43


@pytest.mark.filterwarnings("ignore:a well takes less")
def test_modflows_examples_with_anisotropy_or_several_steady_states_have_its_heads(libmf6, shared, tmp_path):
    with tarfile.open(shared / "real/modflow6-suite/examples.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    for folder in (tmp_path / f"examples/ex-gwf-{name}" for name in ("hanic", "hanir", "bcf2ss-p02a")):
        subprocess.run(["mf6"], cwd=folder, check=True, stdout=subprocess.DEVNULL)
        theirs = utils.HeadFile(next(folder.glob("*.hds"))).get_alldata()
        assert imported_heads(folder) == pytest.approx(theirs, abs=1e-3)

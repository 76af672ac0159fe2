"""`modflow.solve` reads a model as MODFLOW does, or refuses it. A real `mf6` is the judge."""

import re
import subprocess

import numpy as np
import pytest
from flopy import mf6, utils

from freewheel import BadInput, modflow
from freewheel.modflow import numbers

WELLS = [((1, 2, 3), -200.0)]


@pytest.fixture(autouse=True, params=[numbers.SHORTEST, 3], ids=["line by line", "at once"])
def both_ways(request, monkeypatch):
    """Even these short files can be read as long ones are."""
    monkeypatch.setattr(numbers, "SHORTEST", request.param)


def valley(folder, wells=WELLS, *, storage=True, use_pandas=True, **options):
    made, random = mf6.MFSimulation(sim_ws=folder, verbosity_level=0, use_pandas=use_pandas), np.random.default_rng(1)
    mf6.ModflowTdis(made, nper=2, perioddata=[(30.0, 1, 1.0)] * 2)
    mf6.ModflowIms(made, outer_dvclose=1e-9, inner_dvclose=1e-10, outer_maximum=200, linear_acceleration="bicgstab")
    flow, top = mf6.ModflowGwf(made, modelname="m", **options), random.uniform(30, 39, (3, 4)).round(2)
    mf6.ModflowGwfdis(flow, nlay=2, nrow=3, ncol=4, delr=100.0, delc=80.0, top=top, botm=[0.0, -20.0])
    mf6.ModflowGwfnpf(flow, k=random.uniform(2, 4, (2, 3, 4)).round(2), k33=0.01)
    mf6.ModflowGwfic(flow, strt=20.0)
    mf6.ModflowGwfchd(flow, stress_period_data=[((0, 0, 0), 20.0)])
    mf6.ModflowGwfwel(flow, stress_period_data=wells)
    mf6.ModflowGwfoc(flow, head_filerecord="m.hds", saverecord=[("head", "all")])
    mf6.ModflowGwfrcha(flow, recharge=1e-3, irch={0: np.zeros((3, 4), int)})
    if storage:
        mf6.ModflowGwfsto(flow, ss=1e-4, transient={0: True})
    return made


def edited(folder, file, old, new):
    valley(folder).write_simulation(silent=True)
    text, count = re.subn(old, new, (folder / file).read_text(), flags=re.MULTILINE)
    assert count
    (folder / file).write_text(text)
    return folder


def by_modflow(folder):
    subprocess.run(["mf6"], cwd=folder, check=True, stdout=subprocess.DEVNULL)
    with utils.HeadFile(folder / "m.hds") as file:
        return pytest.approx(file.get_data(), abs=1e-5)


READ = {
    "rows that end in a further number": ("m.dis", r"^( +3\d\.\d+){4}", r"\g<0> 7"),
    "IRCH with a FACTOR": ("m.rcha", r"(irch\s+INTERNAL +FACTOR +)1", r"\g<1>2"),
    "comments among the rows": ("m.wel", r"^ +2 3 4.*", r"! 1 2 2 -500\n\g<0> # the town's"),
    "what was left after the last block": ("m.ic", "END griddata", r"\g<0>\nSTRT\nCONSTANT 3\n\g<0>\nBEGIN NOTES"),
    "a note that begins with End": ("m.wel", "BEGIN period", r"Wells of 1988\nEnd of the note\n\g<0>"),
}


@pytest.mark.parametrize("name", READ)
def test_valid_files_give_modflows_heads(libmf6, tmp_path, name):
    assert modflow.solve(edited(tmp_path, *READ[name])).heads == by_modflow(tmp_path)


IN_DOUBT = {
    "OPEN/CLOSE must be alone": ("m.wel", r"^ +2 3 4", r"OPEN/CLOSE more.txt\n\g<0>"),
    "K33 is given twice": ("m.npf", "END griddata", r"K33\nCONSTANT 1\n\g<0>"),
    "differ on a FACTOR after": ("m.npf", r"INTERNAL +FACTOR +1\.0", "INTERNAL (FREE) FACTOR 0.1"),
    "differ on which count": ("m.rcha", r"CONSTANT.*", "OPEN/CLOSE wide.txt"),
    "has only 3 of its 12": ("m.rcha", r"CONSTANT.*", "OPEN/CLOSE short.txt"),
    "missing before a comma": ("m.dis", r"^( +3\d\.\d+)", r"\1,,"),
    "in that order": ("m.npf", "END griddata", r"\g<0>\nBEGIN OPTIONS\nK33OVERK\nEND OPTIONS"),
    "numbers must rise": ("m.wel", r"END period.*", r"\g<0>\nBEGIN PERIOD 1\nEND PERIOD"),
    "MAXBOUND is 1": ("m.wel", r"^ +2 3 4.*", r"\g<0>\n\g<0>"),
    "NPER is 3": ("sim.tdis", r"NPER +2", "NPER 3"),
    "has NPF already": ("m.nam", r"NPF6.*", r"\g<0>\n\g<0>"),
}


@pytest.mark.parametrize("complaint", IN_DOUBT)
def test_what_we_are_not_sure_to_read_as_modflow_does_is_refused(tmp_path, complaint):
    for name, text in ("more", "1 2 2 -100\n"), ("short", "1 2 3\n"), ("wide", "1e-3 2e-3 3e-3 4e-3 5e-3\n" * 3):
        (tmp_path / f"{name}.txt").write_text(text)
    with pytest.raises(BadInput, match=complaint):
        modflow.solve(edited(tmp_path, *IN_DOUBT[complaint]))


@pytest.mark.parametrize(
    "name", ["m.nam", "m.wel", "m.dis", "m.npf", "m.rcha", "m.sto", "m.oc", "sim.tdis", "mfsim.nam"]
)
def test_a_file_that_is_cut_short_anywhere_within_a_block_is_refused(tmp_path, name):
    valley(tmp_path).write_simulation(silent=True)
    whole = (tmp_path / name).read_text()
    for block in re.finditer(r"(?s)BEGIN(.*?END \w+)", whole):
        for length in reversed(range(*block.span(1))):
            (tmp_path / name).write_text(whole[:length])
            with pytest.raises(BadInput, match=f"cannot read .*{name}"):
                modflow.solve(tmp_path)


def with_a_period_removed(folder):
    made = valley(folder, {0: WELLS, 1: [((0, 2, 2), -50.0)]})
    made.get_model().wel.stress_period_data.remove_transient_key(1)
    return made


def with_storm_drains(folder):
    made = valley(folder, storage=False)
    mf6.ModflowGwfdrn(made.get_model(), pname="storm_drains", stress_period_data=[((0, 1, 1), 19.0, 5.0)])
    return made


def with_a_water_table(folder, newton):
    made = valley(folder, storage=False, newtonoptions=newton)
    made.get_model().npf.icelltype = 1
    return made


def kept_in_files_of_its_own(folder):
    (made := valley(folder)).set_all_data_external()
    made.write_simulation(silent=True)
    made.get_model().wel.stress_period_data.set_data({0: [((1, 1, 1), -70.0)]})
    return made


def moved_since_it_was_loaded(folder):
    kept_in_files_of_its_own(folder / "first").write_simulation(silent=True)
    (made := mf6.MFSimulation.load(sim_ws=folder / "first", verbosity_level=0)).set_sim_path(folder)
    return made


OBJECTS = {
    "a period of None": lambda folder: valley(folder, {0: WELLS, 1: None}),
    "a period removed": with_a_period_removed,
    "storm drains": with_storm_drains,
    "newtonoptions=False": lambda folder: with_a_water_table(folder, False),
    "newtonoptions=''": lambda folder: with_a_water_table(folder, ""),
    "kept in files of its own": kept_in_files_of_its_own,
    "moved since it was loaded": moved_since_it_was_loaded,
}


@pytest.mark.parametrize("name", OBJECTS)
def test_flopys_simulation_is_solved_as_flopy_writes_it_and_nothing_is_written(libmf6, tmp_path, name):
    def files():
        return {file: file.read_bytes() for file in tmp_path.rglob("*") if file.is_file()}

    made, before = OBJECTS[name](tmp_path), files()
    solution = modflow.solve(made)
    assert files() == before and solution.model is made.get_model()
    made.write_simulation(silent=True)
    assert solution.heads == by_modflow(tmp_path)


@pytest.mark.parametrize("use_pandas", [False, True])
def test_flopys_simulation_keeps_all_its_digits(tmp_path, use_pandas):
    made = valley(tmp_path, use_pandas=use_pandas)
    made.get_model().chd.stress_period_data.set_data({0: [((0, 0, 0), 20 + 1 / 3)]})
    assert modflow.solve(made).heads[0, 0, 0] == 20 + 1 / 3

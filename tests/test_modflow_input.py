"""Options that change no head, and text as people save it, give the heads of the plain model by both routes."""

import re

import numpy as np
import pytest
from flopy import mf6

from freewheel import BadInput, modflow
from pumped_models import by_import, by_modflow, by_solve

PLAIN = pytest.approx([20, 22, 23])


@pytest.fixture(params=[by_solve, by_import])
def heads(request):
    if request.param is by_import:
        request.getfixturevalue("libmf6")
    return lambda folder: request.param(folder).ravel()


def strip(folder, **evta):
    """Rain on three cells, the first of which is fixed. K and the list of fixed heads have files of their own."""
    whole = mf6.MFSimulation(sim_ws=folder, verbosity_level=0)
    mf6.ModflowTdis(whole), mf6.ModflowIms(whole, outer_dvclose=1e-8, inner_dvclose=1e-9)
    model = mf6.ModflowGwf(whole, modelname="m")
    mf6.ModflowGwfdis(model, nrow=1, ncol=3, delr=100.0, delc=100.0, top=10.0, botm=0.0)
    mf6.ModflowGwfnpf(model, icelltype=1, k={"filename": "k.txt", "data": np.ones((1, 1, 3))})
    mf6.ModflowGwfic(model, strt=20.0), mf6.ModflowGwfrcha(model, recharge=1e-3)
    mf6.ModflowGwfchd(model, stress_period_data={0: {"filename": "chd.txt", "data": [((0, 0, 0), 20.0)]}})
    mf6.ModflowGwfwel(model, stress_period_data=[((0, 0, 1), 0.0)])
    mf6.ModflowGwfoc(model, head_filerecord="m.hds", saverecord=[("head", "all")])
    if evta:
        mf6.ModflowGwfevta(model, **evta)
    whole.write_simulation(silent=True)
    return folder


def add(file, block, line):
    text, count = re.subn(f"(?i)BEGIN {block}", rf"\g<0>\n  {line}", file.read_text())
    assert count == 1
    file.write_text(text)


def observing(folder, kind):
    (folder / f"{kind}.obs").write_text(f"BEGIN CONTINUOUS FILEOUT {kind}.csv\n here {kind} 1 1 2\nEND CONTINUOUS\n")
    return f"{kind}.obs"


def test_observations_and_options_that_every_modflow_knows_change_no_head(tmp_path, heads):
    add(strip(tmp_path) / "mfsim.nam", "options", "CONTINUE\nNOCHECK\nMAXERRORS 5\nMEMORY_PRINT_OPTION ALL")
    add(tmp_path / "m.nam", "packages", f"OBS6 {observing(tmp_path, 'head')}")
    add(tmp_path / "m.wel", "options", f"OBS6 FILEIN {observing(tmp_path, 'wel')}\nMOVER")
    assert heads(tmp_path) == PLAIN


LATER_OPTIONS = [
    ("mfsim.nam", "PROFILE_OPTION SUMMARY"),
    ("m.nam", "NETCDF_MESH2D FILEOUT m.nc"),
    ("m.nam", "NETCDF_STRUCTURED FILEOUT m.nc"),
    ("m.dis", "GRB6 FILEOUT grid.grb"),
    ("m.dis", "EXPORT_ARRAY_ASCII"),
    ("m.npf", "EXPORT_ARRAY_ASCII"),
    ("m.ic", "EXPORT_ARRAY_NETCDF"),
    ("m.wel", "AUTO_FLOW_REDUCE_CSV FILEOUT reduced.csv"),
]


@pytest.mark.parametrize(("file", "option"), LATER_OPTIONS)
def test_nor_do_those_of_later_versions(tmp_path, file, option):
    add(strip(tmp_path) / file, "options", option)
    for simulation in tmp_path, mf6.MFSimulation.load(sim_ws=tmp_path, verbosity_level=0):
        solution = modflow.solve(simulation)
        assert solution.heads.ravel() == PLAIN and option.split()[0] in solution.set_aside


@pytest.mark.parametrize(("surface", "expected"), [(30.0, [20, 22, 23]), (20.5, [20, 21.5, 22.25])])
def test_an_extinction_depth_of_0_takes_all_above_the_surface_and_nothing_below(tmp_path, heads, surface, expected):
    assert heads(strip(tmp_path, surface=surface, rate=2.5e-4, depth=0.0)) == pytest.approx(expected)


def test_it_holds_the_head_at_the_surface_where_modflow_swings_for_ever(libmf6, tmp_path, heads):
    assert by_modflow(strip(tmp_path, surface=20.5, rate=1.2e-3, depth=0.0)) is None
    assert heads(tmp_path) == pytest.approx([20, 20.5, 20.5], abs=2e-4)


@pytest.mark.parametrize("wrong", [dict(rate=-1e-4, depth=1.0), dict(rate=1e-4, depth=-1.0)])
def test_import_writes_no_store_whose_values_would_be_refused(libmf6, tmp_path, wrong):
    with pytest.raises(BadInput, match="some values of EVT"):
        modflow.to_zarr(strip(tmp_path, surface=30.0, **wrong), tmp_path / "store.zarr")


def without_comments(text):
    return re.sub(r"(?m)^#.*\n", "", text)


FILE_NAME = r"\b[a-z]+\.[a-z]+\b"
SAVED = {
    "byte-order mark": lambda text: without_comments(text).encode("utf-8-sig"),
    "that before a comment, and CRLF": lambda text: text.replace("\n", "\r\n").encode("utf-8-sig"),
    "no last newline": lambda text: text.rstrip().encode(),
    "DOS's end of file": lambda text: (text + "\x1a" * ("BEGIN" in text)).encode(),
    "tabs": lambda text: re.sub(" +", "\t", text).encode(),
    "capitals": lambda text: re.sub(FILE_NAME, lambda it: it[0].lower(), text.upper(), flags=re.I).encode(),
    "small letters": lambda text: text.lower().encode(),
    "quotes": lambda text: re.sub(f"'?({FILE_NAME})'?", r"'\1'", text).encode(),
    "comments in Latin-1": lambda text: re.sub("BEGIN.*", "\\g<0>\n # Müller's\n ! m³\n // 5°", text).encode("latin-1"),
    "comments after": lambda text: re.sub("(END|CONSTANT|NROW|OUTER_DVCLOSE).*", r"\g<0> # Åsa's", text).encode(),
}


@pytest.mark.parametrize("way", SAVED)
def test_text_as_people_save_it_gives_the_same_heads(tmp_path, heads, way):
    for file in strip(tmp_path).iterdir():
        file.write_bytes(SAVED[way](file.read_text()))
    assert heads(tmp_path) == PLAIN


def test_a_file_in_utf_16_is_refused_by_name(tmp_path, heads):
    (tmp_path / "m.wel").write_text((strip(tmp_path) / "m.wel").read_text(), "utf-16")
    with pytest.raises(BadInput, match="m.wel"):
        heads(tmp_path)

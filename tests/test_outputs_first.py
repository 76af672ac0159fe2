"""An output that is taken, or cannot be written, is refused before anything is solved.

No job here can reach its tolerance. A command that solved first would end with 3, and never come to its output.
"""

import json

import pytest

from local_cluster import LocalCluster
from support import BAD_INPUT, NOT_CERTIFIED, freewheel
from valley import valley, write

HOPELESS = "--rtol", 1e-30, "--json"
COMMANDS = {
    "solve": ["solve", "STORE", "--out"],
    "solve, also": ["solve", "STORE", "--also"],
    "solve the gallery's": ["solve", "basin:side=8", "--out"],
    "gradient": ["gradient", "STORE", "--head", "850,650,1", "--out"],
    "simulate": ["simulate", "STORE", "--here", "--out"],
}


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    return write(valley(), tmp_path_factory.mktemp("model") / "valley.zarr", seal=True)


@pytest.mark.parametrize("name", ["out.zarr", "out.nc"])
@pytest.mark.parametrize("command", COMMANDS)
def test_a_taken_place_is_refused_first(store, tmp_path, command, name):
    words = [store if word == "STORE" else word for word in COMMANDS[command]]
    if words[-1] == "--also" and name == "out.zarr":
        name = "out.tif"
    assert freewheel(*words, tmp_path / name, *HOPELESS).status == NOT_CERTIFIED
    (tmp_path / "taken" / name / "other").mkdir(parents=True)
    refused = freewheel(*words, tmp_path / "taken" / name, *HOPELESS)
    assert refused.status == BAD_INPUT and name in refused.stderr
    assert [it.name for it in (tmp_path / "taken" / name).iterdir()] == ["other"]


def test_so_is_a_later_row_of_a_jacobian(store, tmp_path):
    heads = [{"x": x, "y": 650, "layer": 1} for x in (450, 850)]
    (objective := tmp_path / "heads.json").write_text(json.dumps({"heads": heads}))
    (tmp_path / "rows-1.zarr/other").mkdir(parents=True)
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        cluster.run("load", store).json()
        job = cluster.run("submit", "valley", "--wait").json()["id"]
        for source in store, job:
            refused = cluster.run("gradient", source, "--of", objective, "--each", "--out", tmp_path / "rows.zarr")
            assert refused.status == BAD_INPUT and "rows-1.zarr exists" in refused.stderr
        assert len(cluster.run("jobs").json()) == 1 and not (tmp_path / "rows-0.zarr").exists()


def test_so_is_a_file_in_a_folder_of_results(store, tmp_path):
    (plan := tmp_path / "plan.json").write_text(json.dumps({"scenarios": [{"name": "0"}]}))
    (tmp_path / "out/0.npy").mkdir(parents=True)
    for words in ["series", store, plan], ["simulate", store]:
        refused = freewheel(*words, "--here", "--out", tmp_path / "out", *HOPELESS)
        assert refused.status == BAD_INPUT and "0.npy" in refused.stderr


def test_so_is_a_map_of_what_has_no_grid(tmp_path):
    assert freewheel("solve", "mesh:side=8", "--out", tmp_path / "x.zarr", *HOPELESS).status == BAD_INPUT

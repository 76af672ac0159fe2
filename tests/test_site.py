"""The manual builds without a warning, and its references have all that the command, the package and the API do."""

import json
import os
import re
import subprocess
import sys

import pytest

import freewheel as package
from lab.build import ROOT, program
from support import freewheel


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    folder = tmp_path_factory.mktemp("site")
    command = [sys.executable, ROOT / "docs/generate/build.py", folder]
    environment = os.environ | {"FREEWHEEL_PROGRAMS": str(program("freewheel").parent), "FREEWHEEL_SITE": "private"}
    done = subprocess.run(command, cwd=ROOT, env=environment, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return folder


def text_of(page):
    return re.sub(r"<[^>]*>", "", page.read_text())


def test_the_reference_has_every_command_and_none_of_the_builders_settings(site):
    text = text_of(site / "reference/command.html")
    commands = set(re.findall(r"^  ([a-z]+)  ", freewheel("--help").stdout, re.M)) - {"help"}
    assert len(commands) > 40 and not [it for it in [*commands, "token add"] if f"Usage: freewheel {it}" not in text]
    assert "FREEWHEEL_SITE" in text and "FREEWHEEL_SITE=private" not in text


def test_the_reference_has_every_route(site):
    text, paths = text_of(site / "reference/http.html"), json.loads((ROOT / "docs/openapi.json").read_text())["paths"]
    assert not [path for path in paths for method in paths[path] if f"{method.upper()} {path}" not in text]
    assert "keep_last" in text


def test_the_reference_has_every_public_name_of_the_package(site):
    page = (site / "reference/python.html").read_text()
    others = ["layered.solve", "layered.State.to_zarr", "modflow.solve", "sensitivity.gradient", "Cluster.submit"]
    assert not [name for name in package.__all__ + others if f'id="freewheel.{name}"' not in page]


def test_the_help_names_groundwater_groups_the_commands_and_hides_what_users_cannot_use():
    text = freewheel("--help").stdout
    groups = re.findall(r"^(.*):\n((?:  [a-z]+  .*\n)+)", text, re.M)
    assert "groundwater" in text.splitlines()[0] and len(groups) > 5
    assert re.search(r"^  drain  ", dict(groups)["Maintain a cluster"], re.M)
    solving = freewheel("solve", "--help").stdout
    assert "gauss-seidel" in solving and "lockstep" not in solving
    assert "--x0 <" in solving and "--x0 <" not in freewheel("simulate", "--help").stdout
    assert freewheel("solve", "basin:side=20", "--method", "lockstep").status == 0

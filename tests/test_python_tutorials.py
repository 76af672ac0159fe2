"""The Python tutorials, and the package's reference, run as written."""

import os
import re
import subprocess
import sys

import pytest

from lab.build import ROOT, program
from support import freewheel


def script(page):
    """A page's Python blocks as one program, with each of its shell blocks run at its place."""
    blocks = re.findall(r"^```(python|sh)\n(.*?)^```", (ROOT / "docs" / page).read_text(), re.DOTALL | re.MULTILINE)
    assert blocks
    shell = "import subprocess; subprocess.run(['bash', '-ec', {!r}], check=True)\n"
    return "".join(code if language == "python" else shell.format(code) for language, code in blocks)


@pytest.mark.parametrize(
    ("page", "printed", "written"),
    [
        ("tutorials/scipy.md", "the job is not certified", []),
        ("tutorials/modflow.md", "5200.0 out", ["valley.hds", "heads.png"]),
        ("tutorials/flows.md", "other zones", ["water-table.png", "water-table.tif", "county.cbc"]),
        ("tutorials/calibration.md", "the misfit fell", ["valley.jcb", "heads.jcb"]),
        ("tutorials/coupling.md", "2024-06-30", []),
        ("install.md", "", ["heads.npy"]),
        ("models.md", "north", ["heads.nc"]),
        ("nights.md", "recharge", ["heads.zarr/zarr.json"]),
        ("transient.md", "2024-03-31", []),
        ("python.md", "guaranteed", []),
        ("fixed-points.md", "[0.2", []),
        ("library.md", "direct", []),
        ("nonlinear.md", "[0 0 0]", []),
        ("series.md", "well and wall", []),
        ("../README.md", "relative_residual", []),
    ],
)
def test_the_page_runs_as_written(tmp_path, page, printed, written):
    home = {"FREEWHEEL_HOME": str(tmp_path / "home")}
    paths = {"PATH": f"{program('freewheel').parent}:{os.environ['PATH']}", "PYTHONPATH": str(ROOT / "python")}
    try:
        command = [sys.executable, "-c", script(page)]
        done = subprocess.run(command, cwd=tmp_path, env=os.environ | home | paths, capture_output=True, text=True)
    finally:
        freewheel("cluster", "down", **home)
    assert done.returncode == 0, done.stderr
    assert printed in done.stdout
    assert all((tmp_path / name).stat().st_size for name in written)

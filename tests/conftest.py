import os
from pathlib import Path

import pytest

from lab.build import ROOT, program


@pytest.fixture(scope="session", autouse=True)
def built_once():
    """Spares every script that a test starts from asking Cargo again."""
    os.environ["FREEWHEEL_PROGRAMS"] = str(program("freewheel-links").parent)


@pytest.fixture(scope="session")
def shared():
    """Third-party data that lies beside the repository, if at all."""
    folder = Path(os.environ.get("FREEWHEEL_SHARED", ROOT.parent / "shared"))
    if not folder.is_dir():
        pytest.skip(f"{folder} is absent; set FREEWHEEL_SHARED to test against it")
    return folder

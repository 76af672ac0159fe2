import collections
import gc
import json
import os
import signal
import subprocess
from pathlib import Path

import pytest

import freewheel
from lab.build import ROOT, program, tool
from local_cluster import LocalCluster

DURATIONS = ROOT / "tests/durations.json"
"""Roughly how many seconds each file takes. It decides only their order."""


def pytest_addoption(parser):
    parser.addoption("--store-durations", action="store_true", help=f"update {DURATIONS.name} from this run")


def pytest_collection_modifyitems(items):
    """Long files go first, so that none is left running alone at the end. A new one is taken to be fairly long."""
    seconds = json.loads(DURATIONS.read_text())
    items.sort(key=lambda item: -seconds.get(item.path.name, 100))


def pytest_terminal_summary(terminalreporter, config):
    if config.getoption("--store-durations"):
        seconds = collections.Counter()
        for report in (it for reports in terminalreporter.stats.values() for it in reports):
            if isinstance(report, pytest.TestReport):
                seconds[Path(report.fspath).name] += report.duration
        known = json.loads(DURATIONS.read_text()) | seconds
        present = collections.Counter({name: it for name, it in known.items() if DURATIONS.with_name(name).exists()})
        DURATIONS.write_text(json.dumps({name: round(it) for name, it in present.most_common()}, indent=2) + "\n")


@pytest.fixture(scope="session", autouse=True)
def built_once():
    """Spares every script that a test starts from asking Cargo again."""
    os.environ["FREEWHEEL_PROGRAMS"] = str(program("freewheel-links").parent)


@pytest.fixture(scope="session", autouse=True)
def off_the_network():
    """A process that has been given no keys to an object store would ask the cloud's metadata service for some."""
    os.environ["AWS_METADATA_ENDPOINT"] = "http://127.0.0.1:9"


@pytest.fixture(scope="session", autouse=True)
def waiting_for_sites():
    """Many tests take a site away to see what waits for it, and their small models would move within seconds.

    Those that are about moves state a time of their own, or take this one away."""
    os.environ["FREEWHEEL_RELOCATE_AFTER"] = "300"


@pytest.fixture(scope="session", autouse=True)
def interruptible():
    """A shell starts a background job with Ctrl-C ignored, and every process that a test starts would inherit that."""
    signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.fixture(scope="module", autouse=True)
def without_etcds_logs(tmp_path_factory):
    """Each member claims 128 MB, and the folders of a module's fixtures are otherwise kept to the end of the run."""
    yield
    subprocess.run(["find", tmp_path_factory.getbasetemp(), "-path", "*/member/wal/*", "-delete"], capture_output=True)


@pytest.fixture(scope="session")
def shared():
    """Third-party data that lies beside the repository, if at all."""
    folder = Path(os.environ.get("FREEWHEEL_SHARED", ROOT.parent / "shared"))
    if not folder.is_dir():
        pytest.skip(f"{folder} is absent; set FREEWHEEL_SHARED to test against it")
    return folder


@pytest.fixture
def without_spares(monkeypatch):
    """Holds each result as it is when it has just been certified: on two machines of its own site, and no more."""
    monkeypatch.setenv("FREEWHEEL_NO_THIRD_COPIES", "true")
    monkeypatch.setenv("FREEWHEEL_OFF_SITE_MBIT", "0")


@pytest.fixture(params=[2, 3], ids=["without_spares", "by_default"])
def copies(request):
    """How many a result has at its own site, in a test that runs both without spares and with the default settings."""
    if request.param == 2:
        request.getfixturevalue("without_spares")
    return request.param


@pytest.fixture
def libmf6(monkeypatch):
    """A real MODFLOW 6: `mf6` on the path, and its library beside it, where the command looks for it."""
    if not (found := tool("mf6")) or not Path(found).with_name("libmf6.so").exists():
        pytest.skip("MODFLOW 6 and its libmf6.so are missing, and could not be installed")
    monkeypatch.delenv("FREEWHEEL_LIBMF6", raising=False)


@pytest.fixture(scope="module")
def connected(tmp_path_factory):
    """A small cluster, as the Python package sees it."""
    with LocalCluster(tmp_path_factory.mktemp("home")) as cluster:
        yield freewheel.connect(cluster.apis, cluster.authority.parent)


@pytest.fixture
def recwarn(recwarn):
    """What earlier tests left open would otherwise be warned of whenever it is collected."""
    gc.collect()
    recwarn.clear()
    return recwarn

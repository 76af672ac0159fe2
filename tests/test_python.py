"""The Python package, embedded and against a cluster, judged by SciPy."""

import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import numpy as np
import pytest
from scipy import sparse
from scipy.sparse.linalg import aslinearoperator

import freewheel
from lab.build import ROOT
from local_cluster import LocalCluster
from support import aquifer, relative_residual


@pytest.mark.parametrize("form", [sparse.csr_matrix, sparse.csc_array, sparse.lil_matrix, lambda a: a.toarray()])
def test_the_certificate_states_the_residual_that_scipy_finds(form):
    a, b = aquifer(side=20)
    result = freewheel.solve(form(a), b, rtol=1e-9, blocks=3)
    certificate, residual = result.certificate, relative_residual(a, b, result.x)
    assert residual <= certificate.rtol == 1e-9
    assert abs(residual - certificate.relative_residual) * certificate.rhs_norm <= certificate.rounding_bound


def test_integers_and_columns_are_taken_as_they_are():
    result = freewheel.solve(sparse.coo_array([[2, -1], [-1, 2]]), [[1], [1]])
    assert result.x == pytest.approx([1, 1])


@pytest.mark.parametrize("dtype", [np.float32, np.int8])
@pytest.mark.parametrize("workers", [None, 1], ids=["in this process", "by the command"])
def test_repeated_entries_are_summed_in_float64_as_scipys_product_sums_them(dtype, workers):
    k, i = np.random.default_rng(0).uniform(70, 120, 99).astype(dtype), np.arange(99)
    places = np.r_[i, i + 1, i, i + 1, 0], np.r_[i, i + 1, i + 1, i, 0]
    a, b = sparse.coo_matrix((np.r_[k, k, -k, -k, k[:1]], places)), np.ones(100)
    for x in freewheel.solve(a, b, workers=workers).x, freewheel.Solver(a).solve(b).x:
        assert np.linalg.norm(b - a @ x) <= 1e-8 * np.linalg.norm(b)
    assert (a.dtype, a.nnz) == (dtype, 397)


@pytest.mark.parametrize("workers", [None, 1], ids=["in this process", "by the command"])
def test_what_lies_under_a_mask_is_never_taken_for_data(workers):
    a, b, holed = 2 * np.eye(3), np.ma.masked_equal([2.0, 4, 6], -9999), np.ma.masked_equal([1, -9999.0, 1], -9999)
    for name, system in {"b": (a, holed), "A": (np.ma.masked_equal(a, 2), b)}.items():
        with pytest.raises(freewheel.BadInput, match=f"^{name} has masked values"):
            freewheel.solve(*system, workers=workers)
    assert freewheel.solve(a, b, x0=holed, workers=workers).x == pytest.approx([1, 2, 3])


def test_nor_is_a_mask_dropped_from_a_list_of_rows_or_from_an_edits_index(connected):
    a, index = 2 * np.eye(3), np.ma.masked_equal([1, -1], -1)[1]
    with pytest.raises(freewheel.BadInput, match=r"^A has masked values"):
        freewheel.solve(list(np.ma.masked_equal(a, 2)), np.ones(3))
    with pytest.raises(freewheel.BadInput, match="has masked values"):
        connected.fetch_zones(1, [{"unknown": np.ma.masked_equal([1, 3], 3)}])
    with pytest.raises(freewheel.BadInput, match="has masked values"):
        connected.submit(connected.load("masked", a, np.ones(3)), edits=[{"unknown": index, "add": 1.0}])


def test_a_tolerance_out_of_reach_raises_and_returns_nothing():
    with pytest.raises(freewheel.NotCertified, match="not certified") as raised:
        freewheel.solve(*aquifer(), rtol=1e-30, time_limit_s=1)
    assert raised.value.job.certificate is None


@pytest.mark.parametrize(
    ("a", "b", "options", "message"),
    [
        (sparse.diags([1.0, 0.0, 1.0]), np.ones(3), {}, "row 1 .* no nonzero diagonal"),
        (sparse.eye(3), [1, np.nan, 1], {}, "^b: .*NaN"),
        (sparse.eye(3), np.ones(4), {}, "^b: .*4"),
        (sparse.eye(3), np.ones((3, 2)), {}, "one vector"),
        (sparse.eye(3, 4), np.ones(3), {}, "^A: .*square"),
        (sparse.eye(3) * 1j, np.ones(3), {}, "real numbers"),
        (aslinearoperator(sparse.eye(3)), np.ones(3), {}, "must be a matrix"),
        (sparse.eye(3), np.ones(3), {"rtol": -1}, "-1"),
        (sparse.eye(3), np.ones(3), {"method": "magic"}, "magic"),
    ],
)
@pytest.mark.parametrize("workers", [None, 1], ids=["in this process", "by the command"])
def test_bad_input_is_a_value_error_that_says_where(a, b, options, message, workers):
    with pytest.raises(ValueError, match=message):
        freewheel.solve(a, b, **options, workers=workers)


@pytest.mark.parametrize("workers", [None, 1], ids=["in this process", "by the command"])
def test_a_bar_is_shown_only_on_request_when_nobody_is_looking(capsys, workers):
    freewheel.solve(*aquifer(), workers=workers)
    assert capsys.readouterr().err == ""
    freewheel.solve(*aquifer(), progress=True, workers=workers)
    assert "→ 1e-08" in capsys.readouterr().err


def test_another_thread_runs_meanwhile_and_its_ctrl_c_ends_the_solver(tmp_path, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    main, solvers = threading.main_thread(), []

    def interrupt():
        while not solvers:
            time.sleep(0.05)
            children = Path(f"/proc/self/task/{main.native_id}/children").read_text().split()
            solvers.extend(
                pid for pid in children if os.fsencode(tmp_path) in Path(f"/proc/{pid}/cmdline").read_bytes()
            )
        time.sleep(0.2)
        signal.pthread_kill(main.ident, signal.SIGINT)

    threading.Thread(target=interrupt, daemon=True).start()
    with pytest.raises(KeyboardInterrupt):
        freewheel.solve("basin:side=300", method="plain", rtol=1e-14, workers=1)
    assert not Path(f"/proc/{solvers[0]}").exists()
    assert not list(tmp_path.iterdir())


def test_a_model_is_loaded_once_and_solved_for_each_right_hand_side(connected):
    a, b = aquifer()
    model = connected.load("valley", a, b, blocks=4)
    changes = []
    first = connected.watch(connected.submit(model, key="monday"), on_change=changes.append)
    x = connected.fetch(first)
    assert relative_residual(a, b, x) <= 1e-8
    assert changes[-1] == first == connected.status(first.id)
    assert connected.submit("valley", key="monday").id == first.id
    assert np.array_equal(connected.fetch(first, 100, 110), x[100:110])

    second = connected.watch(connected.submit(model, b[::-1], x0=first))
    assert relative_residual(a, b[::-1], connected.fetch(second)) <= 1e-8


def test_a_job_without_a_certificate_gives_no_values(connected):
    job = connected.submit(connected.load("hopeless", *aquifer()), rtol=1e-30, time_limit_s=1)
    for call in connected.watch, connected.fetch:
        with pytest.raises(freewheel.NotCertified):
            call(job)


def test_solving_on_a_cluster_leaves_nothing_behind(connected):
    a, b = aquifer(seed=2)
    before = connected.models(), connected.jobs()
    assert relative_residual(a, b, connected.solve(a, b).x) <= 1e-8
    with pytest.raises(freewheel.NotCertified):
        connected.solve(a, b, rtol=1e-30, time_limit_s=1)
    assert (connected.models(), connected.jobs()) == before


def test_a_result_outlives_the_worker_that_python_was_talking_to(tmp_path):
    a, b = aquifer(seed=3)
    with LocalCluster(tmp_path, "--workers", 9) as local:
        cluster = freewheel.connect(local.apis, local.authority.parent)
        model = cluster.load("valley", a, b, blocks=6)
        earlier, later = cluster.watch(cluster.submit(model)), cluster.submit(model, b[::-1])
        local.kill("worker0")
        assert relative_residual(a, b, cluster.fetch(earlier)) <= 1e-8
        assert relative_residual(a, b[::-1], cluster.fetch(cluster.watch(later))) <= 1e-8


def test_a_job_that_waits_for_a_site_says_so_even_with_no_bar(tmp_path, capsys):
    with LocalCluster(tmp_path) as local:
        cluster = freewheel.connect(local.apis[::-1], local.authority.parent)
        model = cluster.load("basin", "basin:side=100", blocks=6)
        job = cluster.submit(model, method="plain", rtol=1e-12, time_limit_s=60)
        local.kill("worker0"), local.kill("worker1")
        with pytest.raises(freewheel.NotCertified, match="cancelled"):
            cluster.watch(job, on_change=lambda now: "site0" in (now.message or "") and cluster.cancel(now))
    assert "site0" in capsys.readouterr().err


def test_a_cluster_that_is_not_there_is_unavailable(connected):
    with pytest.raises(freewheel.Unavailable):
        freewheel.connect("https://127.0.0.1:1", connected.credentials, patience_s=0.5)


def test_pip_installs_a_package_that_finds_its_own_command_and_library(tmp_path):
    tools = {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    install = ["install", "--quiet", "--no-deps", "--no-build-isolation", "--ignore-installed", "--prefix", tmp_path]
    subprocess.run([sys.executable, "-m", "pip", *install, ROOT], env=os.environ | tools, check=True)
    (packages,) = tmp_path.glob("lib/*/site-packages")
    assert (packages / "freewheel/py.typed").exists()
    assert (packages / "freewheel/lib/freewheel.h").exists()
    script = "import freewheel; print(freewheel.solve([[4]], [2]).x, freewheel.solve([[4]], [2], workers=1).x)"
    bare = {"PYTHONPATH": str(packages), "PATH": ""}
    assert subprocess.check_output([sys.executable, "-c", script], env=bare, text=True) == "[0.5] [0.5]\n"

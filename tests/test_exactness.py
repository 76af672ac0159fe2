"""By every door, the numbers that reach the user meet their certificate in exact arithmetic.

The system's heads are near 512 and its tolerance is near the rounding of float64, so a door that loses a few last bits fails.
"""

from fractions import Fraction

import numpy as np
import pytest
import xarray as xr
from scipy import sparse

import freewheel
import support
from freewheel import layered, series

ROWS, COLUMNS = 3, 10
RECHARGE, RTOL = 1e-6 / 3, 5e-14
PLAIN = xr.Dataset(
    {"top": 512.0, "bottom": 511.0, "k": 32.0, "recharge": RECHARGE, "general_head": 512.0},
    {"layer": [1], "y": 256.0 * np.arange(ROWS), "x": 256.0 * np.arange(COLUMNS)},
).assign(general_head_conductance=("x", [32.0] + [0.0] * (COLUMNS - 1)))


def equations():
    """Those of `PLAIN`, in which every conductance is exactly 32."""
    down, across = (sparse.diags([-1.0, 1.0], [0, 1], shape=(n - 1, n)) for n in (ROWS, COLUMNS))
    gradient = sparse.vstack([sparse.kron(down, sparse.eye(COLUMNS)), sparse.kron(sparse.eye(ROWS), across)])
    is_held = np.arange(ROWS * COLUMNS) % COLUMNS == 0
    a = (32 * (gradient.T @ gradient + sparse.diags(1.0 * is_held))).tocsr()
    a.eliminate_zeros()
    return a, RECHARGE * 256**2 + 32 * 512.0 * is_held


A, B = equations()
SAME_LIMIT = {"rtol": 0.0, "atol": 0.999 * RTOL * float(np.linalg.norm(B))}
"""For a layered model, whose `rtol` is of its flows and not of `B`."""


def meets_the_tolerance(x):
    residual = list(map(Fraction, B))
    for (row, column), entry in A.todok().items():
        residual[row] -= Fraction(entry) * Fraction(float(np.ravel(x)[column]))
    return sum(it**2 for it in residual) <= Fraction(RTOL) ** 2 * sum(Fraction(it) ** 2 for it in B)


@pytest.mark.parametrize("workers", [None, 2], ids=["in this process", "by the command"])
def test_the_check_can_fail(workers):
    x = freewheel.solve(A, B, rtol=RTOL, workers=workers).x
    assert meets_the_tolerance(x) and not meets_the_tolerance([float(f"{value:.13g}") for value in x])


def test_pythons_doors_on_this_machine():
    everything = [{"unknown": (0, len(B))}]
    (scenario,) = series.scenarios(A, {"same": []}, b=B, rtol=RTOL, observe=everything, fetch=True).values()
    fixed_point = freewheel.solve(freewheel.FixedPoint(sparse.eye(len(B)) - A / 256), B / 256, rtol=RTOL)
    assert meets_the_tolerance(scenario.x) and meets_the_tolerance(scenario.observed)
    assert meets_the_tolerance(fixed_point.x)
    assert meets_the_tolerance(layered.solve(PLAIN, **SAME_LIMIT)["head"].values)


def test_the_commands_doors(tmp_path):
    system = support.save_system(tmp_path / "system", A, B)
    support.freewheel("solve", system, f"--rtol={RTOL}", "--out", tmp_path / "x.npy", "--json").json()
    assert meets_the_tolerance(np.load(tmp_path / "x.npy"))
    PLAIN.to_zarr(tmp_path / "plain.zarr", write_empty_chunks=True)
    limit = (f"--{name}={value}" for name, value in SAME_LIMIT.items())
    state = support.freewheel(
        "simulate", tmp_path / "plain.zarr", "--here", *limit, "--out", tmp_path / "heads", "--json"
    )
    assert meets_the_tolerance(np.load(state.json()["out"]))


@pytest.mark.parametrize("blocks", [1, 4])
def test_a_clusters_doors_for_a_matrix(connected, blocks):
    assert meets_the_tolerance(connected.solve(A, B, rtol=RTOL, blocks=blocks).x)
    job = connected.watch(connected.submit(connected.load(f"plain-{blocks}", A, B, blocks=blocks), rtol=RTOL))
    assert meets_the_tolerance(np.concatenate([connected.fetch(job, 0, 7), connected.fetch(job, 7)]))
    assert meets_the_tolerance(connected.fetch_zones(job, [{"unknown": (0, 7)}, {"unknown": (7, len(B))}]))


def test_a_clusters_doors_for_a_layered_model(connected, tmp_path):
    PLAIN.to_zarr(tmp_path / "plain.zarr", write_empty_chunks=True)
    (state,) = layered.simulate(tmp_path / "plain.zarr", connected, **SAME_LIMIT)
    y, x = (axis.ravel() for axis in np.meshgrid(PLAIN.y, PLAIN.x, indexing="ij"))
    assert meets_the_tolerance(state.window().values)
    assert meets_the_tolerance(state.at_wells(x=x, y=y, layer=1).values)
    assert meets_the_tolerance(layered.solve(PLAIN, **SAME_LIMIT, cluster=connected)["head"].values)


@pytest.mark.parametrize("link", [3, 4, 5, 6])
def test_the_tiers_stay_at_an_answer_whose_residual_is_exactly_zero(link):
    block, b = np.array([[link, -link, 0], [-link, link + 10 + 2.7, -2.7], [0, -2.7, 1502.7]]), [-5, 1, 0.5]
    result = freewheel.solve(sparse.block_diag([block] * 48).tocsr(), np.tile(b, 48), method="tiers", progress=False)
    assert result.x == pytest.approx(np.tile(np.linalg.solve(block, b), 48), abs=1e-7)

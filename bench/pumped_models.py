"""Random, heavily pumped models under MODFLOW's standard formulation, and how our heads compare with those of `mf6`."""

import subprocess
import warnings
from pathlib import Path
from typing import Any

import numpy as np
from flopy import mf6, utils
from scipy import ndimage

from freewheel import BadInput, Error, layered, modflow

SIDE, CELL, TOP = 14, 100.0, 60.0
TOLERANCE = 1e-3
OUTER_LOOPS: list[dict[str, Any]] = [
    {},
    {},
    dict(complexity="moderate"),
    dict(complexity="complex"),
    dict(under_relaxation="simple", under_relaxation_gamma=0.6),
    dict(under_relaxation="cooley", under_relaxation_gamma=0.2),
    dict(complexity="moderate", under_relaxation_gamma=0.2, under_relaxation_momentum=0.05),
]


def write(folder: Path, seed: int, closure: float | None = 1e-7) -> None:
    """Half have time steps. None has what versions differ on: specific storage under a water table, or rain with no IRCH."""
    random = np.random.default_rng(seed)

    def field() -> Any:
        values = ndimage.gaussian_filter(random.normal(size=(SIDE, SIDE)), 2)
        return values / values.std()

    def sometimes(chance: float = 0.3) -> bool:
        return bool(random.random() < chance)

    def columns(count: int) -> list[tuple[int, int]]:
        return [(int(it) % SIDE, 1 + int(it) // SIDE) for it in random.choice(SIDE * (SIDE - 1), count, replace=False)]

    layers, depth = int(random.integers(1, 4)), random.choice([8, 15, 30])
    bottom = random.choice([0.3, 1, 4, 10]) * field() - 10 * np.arange(layers)[:, None, None]
    k = np.stack([random.lognormal(1, 1) * np.exp(field()) for _ in range(layers)])
    convertible = [1] + [int(sometimes(0.5))] * (layers - 1)
    steady = [[True], [True], [True, False, False], [False, False]][random.integers(4)]
    periods = [(1.0, 1, 1.0) if it else (10 ** random.uniform(1, 3.5), 2, 1.5) for it in steady]

    simulation = mf6.MFSimulation(sim_ws=folder, verbosity_level=0)
    mf6.ModflowTdis(simulation, nper=len(periods), perioddata=periods)
    inner = dict(inner_dvclose=1e-10, rcloserecord=1e-7, inner_maximum=1000, linear_acceleration="bicgstab")
    outer = OUTER_LOOPS[random.integers(len(OUTER_LOOPS))]
    mf6.ModflowIms(simulation, outer_dvclose=closure, outer_maximum=500, **outer, **inner)
    flow = mf6.ModflowGwf(simulation, modelname="m")
    mf6.ModflowGwfdis(flow, nlay=layers, nrow=SIDE, ncol=SIDE, delr=CELL, delc=CELL, top=TOP, botm=bottom)
    options: dict[str, Any] = dict(perched=sometimes(0.1) or None)
    if sometimes(0.2):
        record = "wetfct", 0.5, "iwetit", random.integers(1, 4), "ihdwet", random.integers(2)
        options |= dict(rewet_record=[record], wetdry=random.choice([-1.0, -3.0, 4.0]))
    mf6.ModflowGwfnpf(flow, k=k, k33=k * random.choice([1, 0.01]), icelltype=convertible, **options)
    start = [TOP, bottom[0] + 2, depth][random.integers(3)]
    mf6.ModflowGwfic(flow, strt=np.full(k.shape, start, float))
    if not all(steady):
        kinds = dict(steady_state={0: True} if steady[0] else None, transient={int(steady[0]): True})
        mf6.ModflowGwfsto(flow, iconvert=convertible, ss=[1e-4 * (1 - it) for it in convertible], sy=0.1, **kinds)

    shore = [((0, row, 0), max(depth, bottom[0, row, 0] + 1)) for row in range(SIDE)]
    if sometimes():
        mf6.ModflowGwfchd(flow, stress_period_data=shore)
    else:
        mf6.ModflowGwfghb(flow, stress_period_data=[(*it, 1e3) for it in shore])
    rain = {period: random.choice([1e-5, 1e-4, 5e-4]) for period in range(len(periods))}
    mf6.ModflowGwfrcha(flow, recharge=rain, irch=dict.fromkeys(rain, 0), fixed_cell=sometimes(0.2) or None)
    layer, wells = int(random.integers(layers)), columns(4)
    demands = -random.lognormal(-2, 1, len(periods)) * depth**2
    pumping = [[((layer, *at), demand * k[0][at]) for at in wells] for demand in demands]
    mf6.ModflowGwfwel(flow, stress_period_data=dict(enumerate(pumping)))
    if sometimes():
        mf6.ModflowGwfdrn(flow, stress_period_data=[((0, *at), bottom[0][at] + 0.5, 2e3) for at in columns(5)])
    if sometimes():
        beds = [((0, *at), bottom[0][at] + 6, 20.0, bottom[0][at] + 4) for at in columns(8)]
        mf6.ModflowGwfriv(flow, stress_period_data=beds)
    if sometimes():
        mf6.ModflowGwfevta(flow, surface=depth + 1.0, rate=3e-4, depth=6.0)
    if sometimes():
        mf6.ModflowGwfhfb(flow, stress_period_data=[((0, row, 6), (0, row, 7), 1e-3) for row in range(SIDE - 3)])
    mf6.ModflowGwfoc(flow, head_filerecord="m.hds", saverecord=[("head", "all")])
    simulation.write_simulation(silent=True)


def by_modflow(folder: Path, program: str = "mf6") -> Any:
    """Every step's heads, or None if MODFLOW fails."""
    if subprocess.run([program], cwd=folder, capture_output=True).returncode == 0:
        with utils.HeadFile(folder / "m.hds", precision="double") as file:
            return file.get_alldata()


def by_solve(folder: Path, **options: Any) -> Any:
    steps = modflow.solve(folder, time_limit_s=60, progress=False, **options).steps
    return np.array([np.where(step.dry, np.nan, step.heads) for step in steps])


def by_import(folder: Path) -> Any:
    modflow.to_zarr(folder, folder / "store.zarr")
    heads = layered.solve(folder / "store.zarr", time_limit_s=60, progress=False)["head"].values
    return heads.reshape(-1, *heads.shape[-3:])


def outcome(route: Any, folder: Path, theirs: Any, tolerance: float = TOLERANCE) -> tuple[str, str]:
    """`same`, `refused`, `DIFFERS` or `FAILS`, and the reason. The same cells must be dry."""
    try:
        with warnings.catch_warnings(action="ignore"):
            ours = route(folder)
    except Error as error:
        is_refusal = isinstance(error, BadInput) and "`freewheel modflow`" in str(error)
        return "refused" if is_refusal else "FAILS", str(error)
    gap = abs(np.nan_to_num(ours, nan=1e30) - np.where(theirs == -1e30, 1e30, theirs)[-len(ours) :]).max()
    return "same" if gap <= tolerance else "DIFFERS", f"{gap:.1e}"

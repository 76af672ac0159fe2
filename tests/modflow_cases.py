"""Small simulations that dry, wet again and evaporate, with the heads that MODFLOW itself gave for them.

To record those anew: `.venv/bin/python tests/modflow_cases.py PATH/TO/mf6`. They are now from MODFLOW 6.7.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from flopy import mf6

RECORDED = Path(__file__).parent / "data/modflow-heads.npz"
ROW, COLUMN = np.indices((6, 12))
LAND = 40 + 2.5 * COLUMN + 3 * np.sin(ROW + COLUMN / 2)
"""A hillside that falls by 30 m to a lake."""
K = 2 * np.exp(np.sin(1.7 * ROW + 2.3 * COLUMN))


def hillside(folder, thicknesses, *, newton, rain, seasons=(), **packages):
    """Each of the `seasons` is a transient period of 200 days, with that much rain."""
    simulation = mf6.MFSimulation(sim_ws=folder, verbosity_level=0)
    mf6.ModflowTdis(simulation, nper=1 + len(seasons), perioddata=[(1.0, 1, 1.0)] + [(200.0, 2, 1.0)] * len(seasons))
    closure = dict(outer_dvclose=1e-9, inner_dvclose=1e-11, rcloserecord=1e-9, outer_maximum=1000)
    mf6.ModflowIms(simulation, complexity="complex", **closure)
    flow = mf6.ModflowGwf(simulation, modelname="hill", newtonoptions="NEWTON" if newton else None)
    layers, bottoms = len(thicknesses), [LAND - depth for depth in np.cumsum(thicknesses)]
    mf6.ModflowGwfdis(flow, nlay=layers, nrow=6, ncol=12, delr=80.0, delc=50.0, top=LAND, botm=bottoms)
    mf6.ModflowGwfnpf(flow, icelltype=1, k=[K] * layers, k33=0.05)
    mf6.ModflowGwfic(flow, strt=[LAND] * layers)
    mf6.ModflowGwfchd(flow, stress_period_data=[((0, row, 0), LAND[row, 0] - 1) for row in range(6)])
    mf6.ModflowGwfrcha(flow, recharge=dict(enumerate([rain, *seasons])))
    if seasons:
        mf6.ModflowGwfsto(flow, iconvert=1, ss=1e-4, sy=0.1, steady_state={0: True}, transient={1: True})
    mf6.ModflowGwfoc(flow, head_filerecord="hill.hds", saverecord=[("head", "all")])
    for kind, arguments in packages.items():
        getattr(mf6, f"ModflowGwf{kind}")(flow, **arguments)
    simulation.write_simulation(silent=True)
    return simulation


DRAINS = {"stress_period_data": [((0, *cell), land, 200.0) for cell, land in np.ndenumerate(LAND)]}
WALL = {"stress_period_data": [((1, row, 4), (1, row, 5), 1e-3) for row in range(4)]}
WELL = {"stress_period_data": [((2, 3, 7), -40.0)]}
EVAPORATION = {"surface": LAND, "rate": 4e-3, "depth": 5.0}
SEGMENTS = {
    "nseg": 3,
    "stress_period_data": [
        ((0, *cell), land - 1, 4e-3, 6.0, 0.2, 0.5, 0.4, 0.1) for cell, land in np.ndenumerate(LAND)
    ],
}
CASES = {
    "thin sheet": dict(thicknesses=[6], newton=True, rain=2e-5),
    "dry upland": dict(thicknesses=[4, 6, 30], newton=True, rain=5e-4, hfb=WALL, wel=WELL, drn=DRAINS),
    "wets again": dict(thicknesses=[4, 6, 30], newton=True, rain=1e-4, seasons=[6e-3, 0.0], drn=DRAINS),
    "evaporation": dict(thicknesses=[150], newton=False, rain=2e-3, evta=EVAPORATION),
    "segments": dict(thicknesses=[5, 30], newton=True, rain=1.5e-3, seasons=[3e-3], evt=SEGMENTS),
}

if __name__ == "__main__":
    recorded = {}
    for name, case in CASES.items():
        with tempfile.TemporaryDirectory() as folder:
            model = hillside(folder, **case).get_model()
            subprocess.run([sys.argv[1]], cwd=folder, check=True, stdout=subprocess.DEVNULL)
            recorded[name] = model.output.head().get_alldata()
    np.savez_compressed(RECORDED, **recorded)

#!/usr/bin/env python3
"""Writes the province as the input of MODFLOW 6.

    province_modflow.py FOLDER --side 500 [--seed 1] [--physics table]

At side 500 it has 1.17 million active cells. `bench/modflow` then compares the routes on it.
"""

import argparse
import math

import numpy as np
from flopy import mf6

from basin import CELL_AREA, LAYERS, RIVER_BED_CONDUCTANCE
from province import ANISOTROPY, DRAIN_CONDUCTANCE, INITIAL_DEPTH, PHYSICS, PUMPED_LAYER, Province


def write(province, folder):
    window, width = province.basin.whole, math.sqrt(CELL_AREA)
    aquifer, (recharge, pumping) = province.aquifer(window), province.stresses(window)
    bottom, k, active = (np.moveaxis(aquifer[name], -1, 0) for name in ("bottom", "k", "active"))
    simulation = mf6.MFSimulation(sim_ws=folder, verbosity_level=0)
    mf6.ModflowTdis(simulation)
    closure = dict(outer_dvclose=1e-4, inner_dvclose=1e-5, rcloserecord=1e-3, outer_maximum=200, inner_maximum=1000)
    mf6.ModflowIms(simulation, linear_acceleration="cg", relaxation_factor=0.97, **closure)
    flow, (rows, columns) = mf6.ModflowGwf(simulation, modelname="province"), recharge.shape
    plan = dict(nlay=LAYERS, nrow=rows, ncol=columns, delr=width, delc=width)
    mf6.ModflowGwfdis(flow, **plan, top=aquifer["top"], botm=bottom, idomain=active.astype(int), nogrb=True)
    is_convertible = [int(province.physics == "table")] + [0] * (LAYERS - 1)
    mf6.ModflowGwfnpf(flow, k=k, k33=ANISOTROPY, k33overk=True, icelltype=is_convertible)
    mf6.ModflowGwfic(flow, strt=[aquifer["top"] - INITIAL_DEPTH] * LAYERS)
    mf6.ModflowGwfrcha(flow, recharge=recharge)

    def add(package, layer, *values):
        """An entry for each cell whose first value is not NaN."""
        values = np.broadcast_arrays(*values)
        places = zip(*np.nonzero(~np.isnan(values[0])), strict=True)
        package(flow, stress_period_data=[((layer, *place), *(it[place] for it in values)) for place in places])

    add(mf6.ModflowGwfwel, PUMPED_LAYER, np.where(pumping > 0, -pumping, np.nan))
    add(mf6.ModflowGwfghb, 0, aquifer["general_head"], RIVER_BED_CONDUCTANCE)
    if province.physics != "linear":
        add(mf6.ModflowGwfriv, 0, aquifer["river_stage"], RIVER_BED_CONDUCTANCE, aquifer["river_bottom"])
        add(mf6.ModflowGwfdrn, 0, aquifer["drain_elevation"], DRAIN_CONDUCTANCE)
    mf6.ModflowGwfoc(flow, head_filerecord="province.hds", saverecord=[("head", "all")])
    simulation.set_all_data_external(binary=True)
    simulation.write_simulation(silent=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder")
    parser.add_argument("--side", type=int, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--physics", choices=PHYSICS, default="table")
    options = parser.parse_args()
    write(Province(options.side, options.seed, physics=options.physics), options.folder)

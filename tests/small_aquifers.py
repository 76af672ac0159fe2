"""Small aquifers whose verdicts or levels are delicate, in metres and days, and the same at another datum and in other units."""

from dataclasses import dataclass

import numpy as np
import xarray as xr

SIDE, WIDTH = 24, 100.0
ELEVATIONS = "top bottom initial_head fixed_head general_head drain_elevation river_stage river_bottom evapotranspiration_surface"
# The powers of length and of time in each of the others.
DIMENSIONS = {
    "y x well_y well_x evapotranspiration_depth": (1, 0),
    "k recharge evapotranspiration_rate": (1, -1),
    "general_head_conductance drain_conductance river_conductance": (2, -1),
    "well_rate": (3, -1),
    "specific_storage": (-1, 0),
    "time": (0, 1),
}


@dataclass(frozen=True)
class Frame:
    datum: float = 0.0
    metre: float = 1.0
    day: float = 1.0

    def height(self, metres):
        return (metres + self.datum) * self.metre

    def metres(self, height):
        return height / self.metre - self.datum

    def of(self, model):
        changed = {name: self.height(model[name]) for name in ELEVATIONS.split() if name in model}
        for names, (length, time) in DIMENSIONS.items():
            changed |= {it: model[it] * self.metre**length * self.day**time for it in names.split() if it in model}
        return model.assign({name: values.variable for name, values in changed.items()})


def plain(width=WIDTH, **variables):
    """Two layers, with the sea at 0 along the west."""
    at = width * (np.arange(SIDE) + 0.5)
    model = xr.Dataset({"top": 10.0, "bottom": ("layer", [-20.0, -50.0])}, {"layer": [1, 2], "y": at, "x": at})
    sea = xr.where((model.x == at[0]) & (model.layer == 1), 0.0, np.nan)
    return model.assign(k=5.0, initial_head=0.0, general_head=sea, general_head_conductance=50.0).assign(variables)


def where(model, value, rows=slice(None), columns=slice(None), layers=None, otherwise=np.nan):
    values = np.full((SIDE, SIDE, 2), otherwise, float)
    values[rows, columns, slice(None) if layers is None else layers] = value
    cells = xr.DataArray(values, model[["y", "x", "layer"]].coords, ("y", "x", "layer"))
    return cells.isel(layer=0, drop=True) if layers is None else cells


def wells(model, *each):
    rows, columns, layers, rates = map(list, zip(*each))
    lists = dict(well_y=model.y.values[rows], well_x=model.x.values[columns], well_layer=layers, well_rate=rates)
    return model.assign({name: ("well", values) for name, values in lists.items()})


ISLAND, POCKET = np.s_[:, 13:], np.s_[8:14, 10:16]
ISLAND_AREA = SIDE * 11 * WIDTH**2


def island(rain=0.0, drain=None, **variables):
    """It rains on the west, and a strait cuts off the east."""
    model = plain(**variables)
    model = model.assign(active=model.x != model.x.values[12], recharge=where(model, rain, *ISLAND, otherwise=2e-4))
    if drain is None:
        return model
    return model.assign(drain_elevation=where(model, drain, 3, 20, 0), drain_conductance=100.0)


def evaporating(model, rate, *place):
    terms = dict(evapotranspiration_surface=-4.0, evapotranspiration_depth=2.0)
    return model.assign(evapotranspiration_rate=where(model, rate, *place), **terms)


def with_a_brook(model):
    """It can give the island 1 a day, and no more."""
    stage = where(model, 5.0, 20, 20, 0)
    return model.assign(river_stage=stage, river_bottom=stage - 1, river_conductance=1.0)


def pocket(confined=False, over_confined=False, start=-5.0, upstream=True):
    """The upper layer is dry, but for a pocket on rock that reaches under the level of the water around it."""
    model = plain(top=20.0, upstream_weighting=upstream)
    inside = where(model, 1, *POCKET, otherwise=0) > 0
    return model.assign(
        bottom=xr.where(model.layer == 2, -40.0, xr.where(inside, -10.0, 10.0)),
        active=~(inside & (model.layer == 2)),
        convertible=xr.where(model.layer == 2, not over_confined, ~(inside & confined)),
        initial_head=xr.where(inside, start, 0.0),
        general_head=where(model, 0.0, columns=0, layers=1),
        recharge=xr.where(inside, 0.0, 1e-5),
    )


def under_a_ledge(rain, *rates, upstream=False):
    """Only the rain on a ledge can reach a confined pocket. With two wells, the ledge is the one gap in a wall between them."""
    model = pocket(confined=True, upstream=upstream)
    ledge, wall = (where(model, 1, rows, 12, otherwise=0) > 0 for rows in (8, POCKET[0]))
    model = model.assign(
        active=model.active & (ledge | ~wall | (len(rates) == 1)),
        convertible=model.convertible | ledge,
        bottom=xr.where(ledge & (model.layer == 1), 5.0, model.bottom),
        recharge=xr.where(ledge, rain / WIDTH**2, model.recharge),
    )
    return wells(model, *((10, column, 1, -rate) for column, rate in zip((10, 14), rates)))


def with_a_crag(model):
    """It stands on rock, and 1 a day of rain runs down its sides to the island."""
    column = where(model, 1, 10, 20, otherwise=0) > 0
    crag = column & (model.layer == 1)
    return model.assign(
        top=xr.where(column, 40.0, model.top),
        bottom=xr.where(crag, 30.0, model.bottom),
        convertible=crag,
        active=model.active & (crag | ~column),
        recharge=model.recharge + column / WIDTH**2,
    )


def weakly_held(model):
    """A general head at 0, with a conductance of 0.01, is the island's only boundary."""
    elsewhere = where(model, 1, 20, 20, 0).isnull()
    return model.assign(
        general_head=model.general_head.where(elsewhere, 0.0),
        general_head_conductance=model.general_head_conductance.where(elsewhere, 0.01),
    )


def hollow(rain=0.0):
    """A dry ridge parts the east from the sea."""
    model = plain(convertible=True, initial_head=-2.0)
    floor = where(model, 6.0, columns=slice(10, 13), otherwise=-20.0)
    recharge = where(model, rain, *ISLAND, otherwise=0) + where(model, 1e-4, columns=slice(8), otherwise=0)
    return model.assign(bottom=floor + 2.0 * (2 - model.layer), recharge=recharge)


def in_steps(model, rains, length):
    model = model.assign_coords(time=length * np.arange(1.0, len(rains) + 1))
    rain = xr.DataArray(rains, dims="time") * where(model, 1.0)
    return model.assign(recharge=rain, specific_storage=1e-6, specific_yield=0.01)


def ditched(**variables):
    model = plain(**variables)
    return model.assign(general_head=where(model, 0.0, layers=0))


def beside_a_river():
    model = ditched()
    stage = where(model, 0.0, columns=0, layers=0)
    return model.assign(river_stage=stage, river_bottom=stage - 2, river_conductance=50.0)


STIFF = dict(general_head_conductance=1e10)
WIDE_AND_THIN = dict(width=5000.0, top=-5.0, bottom=("layer", [-7.0, -9.0]), k=200.0, general_head_conductance=1e6)

WITHOUT_AN_ANSWER = {
    "a pumped island of wide, thin cells": wells(island(**WIDE_AND_THIN), (5, 18, 2, -0.1)),
    "a pumped island with an idle drain": wells(island(drain=8.0, **STIFF), (5, 18, 2, -3e-4)),
    "an island whose well is under the tolerance": wells(island(), (5, 18, 2, -1e-9)),
    "an island that a trace of rain fills": island(rain=1e-16, convertible=True),
    "a well that takes more than a brook can give": wells(with_a_brook(island(**WIDE_AND_THIN)), (5, 18, 2, -1.1)),
    "the same by a millionth": wells(with_a_brook(island()), (5, 18, 2, -1.000001)),
    "wells that nearly balance": wells(island(drain=8.0, **STIFF), (5, 18, 2, -1.00001), (9, 15, 2, 1.0)),
    "a little more rain than can evaporate": evaporating(island(rain=1.00001e-7, **STIFF), 1e-7, *ISLAND),
}

# Each with a cell, by row, column and layer, and its level by docs/free-levels.md.
STEADY = {
    "an island at rest": (island(drain=8.0, initial_head=3.0), (5, 18, 0), 3),
    "an island that a small well empties": (
        wells(island(convertible=True, **STIFF), (5, 18, 2, -1e-3)),
        (5, 18, 1),
        -50,
    ),
    "an island that a drizzle fills": (island(rain=1e-10, drain=8.0, **STIFF), (3, 20, 0), 8),
    "an island whose rain evaporates": (evaporating(island(rain=1e-3), 1e-3, *ISLAND), (0, 13, 0), 0),
    "the same from too low": (evaporating(island(rain=1e-3, initial_head=-9.0), 1e-3, *ISLAND), (0, 13, 0), -4),
    "an island whose rain evaporates in a marsh": (
        evaporating(island(rain=1e-5, convertible=True), 4e-5, slice(6), ISLAND[1]),
        (0, 13, 0),
        0,
    ),
    "an island that a brook just feeds": (wells(with_a_brook(island()), (5, 18, 2, -0.9)), (20, 20, 0), 4.1),
    "a well that takes all a brook can give": (wells(with_a_brook(island()), (5, 18, 2, -1.0)), (5, 18, 1), 0),
    "the same under a water table": (
        wells(with_a_brook(island(convertible=True, initial_head=-3.0)), (5, 18, 2, -1.0)),
        (5, 18, 1),
        -3,
    ),
    "the same from too high": (wells(with_a_brook(island(initial_head=7.0)), (5, 18, 2, -1.0)), (20, 20, 0), 4),
    "a pond": (hollow(), (5, 18, 1), -2),
    "a pond whose rain evaporates": (evaporating(hollow(1e-3), 1e-3, *ISLAND), (0, 13, 0), -2),
    "a pond between wells": (wells(hollow(), (5, 18, 2, -1.0), (9, 15, 2, 1.0)), (5, 18, 1), -2),
    "a pocket": (pocket(), (10, 12, 0), -5),
    "a confined pocket": (pocket(confined=True), (10, 12, 0), -5),
    "a confined pocket over confined rock": (pocket(True, True), (10, 12, 0), -5),
    "a pocket that spills": (pocket(start=5.0), (10, 12, 0), None),
}

TRANSIENT = {
    "a water table sinks back to its ditches": in_steps(ditched(convertible=True), [1e-4] * 2 + [0] * 14, 30),
    "a dry first day": in_steps(plain(convertible=True), [0, 1e-4, 1e-4], 1),
    "confined heads sink back to a river": in_steps(beside_a_river(), [1e-4] + [0] * 12, 365),
    "linear heads sink back": in_steps(ditched(), [1e-4] + [0] * 45, 1e6),
}

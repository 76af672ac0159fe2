"""No datum, unit, guess or cut changes an aquifer's verdict or its heads."""

import os
import zlib

import numpy as np
import pytest

import freewheel
from freewheel import NotCertified, layered
from small_aquifers import SIDE, STEADY, TRANSIENT, WITHOUT_AN_ANSWER, Frame

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")
each_seed = pytest.mark.parametrize("seed", range(*map(int, os.environ.get("INVARIANCE_SEEDS", "0:3").split(":"))))

LIMIT = float(os.environ.get("INVARIANCE_LIMIT_S", 120))
DATUMS = 0.0, 1500.0, -400.0
METRES = 1.0, 1 / 0.3048, 100.0, 1e-3
DAYS = 1.0, 86400.0, 1 / 365.25


def draw(name, seed):
    """A frame, and the options of a job in it. Any three seeds in a row have every datum."""
    random = np.random.default_rng([seed, zlib.crc32(name.encode())])
    frame = Frame(DATUMS[seed % 3], random.choice(METRES), random.choice(DAYS))
    guesses = [None, -8.0, 7.0, random.uniform(-9, 9, SIDE * SIDE * 2)]
    guess, blocks = guesses[(seed + len(name)) % 4], int(random.choice([1, 2, 4, 9]))
    print(frame, blocks, "blocks, from", np.ravel(guess)[:2])
    return frame, dict(blocks=blocks, x0=None if guess is None else frame.height(np.full(SIDE * SIDE * 2, guess)))


def heads(model, folder, frame=Frame(), **options):
    frame.of(model).to_zarr(folder / "m.zarr", mode="w", consolidated=False)
    x = freewheel.solve(folder / "m.zarr", time_limit_s=LIMIT, progress=False, **options).x.reshape(SIDE, SIDE, 2)
    active = (model.get("active", True) & (model.y * model.x * model.layer > 0)).transpose("y", "x", "layer")
    return np.where(active, frame.metres(x), 0)


@each_seed
@pytest.mark.parametrize("name", WITHOUT_AN_ANSWER)
def test_what_cannot_balance_is_never_certified_and_the_job_says_why(tmp_path, name, seed):
    frame, options = draw(name, seed)
    with pytest.raises(NotCertified, match="has no solution: the part of the aquifer that begins at"):
        heads(WITHOUT_AN_ANSWER[name], tmp_path, frame, **options)


@each_seed
@pytest.mark.parametrize("name", STEADY)
def test_islands_ponds_and_pockets_have_one_level(tmp_path, name, seed):
    (model, cell, level), (frame, options) = STEADY[name], draw(name, seed)
    plainest = heads(model, tmp_path)
    if level is None:
        level = plainest[8:14, 9, 0].min()
    assert plainest[cell] == pytest.approx(level, abs=1e-3)
    assert abs(heads(model, tmp_path, frame, **options) - plainest).max() < 2e-3


@each_seed
@pytest.mark.parametrize("name", TRANSIENT)
def test_water_starts_at_rest_and_comes_to_rest_at_any_datum(name, seed):
    def history(frame):
        return frame.metres(layered.solve(frame.of(TRANSIENT[name]), time_limit_s=LIMIT, progress=False)["head"].values)

    assert abs(history(draw(name, seed)[0]) - history(Frame(30.0))).max() < 1e-6

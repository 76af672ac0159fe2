"""The runs for the errands of steppers.py."""

import functools
import time
from collections.abc import Callable
from random import Random

from . import steppers
from .disasters import SMALL
from .modellers import Modellers
from .scenarios import Run, scenario


def _begin(run: Run, *errands: Callable[..., object]) -> None:
    run.users.settle(run.dice)
    run.users.busy(run.seed, [functools.partial(it, run.users) for it in errands])


@scenario(delay_ms=5, **SMALL)
def marching(run: Run) -> None:
    """Long simulations, most of whose steps are never stored, sum their statistics while workers fail."""
    _begin(run, *[steppers.statistics] * 3)
    run.faults.storm(run.seed, run.seconds or 60, [[run.faults.on_worker], [run.faults.on_worker]])


@scenario(delay_ms=5, **SMALL)
def periods(run: Run) -> None:
    """The same with stress periods and monthly statistics, while disks are lost too."""

    def faulty_periods(users: Modellers, dice: Random) -> None:
        steppers.faulty_periods(users, dice)
        time.sleep(5)

    faults = run.faults
    _begin(run, *[steppers.periods] * 3, faulty_periods)
    faults.storm(run.seed, run.seconds or 60, [[faults.on_worker], [faults.on_worker, faults.lose_data]])


@scenario(delay_ms=5, **SMALL)
def coupling(run: Run) -> None:
    """Coupled models take their steps while workers fail and lose their disks."""
    faults = run.faults
    _begin(run, *[steppers.coupling] * 3)
    faults.storm(run.seed, run.seconds or 60, [[faults.on_worker], [faults.on_worker, faults.lose_data]])

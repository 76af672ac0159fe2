"""Solves one random aquifer as a user would, and judges how the job ended."""

import enum
import re
import tempfile
from typing import NamedTuple

import numpy as np

import freewheel
from random_aquifers import draw

LOOSEST_RTOL, HIGHEST_HEAD = 1e-3, 1e4
"""A job that blames float64 for more than the first, with a head beyond the second, may just have run away."""


class Ending(enum.Enum):
    CERTIFIED = "certified"
    AT_THE_FLOOR = "certified at float64's floor"
    NO_SOLUTION = "no solution"
    MISSED = "missed"
    TIMED_OUT = "timed out"
    FALSE = "false"


class Outcome(NamedTuple):
    formulation: str
    ending: Ending
    message: str | None = None


def trial(seed, blocks=None, time_limit_s=120):
    """Half of the jobs have no guess."""
    random = np.random.default_rng(seed)
    problem = draw(random)
    guess, blocks = problem.start if random.random() < 0.5 else None, blocks and min(blocks, problem.start.size)
    with tempfile.TemporaryDirectory() as folder:
        options = dict(x0=guess, blocks=blocks, time_limit_s=time_limit_s, progress=False)
        return Outcome(str(problem.aquifer.formulation), *_solve(problem, problem.save(folder), options))


def _solve(problem, folder, options, **tolerance):
    try:
        result = freewheel.solve(folder, **tolerance, **options)
    except freewheel.NotCertified as failure:
        message = failure.job.message
        advice = re.search(r"(relative|absolute) tolerance of (\S+) or more", message)
        if "time limit" in message:
            return Ending.TIMED_OUT, message
        if problem.is_overdrawn():
            return Ending.NO_SOLUTION, message
        if advice and not tolerance and float(advice[2]) < 1:
            return _solve(problem, folder, options, **{f"{advice[1][0]}tol": float(advice[2])})
        return Ending.MISSED, message

    certificate, (imbalance, flows) = result.certificate, map(np.linalg.norm, problem.balance(result.x))
    # The certificate also counts the rows of fixed heads, whose last bits may have been trimmed.
    fixed, excess = problem.stresses.fixed_heads, imbalance - certificate.absolute_residual
    excess = abs(excess) if (np.isnan(fixed) | (result.x == fixed)).all() else excess
    is_honest = excess <= certificate.rounding_bound + 1e-13 * imbalance
    if not (is_honest and imbalance <= max(certificate.rtol * flows, certificate.atol)):
        return Ending.FALSE, f"the imbalance is {imbalance:.3e} of {flows:.3e}, under {certificate}"
    if imbalance > LOOSEST_RTOL * flows and abs(result.x).max() > HIGHEST_HEAD:
        return Ending.MISSED, f"the imbalance is {imbalance:.3e} of {flows:.3e}, with heads beyond {HIGHEST_HEAD}"
    is_usual = not tolerance and certificate.atol <= 1e-8 * flows
    return Ending.CERTIFIED if is_usual else Ending.AT_THE_FLOOR, None

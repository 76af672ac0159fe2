"""Random small nonlinear problems, most of them badly scaled, with each certificate judged in extended precision.

The tests run a few. For thousands: `PYTHONPATH=bench:python .venv/bin/python tests/random_nonlinear.py 0 3000`.
"""

import collections
import sys
import tempfile

import numpy as np

import freewheel
from freewheel.groundwater import Aquifer, Barriers, Plan, Storage, Stresses
from random_aquifers import DOWN, Problem

WIDE = np.longdouble
assert np.finfo(WIDE).eps < 1e-18, "these checks need a long double that is longer than a double"


def decision_process(random):
    states, actions = random.integers(1, 40), random.integers(1, 5)
    reaches = random.random((states, actions, states)) < random.uniform(0, 4) / states
    transitions = reaches * random.lognormal(0, random.choice([1, 20]), reaches.shape)
    transitions /= np.maximum(transitions.sum(axis=2, keepdims=True), 1e-300)
    units = 10.0 ** (random.choice([0, 1]) * random.uniform(-150, 150))
    rewards = units * random.normal(random.choice([0, 1e6]), 1, (states, actions))
    rewards *= 10.0 ** (random.choice([0, 6]) * random.uniform(-1, 1, rewards.shape))
    rewards[:, 1:][random.random((states, actions - 1)) < 0.2] = -np.inf
    process = freewheel.DecisionProcess(transitions, rewards, 1 - 10.0 ** -random.uniform(0, 5))

    def worths(x):
        return rewards + WIDE(process.discount) * (transitions @ x)

    def solution():
        """Policy iteration. Its steps are solved in float64, so that the last few also refine it."""
        x = np.zeros(states, WIDE)
        for _ in range(60):
            chosen = transitions[np.arange(states), worths(x).argmax(axis=1)]
            x += np.linalg.solve(np.eye(states) - process.discount * chosen, (worths(x).max(axis=1) - x).astype(float))
        return x

    return process, None, lambda x: worths(x).max(axis=1) - x, lambda x: worths(0 * x).max(axis=1), solution()


def setting(random):
    """Has every term of the groundwater kind, and wells that may pump their cells dry."""
    rows, columns, layers = random.integers(1, 9), random.integers(1, 9), random.integers(1, 4)
    plan, count = Plan.of_rectangles(*(random.uniform(10, 200, n) for n in (rows, columns))), rows * columns * layers
    units, spread = 10.0 ** (random.choice([0, 1]) * random.uniform(-100, 100)), random.choice([0.5, 2, 5])
    thickness, area = random.uniform(5, 30, count), plan.area.repeat(layers)
    bottom = 20 - thickness.reshape(-1, layers).cumsum(axis=1).ravel()
    k, convertible = units * random.lognormal(0, spread, count), random.random(count) < random.choice([0, 0.5, 1])
    storage = Storage(random.uniform(0, 1e-3, count), convertible, random.uniform(0, 0.3, count))
    faces = plan.faces(thickness, np.zeros(thickness.size, bool))
    formulation = "perched" if random.random() < 0.3 else "standard"
    cells = np.ones(count, bool), bottom + thickness, bottom, area, (k, k, k / 10), convertible
    ground = Aquifer(*cells, faces, str, storage, formulation)

    def some(most):
        cells = random.integers(0, count, random.integers(1, most + 1))
        return cells, random.uniform(16, 24, cells.size), units * random.lognormal(3, spread, cells.size)

    stresses, (river_cells, stages, beds) = Stresses(np.full(count, np.nan)), some(count)
    stresses.add("drains", *some(count))
    stresses.add("rivers", river_cells, stages, beds, stages - random.uniform(0, 2, stages.size))
    stresses.add("general_heads", *some(2))
    stresses.add("wells", np.arange(count), k * random.normal(0.2, 1, count))
    stresses.fixed_heads[(random.random(count) < 0.05) & (np.arange(count) > 0)] = 20.0
    walled = (random.random(faces.first.size) < 0.1) & (faces.axis != DOWN)
    stresses.barriers.append(Barriers(faces.first[walled], faces.second[walled], np.full(walled.sum(), units)))
    if random.random() < 0.3:
        return Problem(ground, stresses, random.uniform(17, 22, count), random.lognormal(3, 2) / units)
    return Problem(ground, stresses, np.full(count, 20.0))


def aquifer(random):
    problem = setting(random)
    return problem, None, lambda x: problem.balance(x)[0], lambda x: problem.balance(x)[1], None


def trial(make, seed):
    """Raises if anything that was claimed is false. Returns the tolerance, and how the job ended."""
    random = np.random.default_rng(seed)
    problem, b, residual_of, scale_of, solution = make(random)
    rtol, norm = 10.0 ** -random.uniform(2, 16), str(random.choice(["two", "max"]))
    aim = {"rtol": rtol, "norm": norm}
    if solution is not None and solution.any() and random.random() < 0.5:
        aim = {"max_error": rtol * float(abs(solution).max())}
    try:
        with tempfile.TemporaryDirectory() as folder:
            system = problem.save(folder) if isinstance(problem, Problem) else problem
            result = freewheel.solve(system, b, **aim, blocks=random.integers(1, 6), workers=2, time_limit_s=60)
    except freewheel.NotCertified as failure:
        return rtol, failure.job.message

    certificate, x = result.certificate, result.x.astype(WIDE)
    residual, scale = residual_of(x), scale_of(x)
    slack = certificate.rounding_bound + 1e-13 * certificate.absolute_residual
    assert abs(np.linalg.norm(residual) - certificate.absolute_residual) <= slack, (seed, certificate)
    if "rtol" in aim:
        order = 2 if norm == "two" else np.inf
        assert np.linalg.norm(residual, order) <= rtol * np.linalg.norm(scale, order), (seed, certificate)
    else:
        assert certificate.error_bound <= aim["max_error"], (seed, certificate)
    if certificate.error_bound is not None and solution is not None:
        assert abs(x - solution).max() <= certificate.error_bound, (seed, certificate)
    return rtol, None


if __name__ == "__main__":
    endings = collections.Counter()
    for seed in range(int(sys.argv[1]), int(sys.argv[2])):
        for make in decision_process, aquifer:
            rtol, failure = trial(make, seed)
            endings[make.__name__, "certified" if failure is None else "not certified"] += 1
            if failure:
                print(f"{make.__name__} {seed} at {rtol:.0e}: {failure}", flush=True)
    print(dict(endings))

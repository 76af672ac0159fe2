"""Random small fixed points, graphs and series, given as a user gives them and judged in rational arithmetic.

The solver stores `I − M`, and a step's `A + S/Δt`, in float64. Here a fixed point and a graph are judged as they were
posed, with none of that rounding, and a series by the equations that its edits make in float64.

The tests run a few. For thousands: `PYTHONPATH=bench:python .venv/bin/python tests/random_forms.py 0 1000`.
"""

import collections
import sys
from fractions import Fraction

import numpy as np
from scipy import sparse

import freewheel
from freewheel import series

exactly = np.vectorize(Fraction, otypes=[object])


def eliminate(a, b):
    rows = np.column_stack([a, b])
    for k in range(len(b)):
        pivot = k + np.flatnonzero(rows[k:, k])[0]  # A singular matrix has none, and can have had no bound.
        rows[[k, pivot]] = rows[[pivot, k]]
        rows[k] /= rows[k, k]
        for other in set(np.flatnonzero(rows[:, k])) - {k}:
            rows[other] -= rows[other, k] * rows[k]
    return rows[:, -1]


def judge(a, b, answer, aim):
    """Raises if anything that was claimed of `a x = b` is false."""
    residual, bound = b - a @ exactly(answer.x), answer.certificate.error_bound
    if "rtol" in aim:
        assert residual @ residual <= Fraction(aim["rtol"]) ** 2 * (b @ b), answer.certificate
    else:
        assert bound <= aim["max_error"], answer.certificate
    if bound is not None:
        assert abs(eliminate(a, residual)).max() <= Fraction(bound), answer.certificate


def draw_aim(random, size):
    """Half of them are near what float64 can reach, where the rounding of the problem itself would show."""
    part = 10.0 ** -random.uniform(random.choice([2, 12]), 15.5)
    return {"rtol": part} if random.random() < 0.4 else {"max_error": part * size}


def solve_and_judge(random, problem, a, b):
    aim = draw_aim(random, float(abs(eliminate(a, exactly(b))).max()))
    blocks = random.integers(1, min(len(b), 4) + 1)
    judge(a, exactly(b), freewheel.solve(problem, b, **aim, blocks=blocks, workers=2, time_limit_s=20), aim)
    return 1


def fixed_point(random):
    size = random.integers(1, 13)
    m = (random.random((size, size)) < random.uniform(0.1, 0.6)) * random.lognormal(0, 2, (size, size))
    m += np.diag(random.choice([1e-9, 1, 1e4]) * random.random(size))
    m *= (1 - 10.0 ** -random.uniform(0.1, random.choice([2, 10]))) / m.sum(axis=random.integers(2), keepdims=True)
    m *= np.where(random.random(m.shape) < random.choice([0, 0.4]), -1, 1)
    units = 10.0 ** (random.choice([0, 0, 6]) * random.uniform(-1, 1, size))
    m, c = units[:, None] * m / units, units * random.uniform(random.choice([-1, 0.5]), 1, size)
    return solve_and_judge(random, freewheel.FixedPoint(sparse.csr_matrix(m)), exactly(np.eye(size)) - exactly(m), c)


def graph(random):
    """With a hub, pages that have no links, and links that are repeated or lead back to their own page."""
    pages = random.integers(1, 13)
    links = random.integers(0, pages, (random.integers(1, 4 * pages + 1), 2))
    links[random.random(len(links)) < random.choice([0, 0.7]), 1] = 0
    loops = random.integers(0, pages, random.integers(3)).repeat(random.choice([1, 300]))
    links = np.concatenate([links, np.column_stack([loops, loops])])
    damping = 1 - 10.0 ** -random.uniform(0.1, random.choice([2, 10]))
    counts = np.zeros((pages, pages), int)
    np.add.at(counts, (links[:, 1], links[:, 0]), 1)
    shares = exactly(counts.astype(float)) / exactly(np.maximum(counts.sum(axis=0), 1.0))
    teleport = random.lognormal(0, random.choice([0, 8]), pages)
    a = exactly(np.eye(pages)) - Fraction(damping) * shares
    return solve_and_judge(random, freewheel.PageRank(links, damping), a, teleport)


def edited(given, b, edits):
    """Rounded just as the stored equations are, since it is those that a certificate is of."""
    a, b, added = given.copy(), b.copy(), np.zeros(len(b))
    for edit in edits:
        zone = np.arange(*edit["unknown"])
        a[zone, zone] += edit.get("add_diagonal", 0.0)
        added[zone] += edit.get("add_diagonal", 0.0)
        b[zone] = b[zone] * edit.get("scale", 1.0) + edit.get("add", 0.0)
        for row, column in ((row, column) for row in zone for column in zone if row != column):
            a[row, column] *= edit.get("scale_couplings", 1.0)
    for at, row in enumerate(given):
        before, after = np.delete(row, at), np.delete(a[at], at)
        is_balanced = abs(row.cumsum()[-1]) <= 2 * np.count_nonzero(row) * np.finfo(float).eps * abs(row[at])
        if is_balanced and (before != after).any():
            a[at, at] = added[at] - after.cumsum()[-1]
        else:
            a[at, at] = np.cumsum([a[at, at], *(before - after)])[-1]
        # That copies the solver's rule, so it is held to the manual's: only `add_diagonal` changes a row's sum.
        gained = exactly(a[at]).sum() - exactly(row).sum() - Fraction(added[at])
        assert abs(gained) <= 2 * len(row) * np.finfo(float).eps * (abs(row) + abs(a[at])).sum()
    return a, b


def small_series(random, cluster=None):
    """A later member's matrix may be far nearer to singular than the first's, whose witness is then no use."""
    size, units = random.integers(2, 13), 10.0 ** (random.choice([0, 1]) * random.uniform(-100, 100))
    couplings = np.tril(random.random((size, size)) < 0.2, -1) | np.eye(size, k=-1, dtype=bool)
    couplings = units * couplings * random.lognormal(0, random.choice([1, 4]), (size, size))
    couplings += couplings.T * random.choice([1, random.lognormal()])
    leak = couplings[0].sum() * 10.0 ** -random.uniform(0, 3)
    a = np.diag(couplings.sum(axis=1) + leak * (np.arange(size) == 0)) - couplings
    b = units * random.uniform(random.choice([-1, 0.5]), 1, size)

    def edit():
        first = int(random.integers(size))
        zone = {"unknown": (first, int(random.integers(first, size)) + 1)}
        changes = [
            zone | {"add": units * random.normal()},
            zone | {"scale": random.normal()},
            zone | {"add_diagonal": units * random.lognormal()},
            zone | {"scale_couplings": random.lognormal(0, 4)},
            {"unknown": (0, 1), "add_diagonal": -leak * (1 - 10.0 ** -random.uniform(0, 3))},
        ]
        return changes[random.integers(len(changes))]

    edits = [[edit() for _ in range(random.integers(3))] for _ in range(3)]
    head, part = float(abs(np.linalg.solve(a, b)).max()), 10.0 ** -random.uniform(1, 9)
    aim = {"rtol": part} if random.random() < 0.4 else {"max_error": part * head}
    model, options = sparse.csr_matrix(a), {"b": b}
    if cluster:
        model = cluster.load(f"series-{random.integers(2**60)}", model, b, blocks=min(size, 4))
        options = {"cluster": cluster, "fetch": True}
    if random.random() < 0.5:
        outcomes = series.scenarios(model, {str(at): some for at, some in enumerate(edits)}, **aim, **options)
        for some, outcome in zip(edits, outcomes.values(), strict=True):
            judge(*map(exactly, edited(a, b, some)), outcome, aim)
        return len(edits)

    # The state before the first step is not returned, so that step is only the second's start.
    capacity, durations = units * random.lognormal(), random.lognormal(0, 8, 3)
    outcomes = series.steps(model, capacity, durations.tolist(), edits, **aim, **options)
    for some, rate, before, outcome in zip(edits[1:], capacity / durations[1:], outcomes, outcomes[1:], strict=False):
        matrix, rhs = edited(a, b, some)
        judge(exactly(matrix + rate * np.eye(size)), exactly(rhs + rate * before.x), outcome, aim)
    return len(edits) - 1


FORMS = fixed_point, graph, small_series


def trial(make, seed, **options):
    """Returns how many certificates were judged, and why the rest were refused."""
    try:
        return make(np.random.default_rng(seed), **options), None
    except freewheel.NotCertified as failure:
        return 0, str(failure)


if __name__ == "__main__":
    counts = collections.Counter()
    for seed, make in ((seed, make) for seed in range(int(sys.argv[1]), int(sys.argv[2])) for make in FORMS):
        try:
            judged, refusal = trial(make, seed)
        except AssertionError as falsehood:
            judged, refusal = 0, f"FALSE: {falsehood}"
            counts[make.__name__, "FALSE"] += 1
        counts[make.__name__, "judged"] += judged
        counts[make.__name__, "refused"] += refusal is not None
        if refusal and "rounding in float64" not in refusal:
            print(f"{make.__name__} {seed}: {refusal}", flush=True)
    print(dict(counts))
    sys.exit(any(ending == "FALSE" for _, ending in counts))

"""Each form of problem through each door gives the answer that NumPy finds, or is refused for a reason that it names."""

import numpy as np
import pytest
from scipy import sparse

import freewheel
import support
from freewheel import series

SIZE, DISCOUNT, DAMPING, RTOL = 24, 0.8, 0.7, 1e-11
RANDOM = np.random.default_rng(0)
M = sparse.diags([0.1, 0.3, 0.4], [-1, 0, 1], (SIZE, SIZE), format="csr")
LINKS = np.array([[page, (page * step + 1) % SIZE] for page in range(SIZE) for step in (5, 7)])
TRANSITIONS, REWARDS = RANDOM.dirichlet(np.ones(SIZE), (SIZE, 2)), RANDOM.random((SIZE, 2))
A = sparse.eye(SIZE, format="csr") * 2 - M.T.tocsr()
B = 1 + RANDOM.random((SIZE, 2))


def ranks(b):
    shares = sparse.coo_matrix((np.full(len(LINKS), 0.5), (LINKS[:, 1], LINKS[:, 0]))).toarray()
    return np.linalg.solve(np.eye(SIZE) - DAMPING * shares, b)


def values(b):
    x = np.zeros(SIZE)
    for _ in range(300):
        x = b + (REWARDS + DISCOUNT * TRANSITIONS @ x).max(axis=1)
    return x


def matrix_file(folder, matrix):
    sparse.save_npz(folder / "M.npz", matrix)
    return folder / "M.npz"


def links_file(folder):
    np.save(folder / "links.npy", LINKS)
    return folder / "links.npy"


def decision_folder(folder):
    (folder := folder / "process").mkdir()
    sparse.save_npz(folder / "transitions.npz", sparse.csr_matrix(TRANSITIONS.reshape(-1, SIZE)))
    np.save(folder / "rewards.npy", REWARDS)
    np.save(folder / "discount.npy", DISCOUNT)
    return folder


# For each: what Python is given, the command's arguments, and the answer to one right-hand side.
FORMS = {
    "matrix": (A, lambda at: [matrix_file(at, A)], lambda b: np.linalg.solve(A.toarray(), b)),
    "fixed point": (
        freewheel.FixedPoint(M),
        lambda at: [matrix_file(at, M), "--fixed-point"],
        lambda b: np.linalg.solve(np.eye(SIZE) - M.toarray(), b),
    ),
    "PageRank": (
        freewheel.PageRank(LINKS, DAMPING),
        lambda at: [links_file(at), "--pagerank", "--damping", DAMPING],
        ranks,
    ),
    "decisions": (freewheel.DecisionProcess(TRANSITIONS, REWARDS, DISCOUNT), lambda at: [decision_folder(at)], values),
}


def by_command(form, b, cluster, folder):
    np.save(folder / "b.npy", b)
    options = "--rhs", folder / "b.npy", "--rtol", RTOL, "--out", folder / "x.npy", "--json"
    done = support.freewheel("solve", *FORMS[form][1](folder), *options)
    if done.status == support.BAD_INPUT:
        raise freewheel.BadInput(done.json(support.BAD_INPUT)["error"]["message"])
    done.json()
    return np.load(folder / "x.npy")


def by_stored_model(form, b, cluster, folder):
    model = cluster.load(folder.name.replace("_", "-"), FORMS[form][0], np.zeros(SIZE), blocks=2)
    return cluster.fetch(cluster.watch(cluster.submit(model, b, rtol=RTOL)))


DOORS = {
    "solve": lambda form, b, *_: freewheel.solve(FORMS[form][0], b, rtol=RTOL).x,
    "Solver": lambda form, b, *_: freewheel.Solver(FORMS[form][0]).solve(b, rtol=RTOL).x,
    "series": lambda form, b, *_: series.scenarios(FORMS[form][0], {"same": []}, b=b, rtol=RTOL)["same"].x,
    "command": by_command,
    "cluster": lambda form, b, cluster, _: cluster.solve(FORMS[form][0], b, rtol=RTOL).x,
    "stored": by_stored_model,
}


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("door", DOORS)
def test_one_right_hand_side(door, form, connected, tmp_path):
    if door == "Solver" and form != "matrix":
        with pytest.raises(freewheel.BadInput, match="must be a matrix"):
            DOORS[door](form, B[:, 0])
    else:
        assert DOORS[door](form, B[:, 0], connected, tmp_path) == pytest.approx(FORMS[form][2](B[:, 0]), rel=1e-8)


@pytest.mark.parametrize("form", FORMS)
def test_the_command_solves_for_each_of_several_right_hand_sides(form, tmp_path):
    expected = np.column_stack([FORMS[form][2](b) for b in B.T])
    assert by_command(form, B, None, tmp_path) == pytest.approx(expected, rel=1e-8)


MISSHAPEN = {"two": B, "folded": B[:, 0].reshape(-1, 2), "long": B.ravel(), "short": B[1:, 0], "complex": B[:, 0] + 1j}


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("door", DOORS)
def test_a_right_hand_side_is_never_reshaped_or_cut_to_fit(door, form, connected, tmp_path_factory):
    # The command takes columns, and reads a grid's array as one vector. Longer weights add pages that have no links.
    sound = {"two", "folded"} if door == "command" else set()
    sound |= {"long"} if form == "PageRank" and door != "stored" else set()
    for name in sorted(set(MISSHAPEN) - sound):
        with pytest.raises(freewheel.BadInput):
            DOORS[door](form, MISSHAPEN[name], connected, tmp_path_factory.mktemp(name))

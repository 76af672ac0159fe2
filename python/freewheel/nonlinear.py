"""Nonlinear problems. Either goes wherever a matrix `A` does: `freewheel.solve(problem)` or `cluster.load(name, problem)`."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike
from scipy import sparse

from .errors import BadInput


@dataclass(frozen=True, eq=False)
class DecisionProcess:
    """A discounted Markov decision process. Its solution is the greatest expected return from each state.

    A right-hand side `b`, if one is given, is a further reward for being in each state.
    """

    transitions: Any
    """Sparse, of shape `(states · actions, states)`, or dense of shape `(states, actions, states)`."""
    rewards: ArrayLike
    """Of shape `(states, actions)`, with `-inf` for an action that a state lacks."""
    discount: float

    def policy(self, values: ArrayLike) -> Any:
        """The best action in each state, given the states' values."""
        rewards = np.asarray(self.rewards)
        return (rewards + self.discount * (self._pairs() @ np.asarray(values)).reshape(rewards.shape)).argmax(axis=1)

    def save(self, folder: Path) -> None:
        """Writes the files that `freewheel solve FOLDER` reads."""
        sparse.save_npz(folder / "transitions.npz", self._pairs(), compressed=False)
        np.save(folder / "rewards.npy", np.ascontiguousarray(self.rewards, dtype=np.float64))
        np.save(folder / "discount.npy", np.float64(self.discount))

    def _pairs(self) -> Any:
        if sparse.issparse(self.transitions):
            return sparse.csr_matrix(self.transitions, dtype=np.float64)
        dense = np.asarray(self.transitions, dtype=np.float64)
        if dense.ndim not in (2, 3):
            raise BadInput(f"transitions has the shape {dense.shape}, but must be states by actions by states")
        return sparse.csr_matrix(dense.reshape(-1, dense.shape[-1]))


@dataclass(frozen=True, eq=False)
class Nonlinear:
    """A system `f(x) = b` of any kind that the solver knows. docs/nonlinear.md says what each kind's terms are."""

    kind: str
    A: Any
    starts: ArrayLike
    """Row `i` has the terms `numbers[starts[i]:starts[i + 1]]`. With none, it is `A`'s own linear row."""
    numbers: ArrayLike

    def save(self, folder: Path) -> None:
        """Writes all but `b.npy` of the files that `freewheel solve FOLDER` reads."""
        sparse.save_npz(folder / "A.npz", sparse.csr_matrix(self.A, dtype=np.float64), compressed=False)
        np.savez(folder / "terms.npz", kind=self.kind, starts=self.starts, numbers=np.ravel(self.numbers))

"""Nonlinear problems. Either goes wherever a matrix `A` does: `freewheel.solve(problem)` or `cluster.load(name, problem)`."""

import warnings
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike
from scipy import sparse

from . import arrays, drafts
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
        pairs, rewards = self._pairs(), np.ascontiguousarray(arrays.real("rewards", self.rewards))
        fills: dict[str, drafts.Fill] = {
            "rewards.npy": lambda file: np.save(file, rewards),
            "discount.npy": lambda file: np.save(file, arrays.real("discount", self.discount)),
            "transitions.npz": lambda file: sparse.save_npz(file, pairs, compressed=False),
        }
        drafts.write_together(folder, fills)

    def _pairs(self) -> Any:
        if sparse.issparse(self.transitions):
            given = self.transitions
        else:
            given = arrays.real("transitions", self.transitions)
        meant = (*np.shape(self.rewards), *np.shape(self.rewards)[:1])
        # One matrix for each action has as many numbers, so the command could not tell once they were reshaped.
        is_turned = given.ndim == 3 and given.shape != meant and np.prod(given.shape) == np.prod(meant)
        if is_turned or given.ndim not in (2, 3):
            raise BadInput(
                f"transitions has the shape {given.shape}, but must be states by actions by states, which is {meant}; "
                "of one matrix for each action, take `np.stack(matrices, axis=1)`"
            )
        if given.shape == meant and meant[0] == meant[1] > 1:
            warnings.warn(
                "with as many actions as states, the shape of transitions does not show their order. They are taken as "
                "states by actions by states; of one matrix for each action, take `np.stack(matrices, axis=1)`. "
                "To say that the order is right, give `transitions.reshape(-1, states)`",
                RuntimeWarning,
                stacklevel=2,
            )
        return sparse.csr_matrix(arrays.matrix(given.reshape(-1, given.shape[-1]), "transitions"))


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
        matrix, numbers = sparse.csr_matrix(arrays.matrix(self.A)), arrays.real("numbers", self.numbers).ravel()
        fills: dict[str, drafts.Fill] = {
            "terms.npz": lambda file: np.savez(file, kind=self.kind, starts=self.starts, numbers=numbers),
            "A.npz": lambda file: sparse.save_npz(file, matrix, compressed=False),
        }
        drafts.write_together(folder, fills)

"""Where water runs over a grid of heights: downhill, and out of each hollow by its lowest pass."""

import numpy as np
from scipy import sparse
from scipy.sparse import csgraph

from .fields import Array


class Drainage:
    """The minimum spanning tree from the outlets, in which a link weighs as much as its higher end.

    That is nearly the tree of a priority flood, and needs no loop over cells. Nor do the sums along it: they are passed
    down by 1, 2, 4 and more cells at a time.
    """

    def __init__(self, heights: Array, is_outlet: Array):
        self._shape, root = heights.shape, heights.size
        cells, level = np.arange(root, dtype="i4").reshape(heights.shape), heights.ravel() - np.float64(heights.min())
        pairs = [(cells[:, :-1], cells[:, 1:]), (cells[:-1], cells[1:])]
        pairs += [(cells[:-1, :-1], cells[1:, 1:]), (cells[:-1, 1:], cells[1:, :-1])]
        one, other = (np.concatenate(ends, axis=None) for ends in zip(*pairs))
        is_needed = ~(is_outlet.ravel()[one] & is_outlet.ravel()[other])
        one, other, outlets = one[is_needed], other[is_needed], cells[is_outlet]
        # The lower end breaks ties, so that a cell drains to its lowest neighbour.
        weights = 2 + np.maximum(level[one], level[other]) + 1e-6 * np.minimum(level[one], level[other])
        ends = np.append(one, np.full_like(outlets, root)), np.append(other, outlets)
        links = sparse.csr_array((np.append(weights, np.ones(len(outlets))), ends), shape=(root + 1, root + 1))
        tree = csgraph.minimum_spanning_tree(links, overwrite=True)
        parents = csgraph.breadth_first_order(tree, root, directed=False)[1][:root]

        self.next = np.where(parents == root, -1, parents)
        """The flat index of the cell that each drains to, or -1 for an outlet."""
        self._leaps, reached = [], self.next.astype(int)
        while len(sources := np.flatnonzero(reached >= 0)):
            self._leaps.append((sources, targets := reached[sources]))
            reached[sources] = reached[targets]

    def sum_upstream(self, values: Array) -> Array:
        total = values.astype("f8").ravel()
        for sources, targets in self._leaps:
            total += np.bincount(targets, total[sources], total.size)
        return total.reshape(self._shape).astype("f4")

    def least_upstream(self, values: Array) -> Array:
        least = values.flatten()
        for sources, targets in self._leaps:
            np.minimum.at(least, targets, least[sources])
        return least.reshape(self._shape)

    def at_first(self, is_stream: Array, values: Array) -> Array:
        """For each cell, the value at the first stream or outlet that its water meets."""
        reached = np.where(is_stream.ravel() | (self.next < 0), np.arange(values.size), self.next)
        while ((further := reached[reached]) != reached).any():
            reached = further
        return values.ravel()[reached].reshape(self._shape)

"""Sharing NumPy's work among all the cores that we may use."""

import multiprocessing
import os


def on_all_cores(work, pieces, processes=None):
    """`work` of each piece. The processes are forked, so it may be a closure, and its arrays are shared and not copied.

    Within such work, all the cores are taken, so it uses one.
    """
    processes = min(processes or len(os.sched_getaffinity(0)), len(pieces))
    if processes <= 1 or multiprocessing.current_process().daemon:
        return list(map(work, pieces))
    with multiprocessing.get_context("fork").Pool(processes, _adopt, [work]) as pool:
        results = pool.map(_do, pieces, chunksize=1)
        pool.close(), pool.join()
    return results


def _adopt(work):
    global _work
    _work = work


def _do(piece):
    return _work(piece)

"""The vectors that came back, and what they really leave of the equations."""

import numpy as np

from .. import systems


def fetched(history):
    """Each successful fetch, with its job's id and the values."""
    for call in history.calls_of("fetch"):
        if call.succeeded:
            yield call, call.about["job"], np.load(history.folder / call.about["file"])


def distinct_residuals(history, of_results):
    """The call, job and recomputed residual of each whole vector; the residual is None if the length is wrong."""
    seen = set()
    for call, job, x in fetched(history):
        identity = job, call.about["snapshot"], hash(x.tobytes())
        if not call.about["rows"] and (call.about["snapshot"] is None) == of_results and identity not in seen:
            seen.add(identity)
            request = history.request(job)
            model = history.models[request["model"]]
            whole = x.shape == (model["unknowns"],)
            yield call, job, systems.residual(history.folder, model, request, x) if whole else None


def agree(residual, relative):
    """Whether a reported relative residual is the recomputed one, but for rounding."""
    if residual is None or relative is None:
        return False
    return abs(relative * residual.rhs_norm - residual.norm) <= residual.slack + 1e-10 * residual.norm

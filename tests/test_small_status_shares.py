"""However little compute a job grants its reports, a stall is noticed."""

import numpy as np
from scipy import sparse

from support import NOT_CERTIFIED, freewheel, save_system


def test_a_job_that_stalls_ends_with_no_share_for_status(tmp_path):
    line = sparse.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (30, 30))
    nearly_singular = sparse.kronsum(line, line) - (4 - 4 * np.cos(np.pi / 31) - 1e-7) * sparse.eye(900)
    system = save_system(tmp_path, nearly_singular.tocsr(), np.ones(900))
    options = "--blocks", 4, "--threads", 1, "--status-share", 0, "--time-limit", 200, "--json"
    assert "time limit" not in freewheel("solve", system, *options).json(NOT_CERTIFIED)["message"]

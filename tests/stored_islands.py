"""Aquifers with islands and a hollow, as an earlier build stored them.

With that build's programs in $FREEWHEEL_PROGRAMS:

    PYTHONPATH=bench:python .venv/bin/python tests/stored_islands.py tests/data/format-4-islands.zip
"""

import sys

from stored_cluster import record
from test_islands import with_drains, with_islands
from test_levels import bowl
from test_zarr import write

MODELS = {
    "confined": with_islands(False),
    "water-table": with_islands(True),
    "drained": with_drains(True, 60.0),
    "hollow": bowl(),
}


def fill(cluster, scratch):
    for name, model in MODELS.items():
        store = write(model, scratch / f"{name}.zarr", encoding={"k": {}})
        cluster.run("load", store, "--name", name, "--blocks", 2).json()


if __name__ == "__main__":
    record(sys.argv[1], fill)

"""A user's command may be older than the cluster."""

import numpy as np

from local_cluster import LocalCluster
from support import aquifer, save_system

SINCE_FORMAT_7 = {"legend", "is_adjoint", "cut", "is_fitted", "specimens"}


def test_one_from_before_format_7_loads_no_aquifer(tmp_path):
    def begin(model, without):
        layout = cluster.ask("GET", f"/v1/models/{model['id']}/layout")
        layout = {name: value for name, value in layout.items() if name not in without}
        load = {"name": f"another {model['name']}", "layout": layout, "gallery": None, "derivation": None}
        return cluster.persist("POST", "/v1/loads", load)

    (tmp_path / "pond").mkdir()
    cells = [[1, 50, 0, 100, 5, 5, 5, 1, np.nan if at else 5, 5] for at in range(7)]
    np.savez(tmp_path / "pond/aquifer.npz", cells=cells, faces=[[at, at + 1, 0, 10, 5, 5, 0] for at in range(6)])
    with LocalCluster(tmp_path, "--sites=1", "--workers=2") as cluster:
        pond = cluster.run("load", tmp_path / "pond").json()
        matrix = cluster.run("load", save_system(tmp_path / "matrix", *aquifer(12))).json()
        status, answer = begin(pond, SINCE_FORMAT_7)
        assert status == 400 and b"too old" in answer
        assert begin(pond, {"is_fitted", "specimens"})[0] == begin(matrix, SINCE_FORMAT_7)[0] == 200

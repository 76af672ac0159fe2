"""What a coupling is opened with: keywords, or a TOML file for a framework that gives nothing else."""

import os
import tomllib
from pathlib import Path
from typing import Any, Literal, TypedDict

from ..cluster import Cluster, connect
from ..errors import BadInput
from ..layered import Ends, State
from ..records import Job


# For the job's options that are off by default, see `JobRequest` in crates/wire/src/json/request.rs.
class Settings(TypedDict, total=False):
    """The tolerances, the time limit and the method are those of `freewheel.solve`, for each solve."""

    cluster: Cluster | None
    """Solve there. The model must then be a Zarr store that the workers find by its path."""
    name: str | None
    """Leave the model on the cluster by this name, with its last accepted step. A later coupling then need not load it."""
    after: State | Job | int | None
    """Go on after this certified step of the model with that `name`, from a coupling or a simulation. It is not deleted."""
    x: Ends
    """Exchange only the cells whose centres lie between these ends. The whole model is solved."""
    y: Ends
    closure: float
    """`solve` is true once no head has moved further than this since its last call. The default is 1e-4."""
    rtol: float | None
    atol: float
    max_error: float | None
    time_limit_s: float | None
    method: str | None
    priority: Literal["low", "normal", "high"] | None


def checked(settings: dict[str, Any]) -> dict[str, Any]:
    if unknown := set(settings) - set(Settings.__annotations__):
        raise BadInput(f"there is no setting {unknown.pop()!r}; choose from {', '.join(Settings.__annotations__)}")
    closure = settings.get("closure", 1.0)
    if not (isinstance(closure, int | float) and closure >= 0):
        raise BadInput(f"closure is {closure!r}, but must be a length of 0 or more")
    if not isinstance(settings.get("cluster"), Cluster | None):
        raise BadInput("cluster must be what `freewheel.connect` returns")
    return settings


def job_before(settings: dict[str, Any]) -> Job | None:
    after, cluster = settings.get("after"), settings.get("cluster")
    if after is None:
        return None
    if not (cluster and settings.get("name") and isinstance(after, State | Job | int)):
        raise BadInput("`after` is a state, a job or its number, and needs a `cluster` and the `name` of its model")
    job: Job = cluster.status(after.job if isinstance(after, State) else after)
    job.certified()
    return job


def read(file: str | os.PathLike[str]) -> tuple[str, dict[str, Any]]:
    """The model and the settings. Paths are from the file's folder."""
    try:
        settings = tomllib.loads(Path(file).read_text())
    except (OSError, ValueError) as error:
        raise BadInput(f"cannot read {file}: {error}") from None
    model, cluster = settings.pop("model", None), settings.pop("cluster", None)
    if not isinstance(model, str):
        raise BadInput(f'{file} must name its model, as in model = "valley.zarr"')
    if cluster is not None:
        if not isinstance(cluster, dict) or set(cluster) - {"url", "credentials", "patience_s"}:
            raise BadInput(f"in {file}, [cluster] may have only url, credentials and patience_s")
        if "credentials" in cluster:
            cluster["credentials"] = Path(file).parent / cluster["credentials"]
        settings["cluster"] = connect(**cluster)
    return (model if "://" in model else os.fspath(Path(file).parent / model)), checked(settings)

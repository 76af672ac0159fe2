"""What the user's own MODFLOW 6 does for us: runs a simulation with Freewheel as its linear solver, or reads a model."""

import contextlib
import functools
import os
import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .. import command
from ..cluster import Cluster
from ..errors import BadInput, NotCertified
from ..extras import needing
from ..records import Vector, read


@dataclass(frozen=True)
class Solves:
    """The linear solves of one of MODFLOW's solutions: the system that one IMS file governs."""

    name: str
    unknowns: int
    closure: dict[str, Any]
    """`inner_rclose`, its `norm`, whether it `is_relative`, and `inner_dvclose`."""
    solves: int
    certified: int
    """Those whose residual is proved to meet `inner_rclose`."""
    at_rounding: int
    """Those whose `inner_rclose` is finer than float64 can prove, and whose residual is proved to be at that floor."""
    by_modflow: int
    """Those that Freewheel could not finish, and gave to MODFLOW's own solver. They are certified only if they pass too."""
    uncertified_steps: int
    largest_residual: float
    """A proved bound on the residual of every solve that is certified or at the floor."""
    iterations: int
    solve_s: float
    flooded: int = 0
    """Those with no solution, in which islands that could only gain water were raised. They are not certified."""


@dataclass(frozen=True)
class Run:
    """A run whose files are in `folder`, as MODFLOW wrote them."""

    folder: Path
    time_steps: int
    solutions: list[Solves]
    library: Path = field(repr=False)

    def __post_init__(self) -> None:
        # The next run overwrites the files. Whatever keeps the heads from being read is raised when they are asked for.
        with contextlib.suppress(Exception):
            _ = self._listing_at_the_end, self._heads

    @property
    def simulation(self) -> Any:
        """FloPy's simulation, each of whose models has its `.output`. It is refused once the folder has had another run."""
        if self._listing() != self._listing_at_the_end:
            raise BadInput(
                f"a later run has overwritten this one's files in {self.folder}; give each run its own folder"
            )
        return self._simulation

    @property
    def heads(self) -> Vector:
        """The last that the first flow model saved, with MODFLOW's 1e30 in inactive cells and -1e30 in dry ones."""
        return self._heads.copy()

    def _listing(self) -> int | None:
        listing = self.folder / "mfsim.lst"
        return listing.stat().st_mtime_ns if listing.exists() else None

    @functools.cached_property
    def _listing_at_the_end(self) -> int | None:
        return self._listing()

    @functools.cached_property
    def _simulation(self) -> Any:
        with needing("modflow"):
            import flopy
        return flopy.mf6.MFSimulation.load(sim_ws=self.folder, verbosity_level=0, load_only=["oc"])

    @functools.cached_property
    def _heads(self) -> Vector:
        models = (self.simulation.get_model(name) for name in self.simulation.model_names)
        model = next((model for model in models if model.model_type.startswith("gwf")), None)
        if not (file := model and getattr(model.output, "head", lambda: None)()):
            raise BadInput("no flow model saved its heads; ask for them in the OC package")
        with file:
            heads: Vector = file.get_data()
        return heads


# `cluster` is off by default: see `Modflow::on_cluster` in crates/cli/src/commands/modflow/mod.rs.
def run(simulation: Any, *, library: str | os.PathLike[str] | None = None, cluster: Cluster | None = None) -> Run:
    """Runs any simulation as `mf6` would, and leaves the same files in its folder.

    Each linear solve is certified to the `INNER_RCLOSE` of its IMS file. The outer iteration and its closure are MODFLOW's.

    Args:
        simulation: A folder with `mfsim.nam`. Or FloPy's simulation, which as in FloPy must have been written.
        library: MODFLOW's `libmf6.so`. The default is `$FREEWHEEL_LIBMF6`, or where FloPy's `get-modflow` puts it.
        cluster: Where to do the linear solves. The default is one core of this machine.

    Raises:
        BadInput: MODFLOW refused the input, for the reasons given, or its library was not found.
        NotCertified: Some time step did not converge, or its last linear solve is not certified.
    """
    folder = _folder(simulation)
    with _in_modflows_words():
        report = (cluster._run if cluster else command.run)(
            "modflow", folder, library=library, on_cluster=bool(cluster)
        )
    solutions = [read(Solves, solves) for solves in report["solutions"]]
    if report["unconverged_steps"]:
        failed = f"{report['unconverged_steps']} of the {report['time_steps']} time steps that it took"
        raise NotCertified(f"MODFLOW did not converge in {failed}; see {folder / 'mfsim.lst'}")
    if not report["certified"]:
        raise NotCertified(
            f"MODFLOW converged, but the last linear solve of some time step is not certified: {solutions}"
        )
    return Run(folder, report["time_steps"], solutions, Path(report["library"]))


# `own_equations` is off by default: see `Import::own_equations` in crates/cli/src/commands/modflow/import.rs.
def to_zarr(
    simulation: Any,
    store: str | os.PathLike[str],
    *,
    library: str | os.PathLike[str] | None = None,
    own_equations: bool = False,
) -> None:
    """Has MODFLOW read a model, and writes it as a new store for `freewheel.layered` to solve, here or on a cluster.

    That certifies the nonlinear equations. Under the standard formulation MODFLOW first solves a model that has a water table,
    and the store is made to give its heads. With `own_equations` it does not, and cells that dry stay in the model.
    `simulation` and `library` are as for `run`. A steady model on DISV or DISU becomes a folder for `freewheel.solve`.

    Raises:
        BadInput: The model is wrong, or has something that a layered model cannot say. The message names it.
    """
    with _in_modflows_words():
        command.run("import", _folder(simulation), os.fspath(store), library=library, own_equations=own_equations)


@contextlib.contextmanager
def _in_modflows_words() -> Iterator[None]:
    """Leaves out the banner that MODFLOW prints before its complaints."""
    try:
        yield
    except BadInput as error:
        raise BadInput(re.sub(r"(?s).*?ERROR REPORT:\s*", "MODFLOW refused the input: ", str(error), count=1)) from None


def _folder(simulation: Any) -> Path:
    path = Path(simulation if isinstance(simulation, str | os.PathLike) else simulation.sim_path).absolute()
    return path.parent if path.name == "mfsim.nam" else path

"""The parts of `bench/disasters`. A scenario is a function that strikes a `Stage`, and is listed here by its name."""

import random
import traceback
from collections.abc import Callable
from pathlib import Path

from lab import Cluster, Fleet, Lab, Link
from promises.record import Record, read

from . import guests, hung_disks, lost_copies, lost_etcd, lost_site, series, users
from .judge import Verdict, judge
from .stage import Stage

SCENARIOS: dict[str, Callable[[Stage], None]] = {
    "destroyed-rack": lost_copies.with_a_rack,
    "destroyed-site": lost_copies.with_a_site,
    "etcd-without-backup": lost_etcd.without_a_backup,
    "etcd-with-old-backup": lost_etcd.with_an_old_backup,
    "etcd-rolled-back": lost_etcd.rolled_back,
    "etcd-and-a-site": lost_etcd.with_a_site,
    "lost-site": lost_site.under_a_job,
    "hung-disks": hung_disks.at_most_of_a_site,
    "series": series.in_a_storm,
    "guests": guests.in_a_storm,
    "users": users.in_a_storm,
}

FLEET = Fleet(workers=9, link=Link(), slow_quarter=False)


def play(name: str, seed: int, folder: Path) -> Verdict:
    """Plays one scenario, and leaves its record and its logs in the folder."""
    record = Record(folder)
    with Lab(FLEET, keep=folder / "logs") as lab:
        cluster = Cluster(lab, ["--relocate-after", str(lost_site.RELOCATE_AFTER)], fallible_disks=True)
        stage = Stage(cluster, record, random.Random(f"{name} {seed}"))
        try:
            SCENARIOS[name](stage)
        except Exception:
            record.note("breach", what=f"the scenario could not go on:\n{traceback.format_exc()}")
    return judge(read(folder))

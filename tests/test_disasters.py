"""A slice of `bench/disasters`, and that its judge can find fault."""

from types import SimpleNamespace

import pytest

from disaster import judge, play
from disaster.guests import has_left_for_a_restore


@pytest.mark.parametrize("scenario", ["etcd-with-old-backup", "hung-disks", "lost-site"])
def test_no_promise_is_broken(scenario, tmp_path):
    assert not play(scenario, 0, tmp_path).breaches


def job(number, key, snapshot):
    return {"kind": "job", "id": number, "key": key, "state": "converged", "snapshot": snapshot}


SOUND = [
    job(1, "kept", 2),
    {"kind": "fetched", "id": 1, "digest": "a", "residual": 1e-9},
    {"kind": "step", "number": 0, "id": 1},
    job(3, "gone", 4),
    {"kind": "deleting", "id": 3},
    {"kind": "deleted", "id": 3},
    {"kind": "files", "names": ["2-0-a", "4-0-b"]},
    {"kind": "files", "names": ["2-0-a"]},
]


@pytest.mark.parametrize(
    "line, listed, breach",
    [
        (job(1, "kept", 2), [1], None),
        (job(1, "kept", 2), [1, 3], "has come back"),
        (job(5, "lost", 6), [1], "is gone"),
        (job(1, "kept", 7), [1], "had converged"),
        (job(3, "another", 4), [1], "has meant"),
        ({"kind": "fetched", "id": 1, "digest": "b", "residual": 1e-9}, [1], "has changed"),
        ({"kind": "fetched", "id": 1, "digest": "a", "residual": float("nan")}, [1], "has a residual"),
        ({"kind": "compared", "what": "a gradient", "error": float("nan")}, [1], "is out by"),
        ({"kind": "step", "number": 0, "id": 3}, [1], "solved again"),
        ({"kind": "tried", "what": "a revoked token", "status": 200, "fair": [401]}, [1], "got 200"),
        ({"kind": "files", "names": []}, [1], "on no disk"),
        ({"kind": "timed", "what": "restored", "took": 301, "limit": 300}, [1], "only after"),
    ],
)
def test_the_judge_finds_each_kind_of_breach(line, listed, breach):
    lines = [*SOUND, line, {"kind": "audit", "jobs": listed, "models": []}, {"kind": "verified", "id": 1}]
    found = judge([line | {"at": at} for at, line in enumerate(lines)]).breaches
    assert (found and all(breach in it for it in found)) if breach else not found


RESTORED = "error: etcd has been restored, or is being, since this worker started\n"


@pytest.mark.parametrize(
    "status, log, restores, is_excused",
    [
        (1, RESTORED, [9], True),
        (1, RESTORED, [], False),
        (1, RESTORED, [2], False),
        (-6, RESTORED, [9], False),
        (1, RESTORED + "error: something else\n", [9], False),
    ],
)
def test_a_guest_may_end_by_itself_only_for_a_restore(tmp_path, status, log, restores, is_excused):
    (tmp_path / "log").write_text(log)
    process = SimpleNamespace(returncode=status, poll=lambda: status)
    guest = SimpleNamespace(process=process, log=tmp_path / "log", started_at=5)
    assert has_left_for_a_restore(guest, restores) == is_excused

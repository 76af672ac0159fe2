"""The steps of bench/fleet, with loopback addresses for machines, on a province whose arrays are computed as they are read."""

import contextlib
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from lab.build import ROOT
from province import Province
from province_store import write
from support import freewheel

SIDE, SEED = 90, 6
MACHINES = [f"127.7.{site}.{machine}" for site in (1, 2, 3) for machine in (1, 2)]
SITES = "/".join(",".join(MACHINES[at : at + 2]) for at in (0, 2, 4))


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    folder = tmp_path_factory.mktemp("fleet")
    freewheel("authority", folder / "credentials", "--host", ",".join(MACHINES))

    def step(*arguments, me=MACHINES[0], given=None):
        command = [sys.executable, ROOT / "bench/fleet", *arguments, "--sites", SITES, "--me", me]
        command += ["--credentials", folder / "credentials", "--data", folder / me, "--logs", folder / me / "logs"]
        command += ["--side", SIDE, "--seed", SEED, "--no-throttle", "--settle", 0]
        return subprocess.run(
            list(map(str, command)), input=given, stdout=subprocess.PIPE, text=True, check=True
        ).stdout

    try:
        for machine in MACHINES:
            step("start", me=machine)
        step("init")
        yield step
    finally:
        for file in folder.rglob("*.pid"):
            # If it has died, its id may be another's by now.
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if bytes(folder) in Path("/proc", pid := file.read_text(), "cmdline").read_bytes():
                    os.kill(int(pid), signal.SIGKILL)


@pytest.mark.parametrize("physics", ["linear", "table"])
def test_a_province_by_formula_balances_by_the_check_that_has_its_own(fleet, tmp_path, physics):
    def night(number):
        store = tmp_path / f"{number}.zarr"
        write(Province(SIDE, SEED, number, physics), store, only_stresses=number > 0, as_formula=True)
        assert not (store / "recharge/c").exists()
        freewheel("seal", store)
        return ["--physics", physics, "--night", number, "--store", store]

    def total(job, flags):
        parts = [fleet("check", job, *flags, "--square", 40, me=machine) for machine in MACHINES]
        return json.loads(fleet("total", given="".join(parts)))["relative_residual"]

    first, second = night(0), night(1)
    fleet("load", *first, "--blocks", 6)
    job = json.loads(fleet("solve", *first))["id"]
    later = json.loads(fleet("solve", *second, "--from-job", job))["id"]
    assert total(job, first) <= 1e-8 and total(later, second) <= 1e-8
    with pytest.raises(subprocess.CalledProcessError):
        total(job, second)


def test_real_ground_that_repeats_is_written_alike_everywhere_and_balances(fleet, tmp_path):
    def night(number, copy=""):
        model = ["--model", "europe", "--cells", 1.2e5, "--tile", 24, "--period", 2, "--square", 150]
        return [*model, "--night", number, "--store", tmp_path / f"{number}{copy}.zarr"]

    def total(job, flags):
        parts = [fleet("check", job, *flags, me=machine) for machine in MACHINES]
        return json.loads(fleet("total", given="".join(parts)))["relative_residual"]

    seals = [json.loads(fleet("write", *flags))["seal"] for flags in (night(0), night(1), night(1, "-elsewhere"))]
    assert seals[1] == seals[2]
    assert any(file.stat().st_nlink > 1 for file in (tmp_path / "0.zarr/top/c").glob("*/*"))
    fleet("load", *night(0), "--blocks", 6)
    job = json.loads(fleet("solve", *night(1)))["id"]
    assert total(job, night(1)) <= 1e-8
    with pytest.raises(subprocess.CalledProcessError):
        total(job, night(0))

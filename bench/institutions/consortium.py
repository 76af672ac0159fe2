"""Freewheel at three institutions, from one cluster file, with the commands that their operators would use."""

import json
import subprocess
import time
from dataclasses import dataclass
from typing import Any

import numpy as np

from basin import Basin
from lab import SITES, Lab, Machine, wait_until
from lab.build import program, tool
from lab.firewalls import PUBLIC

GATEWAY_PORT = 7443


@dataclass
class Outcome:
    status: int
    seconds: float
    lines: list[Any]
    errors: str


class Consortium:
    names = "north", "east", "south"

    def __init__(self, lab: Lab, gateways: int) -> None:
        self.lab = lab
        self.workers: list[Machine] = lab.workers
        self.etcd: list[Machine] = [lab.add_machine(f"etcd{site}", site) for site in range(SITES)]
        self.desks: list[Machine] = [lab.add_machine(f"desk{site}", site) for site in range(SITES)]
        self.gateways: list[Machine] = []
        self.public: dict[Machine, tuple[str, int]] = {}
        for site in list(range(SITES)) * gateways:
            gateway = self.add_gateway(site, PUBLIC[site])
            lab.firewalls.open_port(site, self.public[gateway][1], f"{gateway.address}:{GATEWAY_PORT}")
        self.file, self.credentials = lab.folder / "cluster.toml", lab.folder / "credentials"
        self.write_file()
        self.must("authority")

    def add_gateway(self, site: int, public: str | None = None) -> Machine:
        gateway: Machine = self.lab.add_machine(f"gateway{len(self.gateways)}", site)
        self.public[gateway] = public or gateway.address, GATEWAY_PORT + sum(it.site == site for it in self.gateways)
        self.gateways.append(gateway)
        return gateway

    def write_file(self) -> None:
        lines = ['credentials = "credentials"', 'data = "data"']
        for site, name in enumerate(self.names):
            lines += [f"[sites.{name}]", f'etcd = "{self.etcd[site].address}"']
            lines += [f'machines.{it.name} = "{it.address}"' for it in self.workers if it.site == site]
            for it, (host, port) in self.public.items():
                place = f'public = "{host}:{port}", listen = "{it.address}:{GATEWAY_PORT}"'
                lines += [f"gateways.{it.name} = {{ {place} }}"] if it.site == site else []
        # A process that is just starting must not find it half written.
        (draft := self.file.with_suffix(".new")).write_text("\n".join(lines) + "\n")
        draft.replace(self.file)

    def command(self, site: int, *arguments: object) -> list[object]:
        """`freewheel ARGUMENTS` as any machine of a site would run it, for `Machine.start` or `spawn`."""
        variables = f"FREEWHEEL_CLUSTER={self.file}", f"FREEWHEEL_SITE={self.names[site]}"
        return ["env", *variables, program("freewheel"), *arguments]

    def start(self, *worker_options: object) -> None:
        tool("etcd")
        services = (self.gateways, ["gateway"]), (self.etcd, ["etcd"]), (self.workers, ["worker", *worker_options])
        for machines, arguments in services:
            for machine in machines:
                machine.start(self.command(machine.site, *arguments))
        self.must("init")
        self.wait_for_workers()

    def wait_for_workers(self) -> None:
        def all_listed() -> bool:
            for machine in (it for it in (*self.gateways, *self.etcd, *self.workers) if it.crashed):
                raise RuntimeError(f"{machine} has ended:\n{machine.log.read_text()[-2000:]}")
            listed = self.run("workers", "--patience", 3).lines[-1].get("workers", [])
            return {it.name for it in self.workers if it.alive} <= {it["machine"] for it in listed if it["alive"]}

        wait_until(all_listed, "the workers to join", 120, pause=0.3)

    def run(self, *arguments: object, site: int = 0, limit: float = 300) -> Outcome:
        """A user's command, at the desk of a site."""
        began, pipes = time.monotonic(), {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        with self.desks[site].spawn(self.command(site, *arguments, "--json"), text=True, **pipes) as process:
            try:
                out, errors = process.communicate(timeout=limit)
            finally:
                process.kill()
        return Outcome(process.returncode, time.monotonic() - began, list(map(json.loads, out.splitlines())), errors)

    def must(self, *arguments: object, site: int = 0) -> Any:
        """The last line of a command that has to succeed."""
        outcome = self.run(*arguments, site=site)
        if outcome.status != 0:
            raise RuntimeError(f"{arguments} ended with {outcome.status}: {outcome.lines[-1:]} {outcome.errors}")
        return outcome.lines[-1]

    def is_right(self, job: int, basin: Basin, site: int = 0) -> bool:
        """Whether a result's heads balance, by code that shares nothing with the solver."""
        heads = self.lab.folder / f"heads-{job}.npy"
        self.must("fetch", job, "--out", heads, site=site)
        residual = basin.relative_residual(np.load(heads))
        heads.unlink()
        return bool(residual <= 1e-8)

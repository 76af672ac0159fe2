"""etcd as an operator would run it: a member at each site, with mutual TLS."""

import base64
import json

from .build import program, tool
from .https import exchange
from .waiting import wait_until

CLIENT_PORT = 2379


def client_url(member):
    return f"https://{member.address}:{CLIENT_PORT}"


class Etcd:
    def __init__(self, members, credentials):
        self.members, self._credentials = members, credentials

    def start(self):
        for member in self.members:
            member.start(self.command(member))

    def urls(self, site):
        """The nearest member first."""
        return ",".join(client_url(member) for member in sorted(self.members, key=lambda member: member.site != site))

    def leader(self):
        """The member that says it leads, if one does."""
        for member in self._running():
            status = self._ask(member, "maintenance/status")
            if status and status.get("leader") == status["header"]["member_id"]:
                return member

    def serves(self, member):
        """Whether a member has caught up, and can make a linearizable read."""
        return self._ask(member, "kv/range", key="AA==") is not None

    def replace(self, member):
        """Wipes a member and adds it anew. It must not come back under its old identity: it has forgotten its votes."""
        member.wipe()
        command = self.command(member)  # Only once: to write the file again would empty it under the member's eyes.
        member.start([*command, "--replace"])
        member.command = command

    def write_elsewhere(self):
        """Writes a key that is none of the cluster's, as another user of etcd might. Returns the revision, if any."""
        answer = self._ask(self.members[0], "kv/put", key="AA==")
        return answer and int(answer["header"]["revision"])

    def usage(self):
        """How much the first member holds, and whether it has compacted its history yet."""
        member = self.members[0]
        first, last = (base64.b64encode(f"freewheel/catalog/manifest{end}".encode()).decode() for end in "/0")
        # etcd refuses the reads that are under way when its leadership moves, as it does to follow the coordinator.
        count = {"key": first, "range_end": last, "count_only": True}
        manifests = wait_until(lambda: self._ask(member, "kv/range", **count), "etcd to count its manifests")
        status = wait_until(lambda: self._ask(member, "maintenance/status"), "etcd's status")

        def oldest_revision():
            """Any other refusal, such as for a change of leader, says nothing of the history."""
            code, answer = self._exchange(member, "kv/range", key="AA==", revision=2)
            return "kept" if code == 200 else b"has been compacted" in answer and "compacted"

        return {
            "etcd_mb": round(int(status["dbSize"]) / 1e6, 1),
            "manifests_in_etcd": int(manifests.get("count", 0)),
            "revision": int(status["header"]["revision"]),
            "has_compacted": wait_until(oldest_revision, "etcd to tell of its history") == "compacted",
        }

    def _running(self):
        return [member for member in self.members if member.alive and not member.paused]

    def _ask(self, member, path, **body):
        status, answer = self._exchange(member, path, **body)
        return json.loads(answer) if status == 200 else None

    def _exchange(self, member, path, **body):
        try:
            url = f"{client_url(member)}/v3/{path}"
            return exchange(member, "POST", url, self._credentials, body, identity="etcd", timeout=3)
        except OSError:
            return None, b""

    def command(self, member):
        """Also writes the cluster file that it reads. Workers are told their places by hand, so it lists none."""
        if not tool("etcd"):
            raise FileNotFoundError("etcd is missing: install Debian's etcd-server, or run `make tools`")
        lines = [f'credentials = "{self._credentials.resolve()}"', f'data = "{member.data.resolve()}"']
        for other in self.members:
            lines += [f"[sites.site{other.site}]", f'etcd = "{other.address}"']
            lines += [f'machines = {{ "{other.name}" = "{other.address}" }}']
        (file := member.data.with_suffix(".toml")).parent.mkdir(parents=True, exist_ok=True)
        file.write_text("\n".join(lines))
        return [program("freewheel"), "etcd", "--cluster", file, "--site", f"site{member.site}"]

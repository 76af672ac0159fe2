"""etcd as an operator would run it: a member at each site, with mutual TLS."""

import json

from .build import tool
from .https import exchange
from .waiting import wait_until

CLIENT_PORT, PEER_PORT = 2379, 2380
SETTINGS = (
    "--heartbeat-interval 100 --election-timeout 1000 --pre-vote"
    " --auto-compaction-mode revision --auto-compaction-retention 10000"
    " --max-txn-ops 4096 --max-request-bytes 10485760 --logger zap --log-level warn"
).split()


def client_url(member):
    return f"https://{member.address}:{CLIENT_PORT}"


def peer_url(member):
    return f"https://{member.address}:{PEER_PORT}"


class Etcd:
    def __init__(self, members, credentials):
        self.members, self._credentials = members, credentials

    def start(self):
        for member in self.members:
            member.start(self.command(member, "new"))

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

        def listed():
            answer = self._ask_any("cluster/member/list")
            return answer and [entry for entry in answer["members"] if entry["peerURLs"] == [peer_url(member)]]

        # Judged by the list, because a request that got no answer may still have taken effect.
        def removed():
            for entry in listed() or []:
                self._ask_any("cluster/member/remove", ID=entry["ID"])
            return listed() == []

        def added():
            return self._ask_any("cluster/member/add", peerURLs=[peer_url(member)]) or listed()

        wait_until(removed, f"{member} to be removed")
        wait_until(added, f"{member} to be added")
        member.start(self.command(member, "existing"))

    def _running(self):
        return [member for member in self.members if member.alive and not member.paused]

    def _ask_any(self, path, **body):
        return next(filter(None, (self._ask(member, path, **body) for member in self._running())), None)

    def _ask(self, member, path, **body):
        try:
            url = f"{client_url(member)}/v3/{path}"
            status, answer = exchange(member, "POST", url, self._credentials, body, identity="etcd", timeout=3)
        except OSError:
            return None
        return json.loads(answer) if status == 200 else None

    def command(self, member, state):
        if not (etcd := tool("etcd")):
            raise FileNotFoundError("etcd is missing: install Debian's etcd-server, or run `make tools`")
        command = [etcd, "--name", member.name, "--data-dir", member.data, *SETTINGS]
        command += ["--listen-client-urls", client_url(member), "--advertise-client-urls", client_url(member)]
        command += ["--listen-peer-urls", peer_url(member), "--initial-advertise-peer-urls", peer_url(member)]
        command += ["--initial-cluster", ",".join(f"{other.name}={peer_url(other)}" for other in self.members)]
        command += ["--initial-cluster-state", state]
        for side in ("--", "--peer-"):
            command += [f"{side}client-cert-auth", f"{side}trusted-ca-file", self._credentials / "authority.pem"]
            command += [f"{side}cert-file", self._credentials / "etcd.pem"]
            command += [f"{side}key-file", self._credentials / "etcd.key"]
        return command

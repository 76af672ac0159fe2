"""A local cluster in an operator's hands: its workers started one by one with other options, and its etcd laid open."""

import base64
import contextlib
import json
import ssl
import subprocess
import urllib.request

from lab import wait_until
from lab.build import program
from local_cluster import LocalCluster

PREFIX = "freewheel/"


def encoded(value):
    return base64.b64encode(value.encode() if isinstance(value, str) else value).decode()


def contents(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@contextlib.contextmanager
def keeping_their_votes(*folders):
    """These data folders may be removed meanwhile. Each then has only the file with its vote.

    It is for a test of lost blocks, which must destroy more disks than the catalog could be read without.
    """
    records = {folder: (folder / "lineage.json").read_bytes() for folder in folders}
    yield
    for folder, record in records.items():
        folder.mkdir(exist_ok=True)
        (folder / "lineage.json").write_bytes(record)


class OperatedCluster(LocalCluster):
    def __enter__(self):
        super().__enter__()
        self.plan, self._children = json.loads((self.folder / "cluster.json").read_text()), []
        self.workers = [worker["machine"] for worker in self.plan["workers"]]
        return self

    def __exit__(self, *_):
        for child in self._children:
            child.kill()
            child.wait()
        super().__exit__()

    def up(self):
        return self.run("cluster", "up")

    def data(self, name):
        return self.folder / name / "data"

    def log(self, name):
        return (self.folder / name / "log").read_text(errors="replace")

    def start(self, name, **changes):
        """Starts a worker as `cluster up` would, but for the options that are changed."""
        worker = self.plan["workers"][self.workers.index(name)]
        options = {
            "site": f"site{worker['site']}",
            "machine": name,
            "data": self.data(name),
            "listen": worker["listen"],
            "api-listen": worker["api"],
            "etcd": ",".join(member["client"] for member in self.plan["members"]),
            "credentials": self.authority.parent,
        }
        arguments = [f"--{option}={value}" for option, value in (options | changes).items()]
        return self.spawn(name, [program("freewheel"), "worker", *arguments])

    def restart_all(self):
        """Through `spawn`. `cluster up` cannot do the waiting: it would replace a worker whose wrapper had yet to start it."""
        self.stop(*self.workers)
        for name in self.workers:
            self.start(name)
        wait_until(lambda: all("is ready at" in self.log(name) for name in self.workers), "the workers to start")
        self.up().json()

    def spawn(self, name, command):
        with open(self.folder / name / "log", "w") as log:
            self._children.append(child := subprocess.Popen(command, stdout=log, stderr=log))
        (self.folder / name / "pid").write_text(f"{child.pid}\n")
        return child

    def refusal(self, name, **changes):
        """The last words of a worker that must not start."""
        assert self.start(name, **changes).wait(30) != 0
        return self.log(name).splitlines()[-1]

    def etcd(self, path, **body):
        context = ssl.create_default_context(cafile=self.authority)
        context.check_hostname = False
        context.load_cert_chain(self.authority.with_name("etcd.pem"), self.authority.with_name("etcd.key"))
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        url = f"https://{self.plan['members'][0]['client']}/v3/{path}"
        with urllib.request.build_opener(*handlers).open(url, json.dumps(body).encode(), timeout=30) as response:
            return json.loads(response.read())

    def records(self):
        """All that the cluster has in etcd."""
        pairs = self.etcd("kv/range", key=encoded(PREFIX), range_end=encoded(PREFIX + "~")).get("kvs", [])
        decoded = ((base64.b64decode(pair["key"]).decode(), base64.b64decode(pair.get("value", ""))) for pair in pairs)
        return {key.removeprefix(PREFIX): value for key, value in decoded}

    def voters(self, count=None):
        """Their machines, once no change is under way and there are so many."""

        def settled():
            voters = json.loads(self.records()["catalog/voters"])
            is_settled = not voters["former"] and count in (None, len(voters["current"]))
            return is_settled and sorted(voter["machine"] for voter in voters["current"])

        return wait_until(settled, "the voters to be named")

    def put(self, key, value):
        self.etcd("kv/put", key=encoded(PREFIX + key), value=encoded(value))

    def revision(self):
        return int(self.etcd("kv/range", key="AA==")["header"]["revision"])

    def raise_revision(self, beyond):
        """As another user of etcd might."""
        while int(self.etcd("kv/put", key="AA==")["header"]["revision"]) <= beyond:
            pass

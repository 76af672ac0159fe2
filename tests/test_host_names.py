"""A worker whose machine nobody has named goes by its host's name, of which each container has its own."""

import pytest

from lab import wait_until
from lab.network import why_no_namespaces
from operated_cluster import OperatedCluster

pytestmark = pytest.mark.skipif(bool(why_no_namespaces()), reason="a host name of its own needs root")


class Containers(OperatedCluster):
    def spawn(self, name, command):
        unnamed = [word for word in command if word != f"--machine={name}"]
        script = f'hostname {self.host} && exec "$@"'
        return super().spawn(name, ["unshare", "--uts", "sh", "-c", script, "sh", *unnamed])

    def join(self, name, **changes):
        worker = self.start(name, **changes)
        wait_until(lambda: "is ready at" in self.log(name), "it to join")
        return worker


def test_containers_on_one_kernel_count_as_two_machines_only_if_they_are_said_to(tmp_path):
    with Containers(tmp_path, "--sites=1", "--workers=3") as cluster:
        cluster.stop(*cluster.workers)
        cluster.host = "one"
        cluster.join("worker0", data=tmp_path / "0"), cluster.join("worker1", data=tmp_path / "1")
        cluster.host = "other"
        assert "give --machine one" in cluster.refusal("worker2", data=tmp_path / "2")
        named = cluster.join("worker2", data=tmp_path / "2", machine="other")
        named.kill(), named.wait()
        cluster.join("worker2", data=tmp_path / "2")
        assert sorted(it["machine"] for it in cluster.ask("GET", "/v1/workers")) == ["one", "one", "other"]


@pytest.mark.parametrize("is_drained", [True, False])
def test_a_kernels_only_container_is_made_anew_under_another_host_name(tmp_path, is_drained):
    with Containers(tmp_path, "--sites=1", "--workers=3") as cluster:
        cluster.stop("worker2")
        cluster.host = "one"
        first = cluster.join("worker2", data=tmp_path / "first")
        if is_drained:
            cluster.run("drain", "one").json()
        else:
            first.kill()
        first.wait(60)
        cluster.host = "two"
        cluster.join("worker2", data=tmp_path / "second")
        assert sorted(it["machine"] for it in cluster.ask("GET", "/v1/workers")) == ["two", "worker0", "worker1"]

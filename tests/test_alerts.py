"""The rules of deploy/alerts.yml, judged by promtool on series that begin as a real cluster's metrics."""

import json
import re
import subprocess

import pytest

from lab import wait_until
from lab.build import ROOT, tool
from local_cluster import LocalCluster

RULES = ROOT / "deploy/alerts.yml"
NIGHT, HOURS = 'freewheel_last_certified_job{model="basin"}', 60


def scrape(cluster):
    samples = re.findall(r"^(freewheel_.*) (\S+)$", cluster.call("GET", "/metrics")[1].decode(), re.M)
    return {name.removesuffix("{}"): float(value) for name, value in samples}


def scrape_when(cluster, wanted):
    def is_so():
        scrapes.append(scrape(cluster))
        return wanted.items() <= scrapes[-1].items()

    scrapes = []
    wait_until(is_so, f"the metrics to show {wanted}", 120)
    return scrapes[-1]


@pytest.fixture(scope="module")
def scrapes(tmp_path_factory):
    """Of a cluster that is well, and of the same once a site has fallen silent."""
    with LocalCluster(tmp_path_factory.mktemp("home"), "--sites=2", "--workers=4") as cluster:
        cluster.run("load", "basin:side=20", "--blocks", 4).json()
        _, night = (cluster.run("submit", "basin", "--wait").json()["id"] for _ in range(2))
        batch = cluster.ask("POST", "/v1/batches", {"each": {"model": "basin"}, "members": [{"night": 1}] * 6})
        cluster.run("batches", batch["id"]).json()
        whole = {f'freewheel_site_blobs_short_of_copies{{site="site{site}"}}': 0 for site in (0, 1)}
        well = scrape_when(cluster, whole | {NIGHT: night, "freewheel_off_site_backlog_bytes": 0})
        cluster.stop("worker2", "worker3")
        return well, scrape_when(cluster, {'freewheel_site_reachable{site="site1"}': 0, "freewheel_etcd_readable": 1})


def assert_fires(tmp_path, well, later, firing, last_night=48, among=".*"):
    """The metrics turn to `later` after 40 hours. A night is certified every 24, up to the last."""
    minutes = range(0, 60 * HOURS + 1, 4)
    series = {name: [(well if at < 40 * 60 else later).get(name, "_") for at in minutes] for name in well | later}
    series[NIGHT] = [
        it if it == "_" else min(at // 60, last_night) // 24 for at, it in zip(minutes, series[NIGHT], strict=True)
    ]
    check = {
        "expr": f'count by (alertname, site, model) (ALERTS{{alertstate="firing", alertname=~"{among}"}})',
        "eval_time": f"{HOURS}h",
        "exp_samples": [{"labels": f"{{alertname={labels}}}", "value": 1} for labels in firing],
    }
    inputs = [{"series": name, "values": " ".join(map(str, values))} for name, values in series.items()]
    test = {"interval": "4m", "input_series": inputs, "promql_expr_test": [check]}
    (file := tmp_path / "test.yml").write_text(
        json.dumps({"rule_files": [str(RULES)], "evaluation_interval": "4m", "tests": [test]})
    )
    assert tool("prometheus"), "Prometheus is missing, and cannot be installed"
    verdict = subprocess.run(["promtool", "test", "rules", file], capture_output=True, text=True)
    assert verdict.returncode == 0, verdict.stdout + verdict.stderr


def test_nothing_fires_while_all_is_well(scrapes, tmp_path):
    assert 0 < scrapes[0]["freewheel_etcd_used_bytes"] < scrapes[0]["freewheel_etcd_quota_bytes"] == 2 << 30
    assert_fires(tmp_path, scrapes[0], scrapes[0], [])


def test_a_missed_night(scrapes, tmp_path):
    assert_fires(tmp_path, scrapes[0], scrapes[0], ['"FreewheelNightMissed", model="basin"'], last_night=24)


def test_a_silent_site(scrapes, tmp_path):
    assert_fires(tmp_path, *scrapes, ['"FreewheelSiteSilent", site="site1"'], among=".*Silent")


def test_a_silent_cluster(scrapes, tmp_path):
    assert_fires(tmp_path, scrapes[0], {}, ['"FreewheelClusterSilent"'])


@pytest.mark.parametrize(
    ("name", "value", "alert"),
    [
        ('site_blobs_short_of_copies{site="site0"}', 3, '"FreewheelCopiesMissing", site="site0"'),
        ("off_site_backlog_bytes", 1000, '"FreewheelCopiesNotLeavingTheirSite"'),
        ("losses", 1, '"FreewheelDataOutOfReach"'),
        ("etcd_used_bytes", 700_000_000, '"FreewheelEtcdFilling"'),
    ],
)
def test_missing_copies_and_a_filling_etcd(scrapes, tmp_path, name, value, alert):
    assert f"freewheel_{name}" in scrapes[0]
    assert_fires(tmp_path, scrapes[0], scrapes[0] | {f"freewheel_{name}": value}, [alert])

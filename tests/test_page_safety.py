"""The live page says how safe the results are, never shows old news as live, and lets any job be found."""

import re

import pytest
from playwright.sync_api import expect

from browser import opened
from lab import wait_until
from local_cluster import LocalCluster
from support import freewheel


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path, "--sites", 3, "--workers", 6) as cluster:
        cluster.run("load", "basin:side=96", "--name", "basin", "--blocks", 12).json()
        yield cluster


@pytest.fixture
def page(cluster):
    with opened(cluster) as page:
        yield page


def visit(page, cluster, job=None):
    page.goto(f"{cluster.apis[0]}/#token={cluster.token}" + (f"&job={job}" if job else ""))


def what_status_says(cluster, job):
    said = freewheel("status", job, FREEWHEEL_HOME=str(cluster.home)).stdout
    return next(iter(re.findall(r"Its result [^.]*\.", said)), None)


def agree(page, cluster, job, words):
    def do_agree():
        said = what_status_says(cluster, job) or ""
        return words in said and page.locator("#survives").inner_text() == said

    wait_until(do_agree, f"both the page and status to say {words}", 180)


def test_it_says_what_status_says_of_a_safe_result_and_the_tolerance_that_was_certified(cluster, page):
    job = cluster.run("submit", "basin", "--wait", "--rtol", 1.4e-6).json()["id"]
    visit(page, cluster, job)
    expect(page.locator("#figures")).to_contain_text("tolerance1.4e-6")
    agree(page, cluster, job, "any rack or any site.")
    expect(page.locator("#safety")).to_contain_text(f"The result of job {job} would survive")
    expect(page.locator("#headline .badge")).to_have_class("badge converged")


def test_it_says_what_status_and_doctor_say_as_machines_are_lost(tmp_path, monkeypatch):
    monkeypatch.setenv("FREEWHEEL_OFF_SITE_MBIT", "0")
    with LocalCluster(tmp_path, "--sites", 3, "--workers", 9) as cluster, opened(cluster) as page:
        model = cluster.run("load", "basin:side=48", "--name", "basin", "--blocks", 12).json()["id"]
        job = cluster.run("submit", "basin", "--wait").json()["id"]
        visit(page, cluster, job)
        agree(page, cluster, job, "but not of a")

        cluster.stop("etcd2")
        expect(page.locator("#safety")).to_contain_text("The member of etcd at")

        site = cluster.ask("GET", f"/v1/models/{model}/layout")["sites"][-1]
        *pair, last = (it["machine"] for it in cluster.ask("GET", "/v1/workers") if it["site"] == site)
        cluster.stop(*pair)
        for machine in pair:
            expect(page.locator(".site", has_text=site)).to_contain_text(f"{machine}: silent")

        cluster.stop(last)
        agree(page, cluster, job, "cannot be read at present")
        expect(page.locator("#safety p").first).to_have_text(f"The result of job {job} cannot be read at present.")
        expect(page.locator("#safety")).to_contain_text(f"{site} is out of reach")
        expect(page.locator("#safety")).to_be_in_viewport()
        expect(page.locator("#headline .badge.bad")).to_have_text("certified, unreadable")
        expect(page.locator("#jobs .bad")).to_have_text("certified, unreadable")
        expect(page.locator(".site", has_text=site)).to_contain_text("0 of 3 workers alive")


def test_old_news_is_marked_wherever_one_has_scrolled_to(cluster, page):
    # The warning must not wait for a request to give up, so here none does.
    page.add_init_script("AbortSignal.timeout = () => undefined")
    visit(page, cluster, cluster.run("submit", "basin", "--wait").json()["id"])
    expect(page.locator("#heads canvas")).to_be_visible()
    expect(page.locator("#trouble")).to_be_hidden()
    page.locator("#links").scroll_into_view_if_needed()
    with cluster.paused("worker0"):
        expect(page.locator("#trouble")).to_have_text(re.compile(r"Out of date since \d+:\d\d:\d\d"))
        expect(page.locator("#trouble")).to_be_in_viewport()
        expect(page.locator("header")).not_to_be_in_viewport()
        expect(page.locator("main")).to_have_css("filter", "grayscale(1)")
    expect(page.locator("#trouble")).to_be_hidden()

    set_hidden = """hidden => {
        Object.defineProperty(document, "hidden", { value: hidden, configurable: true });
        document.dispatchEvent(new Event("visibilitychange"));
        return document.getElementById("trouble").textContent;
    }"""
    page.evaluate(set_hidden, True)
    expect(page.locator("#trouble")).to_be_visible()
    assert page.evaluate(set_hidden, False).startswith("Out of date")
    expect(page.locator("#trouble")).to_be_hidden()

    cluster.stop("worker0")
    expect(page.locator("#trouble")).to_contain_text("this worker does not answer")


def test_any_job_can_be_found_and_opens_in_view(cluster, page):
    cluster.run("load", "basin:side=8", "--name", "tiny").json()
    first = cluster.run("submit", "basin", "--wait", "--key", "<i>2027-01-04</i>&x").json()["id"]
    later = [cluster.ask("POST", "/v1/jobs", {"model": "tiny", "key": f"k{at}"})["id"] for at in range(55)]
    page.set_viewport_size({"width": 390, "height": 700})
    visit(page, cluster)
    rows, row = page.locator("#jobs a"), page.locator(f"#jobs a[href='#job={first}']")
    expect(rows).to_have_count(50)
    page.get_by_role("button", name="Older").click()
    expect(rows).to_have_count(6)
    expect(page.get_by_role("button", name="Older")).to_be_disabled()
    page.get_by_role("button", name="Newer").click()
    expect(rows.first).to_contain_text(str(later[-1]))

    for query in (first, "BASIN", "<i>2027-01", "<i>2027-01-04</i>&x"):
        page.get_by_label("Find a job").fill("no such thing")
        expect(page.locator("#jobs")).to_have_text("There is no such job.")
        page.get_by_label("Find a job").fill(str(query))
        expect(row).to_contain_text("<i>2027-01-04</i>&x")
    page.get_by_label("Find a job").fill("")
    rows.nth(1).click()
    expect(page.locator("#headline")).to_contain_text(f"Job {later[-2]}")
    expect(page.locator("#figures")).to_be_in_viewport()
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth"), "something sticks out of the page"


def test_running_jobs_show_their_limits_and_leave_the_focus_alone(cluster, page):
    endless = ["submit", "basin", "--method", "gauss-seidel", "--time-limit", 3600]
    first, second = (cluster.run(*endless, "--priority", it).json()["id"] for it in ("high", "normal"))
    visit(page, cluster, second)
    expect(page.locator("#figures")).to_contain_text("time limit60 min")
    expect(page.locator("#blocks")).to_contain_text(re.compile(f"This job is running, .* now job {first}"))

    row = page.locator(f"#jobs a[href='#job={first}']")
    row.focus()
    before = row.inner_text()
    expect(row).not_to_have_text(before, use_inner_text=True)
    expect(row).to_be_focused()
    third = cluster.run(*endless).json()["id"]
    expect(page.locator("#jobs a").first).to_contain_text(str(third))
    expect(row).to_be_focused()


def test_a_wrong_token_is_told_so_and_a_reader_what_was_not_checked(cluster, page):
    page.goto(cluster.apis[0])
    expect(page.locator("#door")).to_be_visible()
    expect(page.locator("#refused")).to_be_hidden()
    for wrong in ("wrong", f"“{cluster.token}”"):
        page.get_by_label("Token").fill(wrong)
        page.get_by_role("button", name="Enter").click()
        expect(page.locator("#refused")).to_be_visible()
        expect(page.locator("#trouble")).to_be_hidden()
    page.get_by_label("Token").fill(cluster.run("token", "add", "rita", "--role", "reader").json()["token"])
    page.get_by_role("button", name="Enter").click()
    expect(page.locator("#safety")).to_contain_text("not checked: that takes an operator's token")

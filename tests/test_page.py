"""The live page, in a real browser, on a real cluster."""

import pytest
from playwright.sync_api import expect

from browser import opened
from flow_models import national
from local_cluster import LocalCluster

COLOURS = """canvas => {
    const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
    return new Set(new Uint32Array(data.buffer)).size;
}"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        # A job that lost both holders of a block would otherwise get it from a spare, and not pause.
        patch.setenv("FREEWHEEL_OFF_SITE_MBIT", "0")
        patch.setenv("FREEWHEEL_NO_THIRD_COPIES", "true")
        with LocalCluster(tmp_path_factory.mktemp("home"), "--sites", 2, "--workers", 6) as cluster:
            cluster.run("load", "basin:side=96", "--name", "<b>basin</b>", "--blocks", 12).json()
            yield cluster


@pytest.fixture
def page(cluster):
    with opened(cluster) as page:
        yield page


def test_nothing_is_shown_without_the_token(cluster, page):
    page.goto(cluster.apis[1])
    expect(page.get_by_text("This cluster needs its token")).to_be_visible()
    expect(page.locator("main")).to_be_hidden()
    page.get_by_label("Token").fill(cluster.token)
    page.get_by_role("button", name="Enter").click()
    expect(page.locator("#summary")).to_contain_text("6 workers at 2 sites")


def test_a_certified_job_shows_its_certificate_and_its_heads(cluster, page):
    job = cluster.run("submit", "<b>basin</b>", "--wait").json()
    page.goto(cluster.run("page").json()["url"] + f"&job={job['id']}")
    expect(page.locator("#headline")).to_contain_text("certified<b>basin</b>")
    expect(page.locator("#certificate")).to_contain_text(job["vector_hash"][:16])
    assert page.locator("#heads canvas").evaluate(COLOURS) > 100
    assert cluster.token not in page.url


def test_a_layered_job_shows_its_coordinates_and_its_budget_by_system(cluster, page, tmp_path):
    model = national(2, side=40)[0].sortby("y").sortby("x").isel(river_system=[0])
    model.assign_coords(river_system=["<i>Rhine</i>"], layer=10 * model.layer).to_zarr(
        tmp_path / "land.zarr", write_empty_chunks=True
    )
    job = cluster.run("simulate", tmp_path / "land.zarr").json()
    other = cluster.run("submit", "<b>basin</b>", "--wait").json()["id"]
    page.goto(cluster.run("page").json()["url"] + f"&job={job['id']}")
    row = page.locator("#budget tr", has_text="<i>Rhine</i>").locator("td")
    shown = [float(row.nth(at).inner_text().replace(",", "")) for at in (1, 2)]
    assert shown == pytest.approx([job["budget"]["rivers"][way] for way in ("inflow", "outflow")], abs=0.5)
    expect(page.locator("#layer option").first).to_have_text("layer 10")
    expect(page.locator("#heads .axis.x")).to_have_text("600125x609875")
    page.locator("#heads canvas").scroll_into_view_if_needed()
    box = page.locator("#heads canvas").bounding_box()
    page.mouse.move(box["x"] + 3, box["y"] + 3)
    expect(page.locator("#heads .readout")).to_contain_text("at y 5707900, x 600125.")
    page.locator(f"#jobs a[href='#job={other}']").click()
    expect(page.locator("#water")).to_be_hidden()


def test_one_jobs_heads_are_never_drawn_under_anothers_name(cluster, page):
    first, second = (cluster.run("submit", "<b>basin</b>", "--night", night, "--wait").json()["id"] for night in (1, 2))
    page.goto(cluster.run("page").json()["url"] + f"&job={first}")
    expect(page.locator("#heads canvas")).to_be_visible()
    held, asked = [], []
    page.route("**/layout", lambda route: held.append(route))
    page.on("request", lambda request: asked.append(request.url))
    page.locator(f"#jobs a[href='#job={second}']").click()
    expect(page.locator("#headline")).to_contain_text(f"Job {second}")
    page.locator("#layer").dispatch_event("change")
    while not held:
        page.wait_for_timeout(20)
    for route in held:
        route.continue_()
    expect(page.locator("#heads canvas")).to_be_visible()
    assert not [url for url in asked if f"/{first}/map" in url]


def test_a_job_that_is_gone_is_not_replaced_by_the_newest(cluster, page):
    gone, _ = (cluster.run("submit", "<b>basin</b>", "--wait").json()["id"] for _ in range(2))
    cluster.run("delete", "--job", gone).json()
    page.goto(cluster.run("page").json()["url"] + f"&job={gone}")
    expect(page.locator("#jobs a").first).to_be_visible()
    assert page.locator("#job").is_hidden()
    expect(page.get_by_text(f"There is no job {gone}")).to_be_visible()


def test_inactive_cells_are_left_blank(cluster, page):
    cluster.run("load", "ragged:side=96", "--name", "ragged", "--blocks", 12).json()
    job = cluster.run("submit", "ragged", "--wait").json()
    page.goto(cluster.run("page").json()["url"] + f"&job={job['id']}")
    opacity = "(canvas, at) => canvas.getContext('2d').getImageData(at, at, 1, 1).data[3]"
    assert [page.locator("#heads canvas").evaluate(opacity, at) for at in (0, 48)] == [0, 255]


def test_a_running_job_is_shown_live_and_a_paused_one_says_what_to_do(cluster, page):
    page.goto(cluster.apis[0] + f"/#token={cluster.token}")
    job = cluster.run("submit", "<b>basin</b>", "--method", "gauss-seidel").json()
    expect(page.locator("#headline")).to_contain_text(f"Job {job['id']}running")
    expect(page.locator("#chart circle.report").first).to_be_visible()
    expect(page.locator("#blocks")).to_contain_text("own estimate")
    assert page.locator("#blocks canvas").evaluate(COLOURS) > 4
    expect(page.locator("#heads")).to_contain_text("Only a certified result")
    expect(page.locator("#links")).to_contain_text("site0 → site1")
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth"), "something sticks out of the page"

    *others, queued = (cluster.run("submit", "<b>basin</b>", "--method", "gauss-seidel").json()["id"] for _ in range(6))
    page.locator(f"#jobs a[href='#job={queued}']").click()
    expect(page.locator("#message")).to_contain_text(f"behind job {job['id']}, which is running")
    expect(page.locator("#queue a.running")).to_have_count(6)
    expect(page.locator("#queue a.queued")).to_contain_text(str(queued))
    for other in [queued, *others]:
        cluster.run("cancel", other).json()
    page.locator(f"#jobs a[href='#job={job['id']}']").click()

    rows = cluster.ask("POST", "/v1/uploads", {"model": str(job["model"]), "key": "to find the rows"})["rows"]
    # On crowded cores a block may have moved to the third worker, which then has it too.
    hosts = {block: it["machine"] for it in cluster.run("workers").json()["workers"] for block in it["blocks"]}
    blocks = cluster.ask("GET", f"/v1/datasets/{rows['dataset']}/sites/site1")
    holders = [{copy["machine"] for copy in it["copies"]} | {hosts.get(it["block"])} for it in blocks]
    for machine in next(pair for it in holders if len(pair := it - {None}) == 2):
        cluster.kill(machine)
    expect(page.locator("#headline")).to_contain_text("paused")
    expect(page.locator("#message")).to_contain_text("load")
    expect(page.locator("#blocks")).to_contain_text("No copy of the red blocks")
    cluster.run("cluster", "up").json()
    cluster.run("cancel", job["id"]).json()
    expect(page.locator("#headline")).to_contain_text("cancelled")

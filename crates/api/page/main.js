// Keeps the page in step with the cluster. Everything is read; nothing here can change a job.

import { Refusal, get, keepToken, sleep } from "./api.js";
import { showCluster } from "./cluster.js";
import { byId, duration, faint, html, scientific, show } from "./dom.js";
import { JobView, stateName } from "./job.js";
import { showQueue } from "./queue.js";

const MOST_JOBS_LISTED = 50;

let [jobs, models, losses, view] = [[], [], [], null];
/** The job that was in the address when the list was last read. */
let sought = null;
const troubles = new Map();

const fragment = () => new URLSearchParams(location.hash.slice(1));

/** The job in the address, and never another in its place. With none there, the one at work, or else the newest. */
function chosenJob() {
  const named = fragment().get("job");
  if (named) return jobs.find((job) => job.id === Number(named));
  return jobs.find((job) => ["running", "paused"].includes(job.state)) ?? jobs.at(-1);
}

function showJobs() {
  const chosen = chosenJob();
  const modelOf = (job) => models.find((model) => model.id === job.model);
  if (view?.id !== chosen?.id) {
    view?.close();
    view = chosen && new JobView(chosen, modelOf(chosen));
  }
  view?.hearSurroundings(jobs, losses);
  byId("job").hidden = byId("maps").hidden = !view;
  const isAbsent = !view && fragment().get("job") === sought;
  Object.assign(byId("absent"), { hidden: !(isAbsent && sought), textContent: `There is no job ${sought}. It may have been deleted.` });

  const row = (job) =>
    html("a", { href: `#job=${job.id}`, "aria-current": job === chosen && "true" },
      html("b", {}, `${job.id} · ${modelOf(job)?.name ?? job.model}`),
      html("span", { class: job.state }, stateName(job)),
      html("span", { class: "faint" }, job.snapshot === undefined ? "" : scientific(job.relative_residual)),
      html("span", { class: "faint" }, duration(job.elapsed_s)));
  const rows = jobs.toReversed().map(row);
  // Rebuilt only when it differs, so that a click is not lost between the press and the release.
  const list = html("div", {}, rows.length ? rows : faint("None yet. Start one with ", html("code", {}, "freewheel submit"), "."));
  if (list.innerHTML !== byId("jobs").innerHTML) show(byId("jobs"), [...list.children]);
}

async function refreshJobs() {
  const [newest, unended, batches] = await Promise.all([`jobs?limit=${MOST_JOBS_LISTED}`, "jobs?unended=true", "batches"].map((path) => get(path)));
  const inAddress = fragment().get("job");
  const named = Number(inAddress);
  // The jobs at work may be older than a long queue, and the one in the address older than all of them.
  const isOlder = (job) => job.id < newest[0]?.id;
  const atWork = unended.filter((job) => isOlder(job) && job.state !== "queued");
  const isListed = !named || [...atWork, ...newest].some((job) => job.id === named);
  const listed = [...(isListed ? [] : await get(`jobs?before=${named + 1}&limit=1`)).filter((job) => job.id === named), ...atWork, ...newest];
  if (listed.some((job) => !models.some((model) => model.id === job.model))) models = await get("models");
  [jobs, sought] = [listed, inAddress];
  showQueue(unended, batches, models);
  showJobs();
}

async function refreshLosses() {
  losses = await get("losses");
}

async function refreshCluster() {
  const cluster = await get("cluster");
  showCluster(cluster);
  view?.hearCluster(cluster);
}

/** Spends at most a fifth of the time asking, so a large or busy cluster is asked less often. */
async function keepDoing(refresh, leastPauseMs) {
  for (;;) {
    const started = performance.now();
    try {
      if (!document.hidden) await refresh();
      troubles.delete(refresh);
      [byId("door").hidden, byId("room").hidden] = [true, false];
    } catch (error) {
      if (error.kind === "unauthorized") [byId("door").hidden, byId("room").hidden] = [false, true];
      else troubles.set(refresh, error instanceof Refusal ? error.message : "this worker does not answer; any other serves the same page");
    }
    show(byId("trouble"), troubles.size > 0 && `Out of date: ${[...troubles.values()][0]}`);
    await sleep(Math.max(leastPauseMs, Math.min(4 * (performance.now() - started), 5000)));
  }
}

function readAddress() {
  if (fragment().has("token")) {
    keepToken(fragment().get("token"));
    history.replaceState(null, "", fragment().has("job") ? `#job=${fragment().get("job")}` : location.pathname);
  }
  showJobs();
}

byId("door").onsubmit = (event) => {
  event.preventDefault();
  keepToken(byId("token").value);
};
addEventListener("hashchange", readAddress);
addEventListener("resize", () => view?.draw());
readAddress();
keepDoing(refreshJobs, 700);
keepDoing(refreshCluster, 400);
keepDoing(refreshLosses, 2000);

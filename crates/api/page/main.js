// Keeps the page in step with the cluster. Everything is read; nothing here can change a job.

import { get, keepToken } from "./api.js";
import { showCluster } from "./cluster.js";
import { byId } from "./dom.js";
import { keepFresh } from "./feeds.js";
import { JobView } from "./job.js";
import { JobList, numbered } from "./list.js";
import { learnModelsOf, modelOf } from "./models.js";
import { showQueue } from "./queue.js";
import { Safety } from "./safety.js";

/** `jobs` are those that have not ended, the newest, and the one in the address, in order of number. */
let [jobs, estimates, view] = [[], [], null];
/** The job that was in the address when those were last read. */
let sought = null;
const safety = new Safety();
// If that fails, so does the next regular refresh, which says so.
const list = new JobList(() => list.read().then(showJobs, () => {}));

const fragment = () => new URLSearchParams(location.hash.slice(1));

/** The job in the address, and never another in its place. With none there, the one at work, or else the newest. */
function chosenJob() {
  const named = fragment().get("job");
  if (named) return [...jobs, ...list.jobs].find((job) => job.id === Number(named));
  return jobs.find((job) => ["running", "paused"].includes(job.state)) ?? jobs.at(-1);
}

function showJobs() {
  const chosen = chosenJob();
  if (view?.id !== chosen?.id) {
    view?.close();
    view = chosen && new JobView(chosen, modelOf(chosen.model));
  }
  view?.hearSurroundings(chosen, jobs, safety);
  byId("job").hidden = byId("maps").hidden = !view;
  const isAbsent = !view && fragment().get("job") === sought;
  Object.assign(byId("absent"), { hidden: !(isAbsent && sought), textContent: `There is no job ${sought}. It may have been deleted.` });
  list.draw({ chosen: chosen?.id, results: safety.results, estimates });
}

async function refreshJobs() {
  const inAddress = fragment().get("job");
  const [batches, unended, newest, named] = await Promise.all([
    get("batches"), get("jobs?unended=true"), get("jobs?limit=1"), numbered(Number(inAddress)), list.read(),
  ]);
  const read = [...unended, ...newest, ...named].toSorted((a, b) => a.id - b.id || b.version - a.version);
  await learnModelsOf(read);
  [jobs, sought] = [read.filter((job, at) => job.id !== read[at - 1]?.id), inAddress];
  showQueue(unended, batches);
  showJobs();
}

async function refreshSafety() {
  await safety.refresh();
  showJobs();
}

async function refreshCluster() {
  const cluster = await get("cluster");
  ({ estimates } = cluster);
  showCluster(cluster);
  safety.hearCluster(cluster);
  view?.hearCluster(cluster);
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
  byId("refused").hidden = true;
};
addEventListener("hashchange", () => {
  readAddress();
  // On a narrow screen the job lies below the list.
  const { top } = byId("headline").getBoundingClientRect();
  if (top < 0 || top > innerHeight / 2) byId("job").scrollIntoView();
});
addEventListener("resize", () => view?.draw());
readAddress();
keepFresh(refreshJobs, 700);
keepFresh(refreshCluster, 400);
keepFresh(refreshSafety, 2000);

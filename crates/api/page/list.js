// The list of jobs, the newest first, with its search and its pages.

import { get } from "./api.js";
import { byId, duration, faint, html, patch, scientific } from "./dom.js";
import { standing } from "./job.js";
import { learnModelsOf, nameOf } from "./models.js";

const MOST_JOBS_LISTED = 50;
/** The most that the API gives at once. A number or a whole key is found among all jobs. */
const MOST_JOBS_SEARCHED = 1000;

/** That job alone, or none. */
export const numbered = async (id) =>
  (id > 0 && id < Number.MAX_SAFE_INTEGER && Number.isInteger(id) ? await get(`jobs?before=${id + 1}&limit=1`) : []).filter((job) => job.id === id);

export class JobList {
  jobs = [];
  /** What is sought, and the number before which each page after the first begins. */
  place = { query: "", starts: [] };

  constructor(onMove) {
    const go = (place) => {
      this.place = place;
      byId("older").disabled = true;
      onMove();
    };
    byId("search").oninput = () => go({ query: byId("search").value.trim(), starts: [] });
    byId("older").onclick = () => go({ ...this.place, starts: [...this.place.starts, this.nextStart] });
    byId("newer").onclick = () => go({ ...this.place, starts: this.place.starts.slice(0, -1) });
  }

  async read() {
    const { place } = this;
    const [before, limit] = [place.starts.at(-1), place.query ? MOST_JOBS_SEARCHED : MOST_JOBS_LISTED + 1];
    const isExactSought = place.query && !before;
    const [read, ...exact] = await Promise.all([
      get(`jobs?limit=${limit}${before ? `&before=${before}` : ""}`),
      ...(isExactSought ? [numbered(Number(place.query)), get(`jobs?key=${encodeURIComponent(place.query)}`)] : []),
    ]);
    await learnModelsOf([...read, ...exact.flat()]);
    if (place !== this.place) return;
    const has = (text) => String(text ?? "").toLowerCase().includes(place.query.toLowerCase());
    const matching = read.filter((job) => [job.id, job.key, job.user, nameOf(job.model)].some(has)).reverse();
    const page = matching.slice(0, MOST_JOBS_LISTED);
    this.jobs = [...new Map([...exact.flat(), ...page].map((job) => [job.id, job])).values()];
    this.nextStart = matching.length > page.length ? page.at(-1).id : read.length === limit ? read[0].id : null;
    [byId("newer").disabled, byId("older").disabled] = [!before, !this.nextStart];
  }

  draw({ chosen, results, estimates }) {
    const row = (job) => {
      const [mood, state] = standing(job, results.get(job.id));
      const seconds = job.state === "running" ? estimates.find((it) => it.job === job.id)?.elapsed_s : job.elapsed_s;
      const owner = [job.user, job.key].filter(Boolean).join(" · ");
      return html("a", { href: `#job=${job.id}`, "aria-current": job.id === chosen && "true", title: `${nameOf(job.model)}\n${owner}` },
        html("b", {}, nameOf(job.model)),
        html("span", { class: mood }, state),
        html("span", {}, job.id),
        html("span", { class: "faint" }, seconds === undefined ? "" : duration(seconds)),
        html("span", { class: "faint" }, owner),
        html("span", { class: "faint" }, job.snapshot === undefined ? "" : scientific(job.relative_residual)));
    };
    const none =
      this.nextStart ? faint("None among these. Try older ones.")
      : this.place.query || this.place.starts.length ? faint("There is no such job.")
      : faint("None yet. Start one with ", html("code", {}, "freewheel submit"), ".");
    patch(byId("jobs"), this.jobs.length ? this.jobs.map(row) : none);
  }
}

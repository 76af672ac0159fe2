// What the results would survive, and what threatens them, in the words of `freewheel status` and `freewheel doctor`.

import { get } from "./api.js";
import { ailment } from "./cluster.js";
import { byId, count, faint, html, many, patch } from "./dom.js";

const MOST_PROBLEMS_SHOWN = 6;
/** A checkup syncs a file and times the processor, so it is asked for seldom. */
const CHECKUP_PAUSE_MS = 10_000;

/** The same as `KeptResult::outlook`, which a test compares with this. */
export function outlook({ counted, readable, machines, rack, site, site_with_equations }) {
  if (!counted) return "cannot be judged until the copies have been counted again";
  if (!readable) return "cannot be read at present";
  if (machines === 0) return "would not survive the loss of one more machine";
  const more =
    site_with_equations ? ", any rack or any site"
    : site ? ", any rack or any site (to be read, but not verified, without a site)"
    : rack ? " or any rack, but not of a site"
    : ", but not of a rack or a site";
  return `would survive the loss of ${machines === 1 ? "any machine" : `any ${machines} machines`}${more}`;
}

export const moodOf = (result) => (!result.counted ? "warn" : !result.readable ? "bad" : result.machines === 0 ? "warn" : "good");

export class Safety {
  results = new Map();
  losses = [];
  checkedMs = -Infinity;

  async refresh() {
    [this.survival, this.losses] = await Promise.all([get("survival"), get("losses")]);
    this.results = new Map(this.survival.results.map((result) => [result.job, result]));
    if (Date.now() - this.checkedMs > CHECKUP_PAUSE_MS) this.checkEtcd();
    this.draw();
  }

  /** It takes seconds while a member hangs, and the rest does not wait for it. */
  async checkEtcd() {
    this.checkedMs = Date.now();
    try {
      [this.checkup, this.unchecked] = [await get("checkup?peers="), null];
    } catch (error) {
      const why = error.kind === "forbidden" ? "that takes an operator's token" : error.message;
      [this.checkup, this.unchecked] = [null, `The members of etcd were not checked: ${why}.`];
    }
    this.draw();
  }

  hearCluster(cluster) {
    this.cluster = cluster;
    this.draw();
  }

  problems() {
    const { sites = [], workers = [] } = this.cluster ?? {};
    const { etcd = [], etcd_is_full, etcd_is_half_full } = this.checkup ?? {};
    const ofSite = (site) => {
      if (!site.reachable) return `${site.name} is out of reach.`;
      const ailing = workers.filter((worker) => worker.site === site.name && ailment(worker));
      const troubles = [site.trouble, site.machines < 2 && "it cannot keep two copies", ailing.length > 0 && `${many(ailing.length, "worker")} silent or in trouble`];
      return troubles.some(Boolean) && `At ${site.name}: ${troubles.filter(Boolean).join("; ")}.`;
    };
    return [
      etcd.filter((member) => member.trouble).map((member) => `The member of etcd at ${member.address} does not answer (${member.trouble}).`),
      etcd_is_full ? "etcd is full, and takes no write." : etcd_is_half_full && "etcd is half full, so no new work is taken.",
      sites.map(ofSite),
      (this.survival?.sites_without_room ?? []).map((site) => `${site} has no room for other sites' results.`),
      this.losses.map((loss) => loss.message),
    ].flat().filter(Boolean);
  }

  /** One line for each outlook, the worst first. */
  outlooks() {
    const groups = Map.groupBy(this.results.values(), outlook);
    const rank = ([, [result]]) => ["bad", "warn", "good"].indexOf(moodOf(result));
    return [...groups].toSorted((a, b) => rank(a) - rank(b)).map(([text, results]) => {
      const { job } = results.at(-1);
      const link = html("a", { href: `#job=${job}` }, `job ${job}`);
      const subject = results.length === 1 ? ["The result of ", link] : [`${count(results.length)} results, up to that of `, link, ","];
      return html("p", { class: moodOf(results[0]) }, subject, ` ${text}.`);
    });
  }

  draw() {
    const problems = this.problems();
    const { backlog_bytes, copies_off_site } = this.survival ?? {};
    const more = problems.length > MOST_PROBLEMS_SHOWN ? `There are ${count(problems.length - MOST_PROBLEMS_SHOWN)} more. ` : "";
    patch(byId("safety"),
      this.outlooks(),
      problems.slice(0, MOST_PROBLEMS_SHOWN).map((text) => html("p", { class: "bad" }, text)),
      problems.length > 0 && faint(more, html("code", {}, "freewheel doctor"), " says what to do."),
      copies_off_site && backlog_bytes > 0 && faint(`The backlog between sites is about ${count(Math.ceil(backlog_bytes / 1e6))} MB.`),
      this.unchecked && faint(this.unchecked));
  }
}

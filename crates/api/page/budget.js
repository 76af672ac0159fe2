// A layered model's water budget, by kind of boundary and by system.

import { get } from "./api.js";
import { byId, faint, html, show } from "./dom.js";

export class BudgetTable {
  constructor({ origin }, job) {
    Object.assign(this, { job, isOpen: Boolean(origin) });
  }

  close() {
    this.isOpen = false;
    byId("water").hidden = true;
  }

  async read() {
    if (!this.isOpen || this.isAsked) return;
    this.isAsked = true;
    const failure = (error) => faint(`The budget cannot be read now: ${error.message}`);
    const content = await get(`jobs/${this.job}/budget`, 300_000, "POST").then(table, failure);
    if (!this.isOpen) return;
    show(byId("budget"), content);
    byId("water").hidden = false;
  }
}

function table(budget) {
  const lines = Object.entries(budget);
  const [inflow, outflow] = ["inflow", "outflow"].map((way) => lines.reduce((sum, [, line]) => sum + line[way], 0));
  const most = Math.max(inflow, outflow) || 1;
  // All have the decimals that give the total six digits, so that their points line up.
  const digits = Math.min(Math.max(5 - Math.floor(Math.log10(most)), 0), 20);
  const number = (flow) => flow.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits, signDisplay: "negative" });
  const bar = (way, flow) => {
    const fill = html("i");
    fill.style.width = `${(100 * flow) / most}%`;
    return html("td", { class: `bar ${way}` }, fill);
  };
  const row = (name, { inflow, outflow }, kind) =>
    html("tr", { class: kind }, [name, ...[inflow, outflow, inflow - outflow].map(number)].map((text) => html("td", {}, text)), bar("out", outflow), bar("in", inflow));
  const heading = html("tr", {}, ["", "inflow", "outflow", "net", "", ""].map((text) => html("th", {}, text)));
  const rows = lines.map(([kind, line]) => [row(kind, line), line.systems?.map((system) => row(system.name, system, "system"))]);
  return html("table", {}, heading, rows, row("all", { inflow, outflow }, "total"));
}

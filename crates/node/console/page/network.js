// The whole network: its figures, nodes and committees.

import { label, members, natural, stalls, total } from "./committees.js";
import { count, counted, field, html, note, show, table } from "./dom.js";

/** @import {Health, NodeRow, Overview} from "./api.js" */

/** With more nodes than this, each is a dot that gives its name on hover. */
const NAMED_NODES = 100;
/** With more sites than this, they share one column. */
const SITE_COLUMNS = 8;
const COMMITTEE_ROWS = 100;
const NAMED_ABSENTEES = 20;

/** @type {Record<Health, [text: string, style: string]>} */
const HEALTH = {
  no_quorum: ["No quorum", "bad"],
  no_leader: ["No leader", "bad"],
  degraded: ["Degraded", "warn"],
  wrong_clock: ["Wrong clock", "warn"],
  healthy: ["Healthy", "good"],
};

/** @param {Overview} overview */
export function showNetwork(overview) {
  showFigures(overview);
  show("stalls", stalls(overview));
  showNodes(overview);
  showCommittees(overview);
}

/** @param {Overview} overview */
function showFigures({ nodes, health, writes_per_s }) {
  /** @type {(title: string, value: string, style: string, detail: string) => Element} */
  const figure = (title, value, style, detail) =>
    html(
      "div",
      { class: "figure" },
      title,
      html("b", { class: style }, value),
      html("span", { class: "quiet" }, detail),
    );
  const distinct = (/** @type {"operator" | "site"} */ key) =>
    counted(new Set(nodes.map((node) => node[key])).size, key);
  const up = nodes.filter((node) => node.up).length;
  const [all, stalled, degraded] = [
    total(health),
    (health.no_quorum ?? 0) + (health.no_leader ?? 0),
    health.degraded ?? 0,
  ];
  const lacking = nodes.some((node) => node.up === false) ? "warn" : "";
  show(
    "figures",
    figure(
      "Nodes answering",
      `${count(up)} of ${count(nodes.length)}`,
      lacking,
      `${distinct("operator")}, ${distinct("site")}`,
    ),
    figure(
      "Committees up",
      all ? `${count(all - stalled)} of ${count(all)}` : "…",
      stalled ? "bad" : "",
      `${count(stalled)} without a quorum or a leader`,
    ),
    figure("Degraded", all ? count(degraded) : "…", degraded ? "warn" : "", "serving, but short of a member"),
    figure("Entries a second", count(writes_per_s), "", "in all namespaces"),
  );
}

/** @param {Overview} overview */
function showNodes({ nodes, silences }) {
  const sorted = nodes.toSorted(
    (a, b) => natural(a.operator, b.operator) || natural(a.site, b.site) || natural(a.name, b.name),
  );
  const sites = [...new Set(nodes.map((node) => node.site))].sort(natural);
  const columns = sites.length > SITE_COLUMNS ? [null] : sites;
  const chip = (/** @type {NodeRow} */ { name, site, up, seats, leads }) => {
    const [style, state] = up
      ? ["good", `${counted(seats, "seat")}, leads ${count(leads)}`]
      : up === null
        ? ["quiet", "not asked yet"]
        : ["bad", "no answer"];
    return html("span", { class: `chip ${style}`, title: `${name} at ${site}: ${state}` }, name);
  };
  const style = nodes.length > NAMED_NODES ? "chips dense" : "chips";
  const isWhole = (/** @type {NodeRow[]} */ own) =>
    nodes.length <= NAMED_NODES || own.every((node) => node.up !== false);
  // In a list too long to see at once, the operators who lack a node come first.
  const operators = [...Map.groupBy(sorted, (node) => node.operator)].sort(
    ([, a], [, b]) => Number(isWhole(a)) - Number(isWhole(b)),
  );
  const rows = operators.map(([operator, own]) => [
    operator,
    ...columns.map((site) =>
      html("div", { class: style }, ...own.filter((node) => site === null || node.site === site).map(chip)),
    ),
  ]);
  const down = sorted
    .filter((node) => node.up === false)
    .map((node) => node.name)
    .sort(natural);
  const more = down.length > NAMED_ABSENTEES ? ` and ${count(down.length - NAMED_ABSENTEES)} more` : "";
  show(
    "nodes",
    down.length > 0 &&
      html("p", { class: "bad" }, `No answer from ${down.slice(0, NAMED_ABSENTEES).join(", ")}${more}.`),
    ...silences.map((why) => html("p", { class: "quiet" }, `${why}.`)),
    table(
      [["Operator"], ...columns.map((site) => /** @type {[string]} */ ([site ?? counted(sites.length, "site")]))],
      rows,
    ),
  );
}

/** @param {Overview} overview */
function showCommittees({ committees, health, nodes }) {
  if (!committees.length)
    return show(
      "committees",
      note(`Waiting for ${counted(nodes.filter((node) => node.up === null).length, "node")} to answer.`),
    );
  const wanted = field("filter").value.trim().toLowerCase();
  const matches = committees.filter(
    ({ prefix, members }) => prefix.startsWith(wanted) || members.some((name) => name.toLowerCase().includes(wanted)),
  );
  const rows = matches.slice(0, COMMITTEE_ROWS).map((committee) => {
    const [text, style] = HEALTH[committee.health];
    return [label(committee.prefix), html("span", { class: style }, text), members(committee)];
  });
  show(
    "committees",
    table([["Prefix"], ["Health", "tight"], ["Members, leader in bold"]], rows),
    rows.length < total(health) &&
      note(`Showing ${count(rows.length)} of ${count(total(health))}, those in trouble first.`),
  );
}

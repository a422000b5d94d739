// The hottest namespaces: the latest second as a table, and the seconds that the node knows as plots.

import { isStalled, owner } from "./committees.js";
import { count, html, note, show, table } from "./dom.js";
import { plot } from "./plot.js";

/** @import {Hot, Overview, Series} from "./api.js" */

/** The ID that each colour stands for, so that a line keeps its colour when the ranks change. @type {string[]} */
const colours = [];
/** The rows' IDs. They keep their order while one has the focus or the pointer. @type {string[]} */
let order = [];

/** @param {Overview} overview */
export function showHottest({ time, hottest, series, committees }) {
  const isInUse = document.querySelector("#hottest table:is(:focus-within, :hover)") !== null;
  if (!series.length && !hottest.length && !isInUse)
    return show("hottest", note("Nothing is being written. Namespaces appear here within seconds of a write."));
  for (const { id } of series.filter(({ id }) => !colours.includes(id))) {
    const free = colours.findIndex((holder) => !series.some(({ id }) => id === holder));
    colours[free < 0 ? colours.length : free] = id;
  }
  /** @param {(point: Series["points"][number]) => number | undefined} value */
  const lines = (value) =>
    series.map(({ id, points }) => ({
      style: `series-${colours.indexOf(id)}`,
      points: points.map((point) => ({ time: 1000 * (point[0] + 1), value: value(point) })),
    }));
  const rates = plot(
    "Entries a second",
    lines(([, entries]) => entries),
    time,
  );
  const waits = plot(
    "Commit p99 in ms, from numbering to commit",
    lines(([, , p99_us]) => (p99_us === null ? undefined : p99_us / 1000)),
    time,
  );
  const idle = (/** @type {string} */ id) => (isStalled(owner(id, committees)) ? "stalled" : "–");
  const rows = new Map([
    ...hottest.map((hot) => row(hot, hot.leader, count(hot.writes_per_s), `${(hot.p99_us / 1000).toFixed(1)} ms`)),
    ...series.filter(({ id }) => !hottest.some((hot) => hot.id === id)).map((one) => row(one, idle(one.id), "–", "–")),
  ]);
  order = [...new Set([...(isInUse ? order : []), ...rows.keys()])];
  const listed = order.map((id) => rows.get(id) ?? row({ id, name: names.get(id) ?? null }, "–", "–", "–")[1]);
  for (const id of names.keys()) if (!order.includes(id)) names.delete(id);
  const list = table([["Namespace", "name"], ["Leader"], ["Entries/s", "number"], ["p99", "number"]], listed);
  show("hottest", html("div", { class: "pair" }, rates, waits), html("div", { class: "wide" }, list));
}

/** The names of the rows in view. @type {Map<string, string | null>} */
const names = new Map();

/**
 * A private namespace comes with no name, and only the start of its ID.
 * @type {(namespace: Pick<Hot, "id" | "name">, ...cells: string[]) => [string, (Element | string)[]]}
 */
function row({ id, name }, ...cells) {
  names.set(id, name);
  const swatch = html("span", { class: `swatch series-${colours.indexOf(id)}` });
  const title =
    name === null ? html("span", { class: "quiet" }, "private") : html("a", { href: `#${id}` }, name || "unnamed");
  return [id, [html("span", {}, swatch, html("code", {}, id.slice(0, 8)), " ", title), ...cells]];
}

// The hottest namespaces. The node gives the latest second, and the page keeps the history.

import { count, html, note, show, table } from "./dom.js";
import { SPAN_MS, plot } from "./plot.js";

/** @import {Hot, Overview} from "./api.js" */

const COLOURS = 5;
/** How many namespaces the node lists at most. */
const LISTED = 8;

/** By ID. `hot` is null for a second without entries. @type {Map<string, {time: number, hot: Hot | null}[]>} */
const history = new Map();
/** The ID that each colour stands for, so that a line keeps its colour when the ranks change. @type {string[]} */
const colours = [];

/** @param {Overview} overview */
export function record({ time, hottest }) {
  // A namespace that is missing from a list with room was idle. A full list says nothing about it.
  const idle = hottest.length < LISTED ? [...history.keys()] : [];
  const second = new Map(idle.map((id) => [id, /** @type {Hot | null} */ (null)]));
  for (const hot of hottest) second.set(hot.id, hot);
  for (const [id, hot] of second) history.set(id, [...(history.get(id) ?? []), { time, hot }]);
  for (const [id, samples] of history) {
    const recent = samples.filter((sample) => sample.time >= time - SPAN_MS);
    if (recent.some(({ hot }) => hot)) history.set(id, recent);
    else history.delete(id);
  }
  // Ranked by all their writes in view, so that a stall or a second's noise takes no line away.
  const weight = (/** @type {string} */ id) =>
    (history.get(id) ?? []).reduce((sum, { hot }) => sum + (hot?.writes_per_s ?? 0), 0);
  const plotted = [...history.keys()].sort((a, b) => weight(b) - weight(a)).slice(0, COLOURS);
  for (const id of plotted.filter((id) => !colours.includes(id))) {
    const free = colours.findIndex((holder) => !plotted.includes(holder));
    colours[free < 0 ? colours.length : free] = id;
  }
}

/** @param {Overview} overview */
export function showHottest({ time, hottest }) {
  if (!history.size)
    return show("hottest", note("Nothing is being written. Namespaces appear here within seconds of a write."));
  /** @param {(hot: Hot | null) => number | undefined} value */
  const lines = (value) =>
    colours.map((id, colour) => ({
      style: `series-${colour}`,
      points: (history.get(id) ?? []).map(({ time, hot }) => ({ time, value: value(hot) })),
    }));
  const rates = plot(
    "Entries a second",
    lines((hot) => hot?.writes_per_s ?? 0),
    time,
  );
  const waits = plot(
    "Commit p99 in ms, from numbering to certificate",
    lines((hot) => (hot ? hot.p99_us / 1000 : undefined)),
    time,
  );
  const paused = colours
    .filter((id) => !hottest.some((hot) => hot.id === id))
    .flatMap((id) => history.get(id)?.findLast(({ hot }) => hot)?.hot ?? []);
  const rows = [
    ...hottest.map((hot) => [label(hot), hot.leader, count(hot.writes_per_s), `${(hot.p99_us / 1000).toFixed(1)} ms`]),
    ...paused.map((hot) => [label(hot), "–", hottest.length < LISTED ? "0" : "–", "–"]),
  ];
  const list = table([["Namespace"], ["Leader"], ["Entries/s", "number"], ["p99", "number"]], rows);
  show("hottest", html("div", { class: "pair" }, rates, waits), html("div", { class: "wide" }, list));
}

/** A private namespace comes with no name, and only the start of its ID. @param {Hot} hot */
function label({ id, name }) {
  const swatch = html("span", { class: `swatch series-${colours.indexOf(id)}` });
  const title =
    name === null ? html("span", { class: "quiet" }, "private") : html("a", { href: `#${id}` }, name || "unnamed");
  return html("span", {}, swatch, html("code", {}, id.slice(0, 8)), " ", title);
}

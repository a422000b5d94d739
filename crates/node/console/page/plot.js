// A plot of up to the last two minutes, from zero up.

import { html, svg } from "./dom.js";

const SPAN_MS = 120_000;
/** A page that has just opened plots less, so that its few samples can be read. */
const SHORT_SPANS_MS = [30_000, 60_000];
/** Samples come once a second. A line breaks where one is missing, since nothing is known of that second. */
const GAP_MS = 1_600;
const compact = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

/**
 * @param {string} caption
 * @param {{style: string, points: {time: number, value: number | undefined}[]}[]} lines
 * @param {number} now
 */
export function plot(caption, lines, now) {
  const age = now - Math.min(now, ...lines.map(({ points }) => points[0]?.time ?? now));
  const span = SHORT_SPANS_MS.find((span) => span >= age) ?? SPAN_MS;
  const highest = Math.max(1, ...lines.flatMap(({ points }) => points.map(({ value }) => value ?? 0)));
  const decade = 10 ** Math.floor(Math.log10(highest));
  const top = decade * ([1, 2, 3, 4, 5, 6, 8].find((step) => step * decade >= highest) ?? 10);
  const grid = [0, 50, 100].flatMap((y) => [
    svg("line", { x1: 0, x2: "100%", y1: `${y}%`, y2: `${y}%` }),
    svg("text", { x: -8, y: `${y}%`, dy: 4, "text-anchor": "end" }, compact.format(top * (1 - y / 100))),
  ]);
  const times = [
    ["0%", "start", `${span / 1000} s ago`],
    ["50%", "middle", `${span / 2000} s ago`],
    ["100%", "end", "now"],
  ].map(([x = "", anchor = "", text]) => svg("text", { x, y: "100%", dy: 16, "text-anchor": anchor }, text));
  const across = (/** @type {number} */ time) => (100 - (100 * (now - time)) / span).toFixed(2);
  const down = (/** @type {number} */ value) => (100 - (100 * value) / top).toFixed(2);
  const paths = lines.map(({ style, points }) => {
    const steps = points.map(({ time, value }, at) => {
      if (value === undefined) return "";
      const place = `${across(time)} ${down(value)}`;
      const last = points[at - 1];
      return last?.value !== undefined && time - last.time <= GAP_MS ? `L${place}` : `M${place}h0`;
    });
    const values = points.flatMap(({ time, value }) => (value === undefined ? [] : `${time}:${value}`));
    return svg("path", { class: style, d: steps.join(""), "data-values": values.join(" ") });
  });
  // A sample with no neighbour makes no line.
  const dots = lines.flatMap(({ style, points }) => {
    const known = points.filter(({ value }) => value !== undefined);
    const isNear = (/** @type {number} */ time, /** @type {number} */ at) =>
      Math.abs((known[at]?.time ?? Infinity) - time) <= GAP_MS;
    return known
      .filter(({ time }, at) => !isNear(time, at - 1) && !isNear(time, at + 1))
      .map(({ time, value = 0 }) =>
        svg("circle", { class: style, cx: `${across(time)}%`, cy: `${down(value)}%`, r: 4 }),
      );
  });
  const area = svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, ...paths);
  const drawing = svg("svg", { class: "plot", role: "img", "aria-label": caption }, ...grid, ...times, area, ...dots);
  return html("figure", {}, html("figcaption", { class: "quiet" }, caption), html("div", { class: "axes" }, drawing));
}

// A plot of the last two minutes, from zero up.

import { html, svg } from "./dom.js";

export const SPAN_MS = 120_000;
/** A line breaks where its samples are further apart than this. */
const GAP_MS = 4_000;
const compact = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

/**
 * @param {string} caption
 * @param {{style: string, points: [time: number, value: number][]}[]} lines
 * @param {number} now
 */
export function plot(caption, lines, now) {
  const highest = Math.max(1, ...lines.flatMap(({ points }) => points.map(([, value]) => value)));
  const decade = 10 ** Math.floor(Math.log10(highest));
  const top = decade * ([1, 2, 3, 4, 5, 6, 8].find((step) => step * decade >= highest) ?? 10);
  const grid = [0, 50, 100].flatMap((y) => [
    svg("line", { x1: 0, x2: "100%", y1: `${y}%`, y2: `${y}%` }),
    svg("text", { x: -8, y: `${y}%`, dy: 4, "text-anchor": "end" }, compact.format(top * (1 - y / 100))),
  ]);
  const times = [
    ["0%", "start", "2 min ago"],
    ["50%", "middle", "1 min ago"],
    ["100%", "end", "now"],
  ].map(([x = "", anchor = "", text]) => svg("text", { x, y: "100%", dy: 16, "text-anchor": anchor }, text));
  const paths = lines.map(({ style, points }) => {
    const steps = points.map(([time, value], at) => {
      const place = `${(100 - (100 * (now - time)) / SPAN_MS).toFixed(2)} ${(100 - (100 * value) / top).toFixed(2)}`;
      return time - (points[at - 1]?.[0] ?? -Infinity) > GAP_MS ? `M${place}h0` : `L${place}`;
    });
    return svg("path", { class: style, d: steps.join("") });
  });
  const area = svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, ...paths);
  const drawing = svg("svg", { class: "plot", role: "img", "aria-label": caption }, ...grid, ...times, area);
  return html("figure", {}, html("figcaption", { class: "quiet" }, caption), html("div", { class: "axes" }, drawing));
}

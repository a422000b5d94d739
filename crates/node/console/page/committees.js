// Committees: which IDs each orders, and what to say of one that is stalled.

import { count, html } from "./dom.js";
import { seen } from "./known.js";

/** @import {Committee, Overview} from "./api.js" */

const CAUSES_SHOWN = 5;
const NAMES_SHOWN = 12;
const WHOLE_ID = "/256";

export const natural = new Intl.Collator("en", { numeric: true }).compare;

/** @param {Overview["health"]} health */
export const total = (health) => Object.values(health).reduce((sum, part) => sum + part, 0);

/** @param {Committee | undefined} committee */
export const isStalled = (committee) => committee?.health === "no_quorum" || committee?.health === "no_leader";

/** How the first and the last ID under a prefix begin. @param {string} prefix */
function bounds(prefix) {
  const bits = Number(prefix.split("/")[1]);
  const first = prefix.slice(0, Math.ceil(bits / 4));
  const lastDigit = parseInt(first.slice(-1), 16) + 2 ** (4 * first.length - bits) - 1;
  return { bits, first, last: first && first.slice(0, -1) + lastDigit.toString(16) };
}

/** The listed committee that orders an ID, or the start of one. @type {(id: string, all: Committee[]) => Committee | undefined} */
export function owner(id, all) {
  let [found, longest] = [/** @type {Committee | undefined} */ (undefined), -1];
  for (const committee of all) {
    const { bits, first, last } = bounds(committee.prefix);
    const start = id.slice(0, first.length);
    if (bits > longest && first.slice(0, id.length) <= start && start <= last) [found, longest] = [committee, bits];
  }
  return found;
}

/** @param {string} prefix */
export const label = (prefix) => html("code", { title: prefix }, prefix.replace(/^(.{8}).+\//, "$1…/"));

/** Advice may also begin with a node's name, which keeps its case. @param {string} text */
const sentence = (text) =>
  `${text.replace(/^(?:if|let|start|the) /, (word) => word.charAt(0).toUpperCase() + word.slice(1))}.`;

/** The IDs under a prefix, in words. @param {string} prefix */
function ids(prefix) {
  const { first, last } = bounds(prefix);
  if (prefix.endsWith(WHOLE_ID)) return "one namespace";
  return !first ? "all IDs" : first === last ? `IDs ${first}…` : `IDs ${first}… to ${last}…`;
}

/** @param {Committee} committee */
export function members({ members, leader, absent, gated, advice, moving }) {
  const chips = members.toSorted(natural).map((name) => {
    const [style, title] = absent.includes(name)
      ? ["bad", "absent"]
      : gated.includes(name)
        ? ["warn", "restarted, and not counted yet"]
        : name === leader
          ? ["leader", "leader"]
          : ["", "follower"];
    return html("span", { class: `chip ${style}`, title }, name);
  });
  const remarks = [...advice, ...(moving ? ["Its members are changing"] : [])];
  return html(
    "div",
    {},
    html("div", { class: "chips" }, ...chips),
    ...remarks.map((remark) => html("div", { class: "quiet" }, sentence(remark))),
  );
}

/** The first few of a list, with commas between them. @param {(Element | string)[]} all */
const some = (all) => [
  ...all.slice(0, NAMES_SHOWN).flatMap((one, at) => [at > 0 && ", ", one]),
  all.length > NAMES_SHOWN && ` and ${count(all.length - NAMES_SHOWN)} more`,
];

/** The stalled committees by their cause, with those of their namespaces that this page can name. @param {Overview} overview */
export function stalls({ committees, health }) {
  const causes = [...Map.groupBy(committees.filter(isStalled), ({ advice }) => String(advice)).values()];
  if (!causes.length) return null;
  // A namespace may have a healthy committee of its own that the list has no room for.
  const among = committees.length < total(health) ? "Probably among their namespaces: " : "Among their namespaces: ";
  const describe = (/** @type {Committee[]} */ alike) => {
    const isTheirs = (/** @type {string} */ id) => {
      const nearest = owner(id, alike);
      return nearest && nearest === owner(id, committees);
    };
    const own = alike.filter(({ prefix }) => prefix.endsWith(WHOLE_ID)).map(({ prefix }) => prefix.slice(0, 64));
    const links = [...new Set([...[...seen.keys()].filter(isTheirs), ...own])].map((id) =>
      html("a", { href: `#${id}` }, seen.get(id) || id.slice(0, 8)),
    );
    const widest = alike.toSorted((one, other) => one.prefix.length - other.prefix.length);
    const labels = widest.map(({ prefix }) =>
      html("span", {}, label(prefix), !prefix.endsWith(WHOLE_ID) && ` (${ids(prefix)})`),
    );
    return html(
      "div",
      {},
      html("p", {}, html("b", {}, alike[0]?.advice.map(sentence).join(" ") || "No member leads.")),
      html("div", {}, "Committees: ", ...some(labels)),
      links.length > 0 && html("div", {}, among, ...some(links)),
    );
  };
  return html(
    "section",
    { class: "stall" },
    html(
      "h2",
      { class: "bad" },
      "Stalled namespaces",
      html("span", { class: "quiet" }, "take no writes and serve no reads"),
    ),
    ...causes.slice(0, CAUSES_SHOWN).map(describe),
    causes.length > CAUSES_SHOWN && html("p", {}, "The list of committees has the others."),
  );
}

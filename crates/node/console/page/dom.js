// Builds the page from elements and text nodes. No string is ever parsed as markup.

/** @typedef {Node | string | false | null | undefined} Child */

/** Control characters, and the marks that reorder the text around them. */
const UNSAFE = /[^\P{Cc}\n\t]|\p{Bidi_Control}/gu;

/** @param {string} text */
export const printable = (text) => text.replace(UNSAFE, (mark) => `\\u{${mark.codePointAt(0)?.toString(16)}}`);

/** @param {string} namespace */
const builder =
  (namespace) =>
  /** @type {(tag: string, attributes?: Record<string, string | number>, ...children: Child[]) => Element} */
  (tag, attributes = {}, ...children) => {
    const element = document.createElementNS(namespace, tag);
    for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
    for (const child of children) if (child) element.append(typeof child === "string" ? printable(child) : child);
    return element;
  };

export const html = builder("http://www.w3.org/1999/xhtml");
export const svg = builder("http://www.w3.org/2000/svg");

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
/** @param {string} id */
export const field = (id) => /** @type {HTMLInputElement} */ (byId(id));

/**
 * Makes an element's content equal to `children`. It changes only what differs, so that focus,
 * selection and scrolling outlast each second's update.
 * @param {string} id
 * @param {Child[]} children
 */
export function show(id, ...children) {
  patchChildren(byId(id), html("div", {}, ...children));
}

/** @type {(old: Element, fresh: Element) => void} */
function patchChildren(old, fresh) {
  const [olds, freshes] = [[...old.childNodes], [...fresh.childNodes]];
  olds.slice(freshes.length).forEach((extra) => extra.remove());
  freshes.forEach((next, at) => {
    const last = olds[at];
    if (!last) old.append(next);
    else if (last.isEqualNode(next)) return;
    else if (last instanceof Element && next instanceof Element && last.tagName === next.tagName) {
      for (const { name, value } of next.attributes) last.setAttribute(name, value);
      for (const name of last.getAttributeNames()) if (!next.hasAttribute(name)) last.removeAttribute(name);
      patchChildren(last, next);
    } else last.replaceWith(next);
  });
}

/**
 * @param {[heading: string, style?: string][]} columns
 * @param {Child[][]} rows
 */
export function table(columns, rows) {
  const headings = columns.map(([heading, style = ""]) => html("th", { class: style }, heading));
  const cells = rows.map((row) => row.map((cell, at) => html("td", { class: columns[at]?.[1] ?? "" }, cell)));
  const body = html("tbody", {}, ...cells.map((row) => html("tr", {}, ...row)));
  return html("table", {}, html("thead", {}, html("tr", {}, ...headings)), body);
}

/** @param {Child[]} children */
export const note = (...children) => html("p", { class: "quiet" }, ...children);
/** @param {number} value */
export const count = (value) => value.toLocaleString("en-US");
/** @type {(value: number, noun: string) => string} */
export const counted = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;
/** A key or an ID, short enough for a table. @param {string} hex */
export const short = (hex) => html("code", { title: hex }, hex.slice(0, 8));

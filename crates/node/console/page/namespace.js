// One namespace's policy and entries, read through the HTTP API with whatever rights the token gives.

import { Problem, get } from "./api.js";
import { isStalled, label, members, owner } from "./committees.js";
import { byId, count, counted, html, note, show, table } from "./dom.js";
import { keyLabel, withPrintedKeys } from "./key.js";
import { forget, remember, seen } from "./known.js";
import { keys, settings } from "./policy.js";

/** @import {Entry, NodeRow, Overview, Place, Policy} from "./api.js" */
/** @import {Child} from "./dom.js" */

const PAGE_ENTRIES = 25;
const PAYLOAD_CHARACTERS = 1000;
/** The node replays every policy entry to answer, so the page asks only when the policy changes, and for a retention's floor. */
const POLICY_EVERY_MS = 30_000;
/** What was read longer ago than this is marked as old. */
const CURRENT_MS = 3000;
/** A locked page looks again this often, since the namespace may become public or the token's key a reader. */
const LOCKED_EVERY_MS = 5000;

export class NamespaceView {
  token = "";
  /** The last entry to show, or null to follow the end. @type {number | null} */
  until = null;
  /** @type {{policy: Policy, hash: string, until: number} | null} */
  #known = null;
  /** When the token was last refused, by `performance.now()`, unless it has been taken since. @type {number | null} */
  #refusedAt = null;
  #left = false;
  /** When it was last read, or else opened, by `performance.now()`. */
  #answeredAt = performance.now();

  /** @param {string} id */
  constructor(id) {
    this.id = id;
    this.#clear();
    byId("unlock").hidden = true;
  }

  /** Answers that are still on their way will not be shown. */
  leave() {
    this.#left = true;
    warn();
    this.#clear();
  }

  /** @param {string} token */
  unlock(token) {
    [this.token, this.#refusedAt] = [token, null];
    this.#answeredAt = performance.now();
  }

  /** It rests on the overview, since a stalled committee answers nothing. @param {Overview} overview */
  showStall({ committees }) {
    if (this.#refusedAt !== null || performance.now() - this.#answeredAt < CURRENT_MS) return warn();
    const committee = owner(this.id, committees);
    const old = byId("policy").hasChildNodes() && html("p", {}, "What follows was read earlier.");
    if (!committee || !isStalled(committee)) return warn(html("h2", {}, "Its committee has not answered yet"), old);
    const cause = html("p", {}, "Its committee ", label(committee.prefix), " takes no writes and serves no reads.");
    warn(html("h2", { class: "bad" }, "This namespace is stalled"), cause, members(committee), old);
  }

  /** @param {NodeRow[]} nodes */
  async refresh(nodes) {
    if (this.#refusedAt !== null && performance.now() - this.#refusedAt < LOCKED_EVERY_MS) return;
    const token = this.token;
    try {
      await this.#load(token, nodes);
    } catch (error) {
      if (!(error instanceof Problem)) throw error;
      if (!this.#left && token === this.token) this.#explain(error);
    }
  }

  /** @type {(token: string, nodes: NodeRow[]) => Promise<void>} */
  async #load(token, nodes) {
    const path = `v1/ns/${this.id}`;
    /** @type {[Place, {policy_hash: string, era?: number, committee: string}]} */
    const [place, head] = await Promise.all([get(path), get(`${path}/head`, token)]);
    // A recovery freezes a namespace with no entry.
    const hash = `${head.policy_hash} ${head.era}`;
    // Under a soft close, any write may move the closing time.
    const mayBeExtended = this.#known?.policy.extend_ms && this.#known.policy.last_seq < place.last_seq;
    if (this.#known?.hash !== hash || mayBeExtended || Date.now() > this.#known.until) {
      /** @type {Policy} */
      const policy = await get(`${path}/policy`, token);
      const closesAt = policy.closes_at && !policy.closed ? Date.parse(policy.closes_at) : Infinity;
      this.#known = { policy, hash, until: Math.min(closesAt, Date.now() + POLICY_EVERY_MS) };
    }
    const { policy } = this.#known;
    const to = Math.min(Math.max(policy.first_seq, this.until ?? Infinity), place.last_seq);
    const entries = policy.deleted_at === null ? await this.#read(policy, to, token) : [];
    if (this.#left) return;
    this.#answered();
    this.#refusedAt = null;
    if (byId("unlock").contains(document.activeElement)) byId("namespace").focus({ preventScroll: true });
    byId("unlock").hidden = true;
    if (policy.public) remember(this.id, policy.name);
    else forget(this.id);
    this.#title(policy.name);
    show("policy", html("div", { class: "pair" }, settings(policy, place, head.committee, nodes), keys(policy)));
    show("entries", this.#entries(entries, policy.first_seq, to, place.last_seq));
  }

  /**
   * The page that ends at `to`. It raises `policy.first_seq` if a retention has raised the floor.
   * @type {(policy: Policy, to: number, token: string) => Promise<Entry[]>}
   */
  async #read(policy, to, token) {
    /** @type {Entry[]} */
    const entries = [];
    // An answer ends early if its payloads are large.
    for (let from = Math.max(policy.first_seq, to - PAGE_ENTRIES + 1); from <= to;) {
      try {
        /** @type {{entries: Entry[], next: number}} */
        const page = await get(`v1/ns/${this.id}/entries?from=${from}&to=${to}`, token);
        if (!page.entries.length) break;
        entries.push(...page.entries);
        from = page.next;
      } catch (error) {
        if (!(error instanceof Problem && error.floor && error.floor > from)) throw error;
        from = policy.first_seq = error.floor;
      }
    }
    return entries;
  }

  #answered() {
    this.#answeredAt = performance.now();
    warn();
  }

  /** @param {Problem} problem */
  #explain({ code, message }) {
    this.#known = null;
    // These pass, and `showStall` says meanwhile that the page is old.
    if (["trimmed", "deleted", "timeout", "unavailable", "busy"].includes(code)) return;
    this.#answered();
    if (code === "not_reader") forget(this.id);
    /** @type {Record<string, string>} */
    const refusals = {
      not_reader: this.token ? "That token does not let you read this namespace." : "This namespace is private.",
      token_expired: "That token has expired.",
      bad_request: "That is not a token. Paste it whole.",
    };
    this.#clear();
    const isLocked = code in refusals;
    this.#refusedAt = isLocked ? performance.now() : null;
    byId("unlock").hidden = !isLocked;
    if (isLocked) show("locked", refusals[code]);
    else
      show(
        "policy",
        html(
          "p",
          { class: "alert" },
          code === "no_namespace" ? "This network has no namespace with that ID." : `It cannot be read: ${message}`,
        ),
      );
  }

  #clear() {
    this.#title(seen.get(this.id) ?? "Namespace");
    show("policy");
    show("entries");
  }

  /** @param {string} name */
  #title(name) {
    show(
      "title",
      html("a", { href: "#" }, "← Network"),
      html("h1", {}, name || "Unnamed"),
      html("code", { class: "quiet" }, this.id),
    );
  }

  /** @type {(entries: Entry[], first: number, to: number, last: number) => Element} */
  #entries(entries, first, to, last) {
    // A link that leads nowhere stays a link, so that it keeps the focus.
    /** @type {(text: string, until: number | "", enabled: boolean) => Element} */
    const link = (text, until, enabled) =>
      enabled
        ? html("a", { href: `#${this.id}/${until}` }, text)
        : html("a", { class: "quiet", role: "link", "aria-disabled": "true", tabindex: -1 }, text);
    const hasOlder = to - PAGE_ENTRIES >= first;
    const links = [
      link("First", first + PAGE_ENTRIES - 1, hasOlder),
      link("Older", to - PAGE_ENTRIES, hasOlder),
      link("Newer", to + PAGE_ENTRIES, to < last),
      this.until === null ? link("Pause", to, true) : link("Follow", "", true),
    ];
    const rows = entries
      .toReversed()
      .map((entry) => [
        count(entry.seq),
        new Date(entry.time).toISOString().replace("T", " ").slice(0, -1),
        entry.kind.replace("_", " "),
        entry.signer && keyLabel(entry.signer),
        payload(entry),
      ]);
    const list = table(
      [
        ["Number", "number"],
        ["Time, UTC", "tight"],
        ["Kind", "tight"],
        ["Signer", "tight"],
        ["Data", "payload"],
      ],
      rows,
    );
    const heading = html(
      "h2",
      {},
      "Entries",
      html("span", { class: "quiet" }, `${count(last)} in all`),
      html("nav", {}, ...links),
    );
    return html("section", {}, heading, rows.length ? html("div", { class: "wide" }, list) : note("Its data is gone."));
  }
}

/** Says why the page is not current, and dims it. With no `notice` it is current. @param {Child[]} notice */
function warn(...notice) {
  show("stall", notice.length > 0 && html("section", { class: "stall" }, ...notice));
  for (const part of ["policy", "entries"]) byId(part).classList.toggle("stale", notice.length > 0);
}

/** @param {Entry} entry */
function payload({ kind, data, data_b64, keys }) {
  const text = keys ? withPrintedKeys(data ?? "", keys) : (data ?? data_b64 ?? "");
  const cut = text.length - PAYLOAD_CHARACTERS;
  const remark = (/** @type {string} */ words) => html("span", { class: "quiet" }, words);
  const body = html(kind === "data" ? "code" : "i", {}, text.slice(0, PAYLOAD_CHARACTERS));
  return html(
    "span",
    {},
    data_b64 !== undefined && remark("Base64: "),
    body,
    cut > 0 && remark(` … ${counted(cut, "more character")}`),
  );
}

// One namespace's policy and entries, read through the HTTP API with whatever rights the token gives.

import { Problem, get } from "./api.js";
import { byId, count, counted, html, note, short, show, table } from "./dom.js";
import { remember } from "./known.js";

/** @import {Entry, NodeRow, Policy} from "./api.js" */
/** @import {Child} from "./dom.js" */

/** @typedef {{last_seq: number, members: string[], leader: string | null}} Place */

const PAGE_ENTRIES = 25;
const PAYLOAD_CHARACTERS = 1000;
/** The node replays every policy entry to answer, so the page asks only when the policy changes, and for a retention's floor. */
const POLICY_EVERY_MS = 30_000;

export class NamespaceView {
  token = "";
  /** The last entry to show, or null to follow the end. @type {number | null} */
  until = null;
  /** @type {{policy: Policy, hash: string, until: number} | null} */
  #known = null;
  #refused = false;
  #left = false;

  /** @param {string} id */
  constructor(id) {
    this.id = id;
    this.#clear();
    byId("unlock").hidden = true;
  }

  /** Answers that are still on their way will not be shown. */
  leave() {
    this.#left = true;
    this.#clear();
  }

  /** @param {string} token */
  unlock(token) {
    [this.token, this.#refused] = [token, false];
  }

  /** @param {NodeRow[]} nodes */
  async refresh(nodes) {
    if (this.#refused) return;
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
    /** @type {[Place, {policy_hash: string, committee: string}]} */
    const [place, head] = await Promise.all([get(path), get(`${path}/head`, token)]);
    if (this.#known?.hash !== head.policy_hash || Date.now() > this.#known.until) {
      /** @type {Policy} */
      const policy = await get(`${path}/policy`, token);
      const closesAt = policy.closes_at && !policy.closed ? Date.parse(policy.closes_at) : Infinity;
      this.#known = { policy, hash: head.policy_hash, until: Math.min(closesAt, Date.now() + POLICY_EVERY_MS) };
    }
    const { policy } = this.#known;
    const to = Math.max(policy.first_seq, Math.min(this.until ?? Infinity, place.last_seq));
    /** @type {Entry[]} */
    const entries = [];
    // An answer ends early if its payloads are large.
    for (let from = Math.max(policy.first_seq, to - PAGE_ENTRIES + 1); policy.deleted_at === null && from <= to;) {
      /** @type {{entries: Entry[], next: number}} */
      const page = await get(`${path}/entries?from=${from}&to=${to}`, token);
      if (!page.entries.length) break;
      entries.push(...page.entries);
      from = page.next;
    }
    if (this.#left) return;
    if (byId("unlock").contains(document.activeElement)) byId("namespace").focus({ preventScroll: true });
    byId("unlock").hidden = true;
    if (policy.public) remember(this.id, policy.name);
    this.#title(policy.name);
    show("policy", html("div", { class: "pair" }, settings(policy, place, head.committee, nodes), keys(policy)));
    show("entries", this.#entries(entries, policy.first_seq, to, place.last_seq));
  }

  /** @param {Problem} problem */
  #explain({ code, message }) {
    this.#known = null;
    if (code === "trimmed" || code === "deleted") return;
    /** @type {Record<string, string>} */
    const refusals = {
      not_reader: this.token ? "That token does not let you read this namespace." : "This namespace is private.",
      token_expired: "That token has expired.",
      bad_request: "That is not a token. Paste it whole.",
    };
    this.#clear();
    this.#refused = code in refusals;
    byId("unlock").hidden = !this.#refused;
    if (this.#refused) show("locked", refusals[code]);
    else
      show(
        "policy",
        html(
          "p",
          { class: "alert" },
          code === "no_namespace"
            ? "This network has no namespace with that ID."
            : `Its committee does not answer: ${message}`,
        ),
      );
  }

  #clear() {
    this.#title("Namespace");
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
        entry.signer && short(entry.signer),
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

/** @param {Entry} entry */
function payload({ kind, data, data_b64 }) {
  const text = data ?? data_b64 ?? "";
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

/** @type {(policy: Policy, place: Place, committee: string, nodes: NodeRow[]) => Element} */
function settings(policy, { members, leader }, committee, nodes) {
  const closing = policy.closes_at ? `, until ${policy.closes_at}` : "";
  const kept = [
    policy.max_age_ms !== null && `for ${counted(policy.max_age_ms / 1000, "second")}`,
    policy.max_bytes !== null && `up to ${counted(policy.max_bytes, "byte")}`,
    policy.first_seq > 1 && `from entry ${count(policy.first_seq)}`,
  ];
  const chips = members.map((name) =>
    nodes.some((node) => node.name === name && node.up === false)
      ? html("span", { class: "chip warn" }, `${name} does not answer`)
      : html("span", { class: name === leader ? "chip leader" : "chip" }, name, name === leader && " leads"),
  );
  /** @type {[string, Child][]} */
  const rows = [
    ["Readers", policy.public ? "Anybody" : "Granted keys only"],
    [
      "Writers",
      policy.deleted_at !== null
        ? `None: deleted at ${count(policy.deleted_at)}`
        : policy.closed
          ? "None: closed"
          : (policy.open ? "Any key that is not revoked" : "Granted keys only") + closing,
    ],
    ["Owners", policy.owners.length > 1 ? `Any ${policy.threshold} of ${policy.owners.length} keys` : "One key"],
    ["Recovery", policy.recovery ? short(policy.recovery) : "None"],
    ["Data is kept", kept.filter(Boolean).join(", ") || "For ever"],
    [
      policy.own_committee ? "Own committee" : "Committee",
      html(
        "div",
        { class: "chips" },
        html("code", { title: committee }, committee.replace(/^(.{8}).+\//, "$1…/")),
        ...chips,
      ),
    ],
  ];
  const list = html("dl", {}, ...rows.flatMap(([term, value]) => [html("dt", {}, term), html("dd", {}, value)]));
  return html(
    "section",
    {},
    html("h2", {}, "Policy", html("span", { class: "quiet" }, `at entry ${count(policy.last_seq)}`)),
    list,
  );
}

/** @param {Policy} policy */
function keys({ keys, key_count }) {
  const rows = keys.map(({ key, roles, revoked_at }) => [
    html("code", { title: key }, key.slice(0, 32), "…"),
    revoked_at === null
      ? roles.join(", ") || "no rights"
      : html("span", { class: "bad" }, `revoked at ${count(revoked_at)}`),
  ]);
  const shown = keys.length < key_count ? `${count(keys.length)} of ${count(key_count)}` : count(key_count);
  return html(
    "section",
    {},
    html("h2", {}, "Keys", html("span", { class: "quiet" }, shown)),
    html("div", { class: "scroll keys" }, table([["Key"], ["Roles"]], rows)),
  );
}

// A namespace's settings and keys.

import { label } from "./committees.js";
import { count, counted, html, note, short, table } from "./dom.js";
import { keyLabel } from "./key.js";

/** @import {Limits, NodeRow, Place, Policy, Rate} from "./api.js" */
/** @import {Child} from "./dom.js" */

/** @param {number} ms */
const seconds = (ms) => counted(ms / 1000, "second");

/** @param {Limits} limits */
function limits({ max_payload, writes_per_key, bytes_per_key }) {
  /** @type {(rate: Rate | null, unit: string) => string | null} */
  const each = (rate, unit) => rate && `${counted(rate.amount, unit)} a key in ${seconds(rate.per_ms)}`;
  const size = max_payload !== null && `${counted(max_payload, "byte")} a write`;
  return [size, each(writes_per_key, "write"), each(bytes_per_key, "byte")].filter(Boolean).join("; ") || "None";
}

/** @param {Policy} policy */
function closing({ closed, closes_at, extend_ms, close_by, frozen }) {
  if (frozen) return "Not known while it is frozen";
  if (closed) return closes_at ? `Closed at ${closes_at}` : "Closed";
  if (closed === null) return "It may have closed: the data that would tell is gone";
  const soft = extend_ms !== null && `a write keeps it open for ${seconds(extend_ms)}`;
  const parts = [closes_at, soft, close_by && `by ${close_by} at the latest`];
  return parts.filter(Boolean).join("; ") || "No time is set";
}

/** @param {Policy} policy */
function writers({ deleted_at, frozen, shut, closed, open }) {
  if (deleted_at !== null) return `None: deleted at ${count(deleted_at)}`;
  if (frozen) return "None: frozen after a recovery, until its owners run `keelway ns resume`";
  if (closed) return "None: closed";
  if (shut) return "Its owners only: shut after a recovery, until they open it with `keelway ns resume`";
  return open ? "Any key that is not revoked" : "Granted keys only";
}

/** @type {(policy: Policy, place: Place, committee: string, nodes: NodeRow[]) => Element} */
export function settings(policy, { members, leader }, committee, nodes) {
  const kept = [
    policy.max_age_ms !== null && `for ${seconds(policy.max_age_ms)}`,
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
    ["Readers", policy.public ? "Anybody" : policy.frozen || policy.shut ? "Its owners only" : "Granted keys only"],
    ["Writers", writers(policy)],
    ["Closing", closing(policy)],
    ["Limits", limits(policy)],
    ["Guests' limits", limits(policy.guest_limits ?? policy)],
    ["Atomic batches", policy.batches ? "Taken" : "Not taken"],
    ["Withdrawals", policy.withdrawals ? "Keys may leave, and inviters withdraw" : "By owners and admins only"],
    ["Owners", policy.owners.length > 1 ? `Any ${policy.threshold} of ${policy.owners.length} keys` : "One key"],
    ["Recovery", policy.recovery ? short(policy.recovery) : "None"],
    ["Data is kept", kept.filter(Boolean).join(", ") || "For ever"],
    [policy.own_committee ? "Own committee" : "Committee", html("div", { class: "chips" }, label(committee), ...chips)],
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
export function keys({ keys, key_count }) {
  const rows = keys.map(({ key, roles, revoked_at }) => [
    keyLabel(key, 32),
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
    keys.length < key_count && note(html("code", {}, "keelway ns policy NS --keys"), " lists them all."),
  );
}

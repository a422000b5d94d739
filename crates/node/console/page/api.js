// The calls that the page makes, all to the node that served it.

/**
 * @typedef {{name: string, operator: string, site: string, up: boolean | null, seats: number, leads: number}} NodeRow
 * @typedef {"no_quorum" | "no_leader" | "degraded" | "wrong_clock" | "healthy"} Health
 * @typedef {{prefix: string, health: Health, members: string[], leader: string | null, absent: string[],
 *   gated: string[], advice: string[], moving: boolean}} Committee
 * @typedef {{id: string, name: string | null, leader: string, writes_per_s: number, p99_us: number}} Hot
 * @typedef {{id: string, name: string | null, points: [second: number, entries: number, p99_us: number | null][]}} Series
 * @typedef {{network: string, node: string, time: number, writes_per_s: number, nodes: NodeRow[],
 *   health: Partial<Record<Health, number>>, committees: Committee[], hottest: Hot[], series: Series[],
 *   warnings: string[], silences: string[]}} Overview
 * @typedef {{amount: number, per_ms: number}} Rate
 * @typedef {{max_payload: number | null, writes_per_key: Rate | null, bytes_per_key: Rate | null}} Limits
 * @typedef {Limits & {name: string, last_seq: number, first_seq: number, owners: string[], threshold: number,
 *   recovery: string | null, public: boolean, open: boolean, closed: boolean | null, closes_at: string | null,
 *   deleted_at: number | null, max_age_ms: number | null, max_bytes: number | null, own_committee: boolean,
 *   extend_ms: number | null, close_by: string | null, guest_limits: Limits | null,
 *   batches: boolean, withdrawals: boolean,
 *   frozen: boolean, shut: boolean, key_count: number, keys: {key: string, roles: string[], revoked_at: number | null}[]}} Policy
 * @typedef {{last_seq: number, members: string[], leader: string | null}} Place
 * @typedef {{seq: number, time: number, kind: string, signer: string | null, data?: string, data_b64?: string,
 *   keys?: string[]}} Entry
 */

/** Longer than the node's own time-out, whose answer says more. */
const PATIENCE_MS = 15_000;

/** An error that the node explained. */
export class Problem extends Error {
  /** @param {{code: string, message: string, floor?: number}} body */
  constructor({ code, message, floor }) {
    super(message);
    this.code = code;
    this.floor = floor;
  }
}

/**
 * The token goes in a header, so that it stays out of addresses and logs.
 * @template T
 * @param {string} path From the node's root.
 * @returns {Promise<T>}
 */
export async function get(path, token = "") {
  const headers = new Headers(token ? { authorization: `Bearer ${encodeURIComponent(token)}` } : {});
  const answer = await fetch(`../${path}`, { headers, cache: "no-store", signal: AbortSignal.timeout(PATIENCE_MS) });
  const body = await answer.json();
  if (!answer.ok) throw new Problem(body);
  return body;
}

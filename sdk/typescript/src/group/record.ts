/**
 * The payloads of a group's entries. Every client must read each alike, or two workers could hold one share.
 * `vectors/groups.json` has the cases.
 */

import { printPlace } from "../feed.js";
import { LIMITS } from "../format/types.js";
import { parseCursor } from "../reader.js";

export const SHARES = 64;

export interface Member {
  fence: number;
  shares: number[];
  lease_ms: number;
  /** The log time at which its lease ends. */
  until: number;
  /** Whether it has called its shares done only because it follows them. */
  follows?: boolean;
}

export type GroupRecord =
  | { op: "begin"; places: string[]; sizes: Record<string, number>; forget?: string[] }
  | { op: "claim"; worker: string; lease_ms: number; shares: number[]; own_places?: boolean }
  | { op: "save"; worker: string; fence: number; places: string[]; done: boolean; as_of?: number }
  | { op: "leave"; worker: string }
  | { op: "seek"; places: string[] }
  | {
      op: "snapshot";
      at: number;
      part: number;
      parts: number;
      workers: Record<string, Member>;
      done_at: number[];
      era: number;
      doubts_until?: number;
      last_join?: number;
      own_places?: boolean;
      places: string[];
      starts?: string[];
    };

type Check = (value: unknown) => boolean;
const isText: Check = (value) => typeof value === "string";
const isFlag: Check = (value) => typeof value === "boolean";
const isObject = (value: unknown): value is Record<string, unknown> =>
  typeof value === "object" && value !== null && !Array.isArray(value);
const isBelow =
  (limit: number): Check =>
  (value) =>
    Number.isInteger(value) && 0 <= Number(value) && Number(value) < limit;
const listOf =
  (check: Check): Check =>
  (value) =>
    Array.isArray(value) && value.every(check);
const mapOf =
  (check: Check): Check =>
  (value) =>
    isObject(value) && Object.values(value).every(check);
const perhaps =
  (check: Check): Check =>
  (value) =>
    value === undefined || check(value);
const has =
  (fields: Record<string, Check>): Check =>
  (value) =>
    isObject(value) && Object.entries(fields).every(([name, check]) => check(value[name]));

const isWhole = isBelow(2 ** 53);
const [places, shares, lease_ms] = [listOf(isText), listOf(isBelow(SHARES)), isBelow(2 ** 32)];
const CHECKS = new Map<unknown, Check>([
  ["begin", has({ places, sizes: mapOf(isWhole), forget: perhaps(places) })],
  ["claim", has({ worker: isText, lease_ms, shares, own_places: perhaps(isFlag) })],
  ["save", has({ worker: isText, fence: isWhole, places, done: isFlag, as_of: perhaps(isWhole) })],
  ["leave", has({ worker: isText })],
  ["seek", has({ places })],
  [
    "snapshot",
    has({
      at: isWhole,
      part: isWhole,
      parts: isWhole,
      workers: mapOf(has({ fence: isWhole, shares, lease_ms, until: isWhole, follows: perhaps(isFlag) })),
      done_at: listOf(isWhole),
      era: isBelow(2 ** 32),
      doubts_until: perhaps(isWhole),
      last_join: perhaps(isWhole),
      own_places: perhaps(isFlag),
      places,
      starts: perhaps(places),
    }),
  ],
]);

const utf8 = new TextDecoder("utf-8", { ignoreBOM: true });

/** Whether a text is a cursor as a reader prints it. */
function isPrinted(text: string): boolean {
  try {
    const [ns, place] = [...parseCursor(text, "a record")][0]!;
    // In Rust these roots stand for `ahead` and `listed`, and are printed so.
    if (place.root === "ff".repeat(32) || place.root === "fe".repeat(32)) return false;
    const isSound = (place.lineage ?? []).every(
      ({ era, first }, at, all) =>
        era <= place.era! && era > (all[at - 1]?.era ?? -1) && first > (all[at - 1]?.first ?? 0),
    );
    return isSound && printPlace(ns, place) === text && isWhole(place.seq) && place.era! <= LIMITS.era;
  } catch {
    return false;
  }
}

/** Any other payload is passed over, and so is a place that is no cursor. */
export function parseRecord(payload: Uint8Array): GroupRecord | undefined {
  const text = utf8.decode(payload);
  // Languages differ in how they decode and sort other text.
  if (/[\\\x80-\uffff]/.test(text)) return undefined;
  let record;
  try {
    record = JSON.parse(text) as GroupRecord;
  } catch {
    return undefined;
  }
  if (!CHECKS.get(record?.op)?.(record)) return undefined;
  if (record.op !== "claim" && record.op !== "leave") record.places = record.places.filter(isPrinted);
  if (record.op === "snapshot") record.starts &&= record.starts.filter(isPrinted);
  return record;
}

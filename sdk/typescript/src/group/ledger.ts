/**
 * What a group's log adds up to: who holds which shares, and each namespace's place. It depends only on the entries
 * and their times, so every worker gets the same answer. `docs/groups.md` has the rules.
 */

import { jsonOf } from "../app-reader.js";
import type { Entry } from "../format/page.js";
import { CURSOR_LINE } from "../reader.js";

const SHARES = 64;
/** This many cursors fit one payload. */
const PLACES_PER_RECORD = 4096;
/** A fence is its entry's number, plus this for each era. */
const FENCES_PER_ERA = 2 ** 40;

/** The shares that a worker holds. It ends as a whole when any of them goes to another worker. */
export interface Claim {
  /** Every later claim in the group has a higher one. */
  fence: number;
  shares: number[];
}

interface Member extends Claim {
  lease_ms: number;
  /** The log time at which its lease ends. */
  until: number;
}

export type GroupRecord =
  | { op: "claim"; worker: string; lease_ms: number; shares: number[] }
  | { op: "save"; worker: string; fence: number; places: string[]; done: boolean }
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
      places: string[];
    };

type Check = (value: unknown) => boolean;
const isText: Check = (value) => typeof value === "string";
const isBelow =
  (limit: number): Check =>
  (value) =>
    Number.isInteger(value) && 0 <= Number(value) && Number(value) < limit;
const isWhole = isBelow(2 ** 53);
const listOf =
  (check: Check): Check =>
  (value) =>
    Array.isArray(value) && value.every(check);
const arePlaces = listOf((value) => typeof value === "string" && CURSOR_LINE.test(value));
const FIELDS = new Map<unknown, Record<string, Check>>([
  ["claim", { worker: isText, lease_ms: isBelow(2 ** 32), shares: listOf(isBelow(SHARES)) }],
  [
    "save",
    { worker: isText, fence: isWhole, places: arePlaces, done: (value) => typeof value === "boolean" },
  ],
  ["leave", { worker: isText }],
  ["seek", { places: arePlaces }],
  [
    "snapshot",
    {
      at: isWhole,
      part: isWhole,
      parts: isWhole,
      workers: Boolean,
      done_at: listOf(isWhole),
      era: isWhole,
      places: arePlaces,
    },
  ],
]);

/** Any other payload is passed over. */
export function recordOf(entry: Entry): GroupRecord | undefined {
  const json = jsonOf(entry) as Record<string, unknown> | null | undefined;
  const fields = FIELDS.get(json?.op);
  return fields && Object.entries(fields).every(([name, check]) => check(json![name]))
    ? (json as GroupRecord)
    : undefined;
}

/** The share that a namespace is in. A cursor serves as well. */
export const shareOf = (ns: string): number => parseInt(ns.slice(62, 64), 16) % SHARES;

/** At least one list, each of which fits a record. */
export function inRecords(places: string[]): string[][] {
  const length = Math.floor(places.length / PLACES_PER_RECORD) + 1;
  return Array.from({ length }, (_, at) =>
    places.slice(at * PLACES_PER_RECORD, (at + 1) * PLACES_PER_RECORD),
  );
}

export class Ledger {
  /** The last entry that it has taken. */
  seq = 0;
  /** That of the last `resume`. */
  era = 0;
  workers = new Map<string, Member>();
  readonly places = new Map<string, string>();
  /** For each share, the last entry that called it done. */
  doneAt = Array<number>(SHARES).fill(0);

  /** The ledger after entry `seq`, if these records hold its whole snapshot. */
  static restore(seq: number, records: (GroupRecord | undefined)[]): Ledger | undefined {
    const [ledger, found] = [new Ledger(), new Set<number>()];
    for (const record of records) {
      if (record?.op !== "snapshot" || record.at !== seq) continue;
      Object.assign(ledger, {
        seq,
        era: record.era,
        doneAt: record.done_at,
        workers: new Map(Object.entries(record.workers)),
      });
      ledger.setPlaces(record.places);
      if (found.add(record.part).size === record.parts) return ledger;
    }
    return undefined;
  }

  take(seq: number, time: number, record: GroupRecord | undefined): void {
    this.seq = seq;
    for (const [worker, { until }] of this.workers) if (until <= time) this.workers.delete(worker);
    if (record?.op === "claim") {
      const { worker, lease_ms } = record;
      this.workers.delete(worker);
      const shares = this.unheld().filter((share) => record.shares.includes(share));
      this.workers.set(worker, {
        fence: this.era * FENCES_PER_ERA + seq,
        shares,
        lease_ms,
        until: time + lease_ms,
      });
    } else if (record?.op === "save") {
      const member = this.workers.get(record.worker);
      if (member?.fence !== record.fence) return;
      member.until = time + member.lease_ms;
      this.setPlaces(record.places.filter((cursor) => member.shares.includes(shareOf(cursor))));
      // Those that it owes to a newcomer are for that one to finish, from its own places.
      const kept = this.due(record.worker).filter((share) => member.shares.includes(share));
      if (record.done) for (const share of kept) this.doneAt[share] = seq;
    } else if (record?.op === "leave") {
      this.workers.delete(record.worker);
    } else if (record?.op === "seek") {
      this.workers.clear();
      this.setPlaces(record.places);
    }
  }

  /**
   * What a worker should hold now. Each keeps its shares up to an even part, and they fill up from the free ones in
   * the order of their IDs, so no two ask for the same.
   */
  due(worker: string): number[] {
    const [all, free] = [[...new Set([worker, ...this.workers.keys()])].sort(), this.unheld()];
    const parts = all.map((one, rank) => {
      const part = Math.floor(SHARES / all.length) + Number(rank < SHARES % all.length);
      const kept = this.workers.get(one)?.shares.slice(0, part) ?? [];
      return [...kept, ...free.splice(0, part - kept.length)];
    });
    return parts[all.indexOf(worker)]!.sort((a, b) => a - b);
  }

  snapshot(): GroupRecord[] {
    const workers = Object.fromEntries(this.workers);
    const state = structuredClone({ at: this.seq, workers, done_at: this.doneAt, era: this.era });
    const lists = inRecords([...this.places.values()].sort());
    return lists.map((places, part) => ({ op: "snapshot", ...state, part, parts: lists.length, places }));
  }

  private setPlaces(cursors: string[]): void {
    for (const cursor of cursors) this.places.set(cursor.slice(0, 64), cursor);
  }

  private unheld(): number[] {
    const held = new Set([...this.workers.values()].flatMap(({ shares }) => shares));
    return [...Array(SHARES).keys()].filter((share) => !held.has(share));
  }
}

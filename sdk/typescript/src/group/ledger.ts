/**
 * What a group's log adds up to: who holds which shares, and each namespace's place. It depends only on the entries
 * and their times, so every worker gets the same answer. Rust's `group/record.rs` has the rules.
 */

import type { Resumed } from "../app-starts.js";
import type { Place } from "../feed.js";
import { parseCursor } from "../reader.js";
import { type GroupRecord, type Member, SHARES } from "./record.js";

/** This many cursors fit one payload. */
const PLACES_PER_RECORD = 2048;
/** A fence is its entry's number, plus this for each era. */
const FENCES_PER_ERA = 2 ** 40;

/** The shares that a worker holds. It ends as a whole when any of them goes to another worker. */
export interface Claim {
  /** Every later claim in the group has a higher one. */
  fence: number;
  shares: number[];
}

/** The share that a namespace is in. A cursor serves as well. */
export const shareOf = (ns: string): number => parseInt(ns.slice(62, 64), 16) % SHARES;

/** At least one list, each of which fits a record. */
export function inRecords<T>(places: T[], most = PLACES_PER_RECORD): T[][] {
  const length = Math.floor(places.length / most) + 1;
  return Array.from({ length }, (_, at) => places.slice(at * most, (at + 1) * most));
}

export class Ledger {
  /** The last entry that it has taken. */
  seq = 0;
  /** That of the last `resume`. */
  era = 0;
  /** The time of the first seek since, and the largest until then. It is 0 if the log had no record to lose. */
  private doubtsUntil = 0;
  /** The last claim of a worker that had none. */
  lastJoin = 0;
  /** Whether the last worker to claim keeps its own places, of which these are then only copies. */
  hasOwnPlaces = false;
  workers = new Map<string, Member>();
  readonly places = new Map<string, string>();
  /** Where the group began or was last moved to, or nothing for entry 0. No worker's copy of a place is one. */
  private readonly starts = new Map<string, string>();
  /** For each start that may still move past a trim, the last entry from before the group. */
  readonly older = new Map<string, number>();
  /** For each share, the entry as of which it was last called done. */
  doneAt = Array<number>(SHARES).fill(0);

  /** The ledger after entry `seq`, if these records hold its whole snapshot. */
  static restore(seq: number, records: (GroupRecord | undefined)[]): Ledger | undefined {
    const [ledger, found] = [new Ledger(), new Set<number>()];
    for (const record of records) {
      if (record?.op !== "snapshot" || record.at !== seq) continue;
      Object.assign(ledger, {
        seq,
        era: record.era,
        doubtsUntil: record.doubts_until ?? 0,
        lastJoin: record.last_join ?? 0,
        hasOwnPlaces: record.own_places ?? false,
        doneAt: record.done_at,
        workers: new Map(Object.entries(record.workers)),
      });
      ledger.setPlaces(record.places);
      ledger.setStarts(record.starts ?? []);
      if (found.add(record.part).size === record.parts) return ledger;
    }
    return undefined;
  }

  /** The recovery that may have taken commits with it. Places that are kept elsewhere did not go back. */
  get doubted(): Resumed | undefined {
    return this.doubtsUntil > 0 && !this.hasOwnPlaces ? { era: this.era, time: this.doubtsUntil } : undefined;
  }

  place(ns: string): Place | undefined {
    return parseCursor(this.places.get(ns) ?? "", "the group").get(ns);
  }

  allPlaces(): Map<string, Place> {
    return parseCursor([...this.places.values()].join("\n"), "the group");
  }

  start(ns: string): Place | undefined {
    return parseCursor(this.starts.get(ns) ?? "", "the group").get(ns);
  }

  /** Takes a `resume`. A new group has one as its second entry, and has lost nothing. */
  resume(seq: number, era: number): void {
    if (era <= this.era) return;
    [this.era, this.doubtsUntil] = [era, seq > 2 ? Number.MAX_SAFE_INTEGER : 0];
    this.older.clear();
  }

  take(seq: number, time: number, record: GroupRecord | undefined): void {
    this.seq = seq;
    for (const [worker, { until }] of this.workers) if (until <= time) this.drop(worker);
    if (record?.op === "begin") {
      for (const copy of record.forget ?? [])
        if (this.places.get(copy.slice(0, 64)) === copy)
          for (const kept of [this.places, this.starts]) kept.delete(copy.slice(0, 64));
      for (const cursor of record.places) {
        const ns = cursor.slice(0, 64);
        if (this.places.has(ns)) continue;
        this.places.set(ns, cursor);
        const { seq, isMark } = this.place(ns)!;
        if (seq > 0 && !isMark) this.starts.set(ns, cursor);
        if (ns in record.sizes) this.older.set(ns, record.sizes[ns]!);
      }
    } else if (record?.op === "claim") {
      const { worker, lease_ms } = record;
      if (!this.endClaim(worker)) this.lastJoin = seq;
      this.hasOwnPlaces = record.own_places ?? false;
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
      member.follows ||= record.done && !record.as_of;
      const places = record.places.filter((cursor) => member.shares.includes(shareOf(cursor)));
      this.setStarts(places.filter((cursor) => this.passesTrim(cursor)));
      this.setPlaces(places);
      // Those that it owes to a newcomer are for that one to finish, from its own places.
      const kept = this.due(record.worker).filter((share) => member.shares.includes(share));
      if (record.done) for (const share of kept) this.doneAt[share] = record.as_of || seq;
    } else if (record?.op === "leave") {
      this.drop(record.worker);
    } else if (record?.op === "seek") {
      for (const worker of this.workers.keys()) this.drop(worker);
      this.doneAt.fill(0);
      this.doubtsUntil = Math.min(this.doubtsUntil, time);
      this.setStarts(record.places);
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
    const state = structuredClone({
      at: this.seq,
      workers,
      done_at: this.doneAt,
      era: this.era,
      doubts_until: this.doubtsUntil,
      last_join: this.lastJoin,
      own_places: this.hasOwnPlaces,
    });
    const lists = inRecords([...this.places.values()].sort(), PLACES_PER_RECORD / 2);
    const startOf = (cursor: string) => this.starts.get(cursor.slice(0, 64)) ?? [];
    return lists.map((places, part) => ({
      op: "snapshot",
      ...state,
      part,
      parts: lists.length,
      places,
      starts: places.flatMap(startOf),
    }));
  }

  private passesTrim(cursor: string): boolean {
    const ns = cursor.slice(0, 64);
    const place = this.older.has(ns) && parseCursor(cursor, "the group").get(ns)!;
    return place && place.root === undefined && !place.isAhead && place.seq <= this.older.get(ns)!;
  }

  private setStarts(cursors: string[]): void {
    for (const cursor of cursors) this.starts.set(cursor.slice(0, 64), cursor);
  }

  private setPlaces(cursors: string[]): void {
    for (const cursor of cursors) {
      this.places.set(cursor.slice(0, 64), cursor);
      this.older.delete(cursor.slice(0, 64));
    }
  }

  /** One that goes may have failed with a first batch in hand, so no start moves after that. */
  private drop(worker: string): void {
    if (this.endClaim(worker)) this.older.clear();
  }

  /** Returns whether the worker had one. */
  private endClaim(worker: string): boolean {
    const member = this.workers.get(worker);
    if (member?.follows) for (const share of member.shares) this.doneAt[share] = 0;
    return this.workers.delete(worker);
  }

  private unheld(): number[] {
    const held = new Set([...this.workers.values()].flatMap(({ shares }) => shares));
    return [...Array(SHARES).keys()].filter((share) => !held.has(share));
  }
}

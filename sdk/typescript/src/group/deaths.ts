/** Finds an entry that kills each worker which gets it. Rust's `group/deaths.rs` has the rules. */

import { cutsOf, isWork, type Piece } from "../app-pieces.js";
import type { Entry } from "../format/page.js";
import { parseCursor } from "../reader.js";
import type { Ledger } from "./ledger.js";
import { numberOf } from "./memos.js";
import type { GroupRecord } from "./record.js";

/** The most writes in a batch at each level of suspicion from 1. Each death raises the level. */
const MOST_WRITES = [256, 16, 1];
const LONE_DEATHS = 3;
/** How long after a lease has run out the workers are wary. */
const WARY_MS = 60_000;
export const DEATHS_ERROR = `${LONE_DEATHS} workers died while they had only this`;

/** An entry of the group's log that names a worker's batch, until its next such entry or claim. It is no record. */
export interface Trying {
  op: "trying";
  worker: string;
  /** The level of suspicion, should the worker die. */
  level: number;
  /** By namespace, twice the number of the batch's last entry, and one more for a notice. */
  last: Record<string, number>;
}

/** A proxy says that a worker has `died` as it leaves for a caller that is gone. That counts as the end of its lease. */
function hintIn({ text }: Entry): Trying | { died: string } | undefined {
  try {
    const hint = JSON.parse(text) as Trying & { died?: unknown };
    if (typeof hint.died === "string") return { died: hint.died };
    const isWhole = [hint.level, ...Object.values(hint.last)].every(Number.isSafeInteger);
    return isWhole && typeof hint.worker === "string" ? hint : undefined;
  } catch {
    return undefined;
  }
}

export class Deaths {
  private lastLapse: number | undefined;
  private readonly trying = new Map<string, Trying>();
  /** By namespace, the batch that a worker had as it died. It is cleared if that worker turns out to be alive. */
  private readonly suspicions = new Map<string, Trying>();

  /** Takes an entry of the group's log, before the `ledger` has it. */
  see(ledger: Ledger, entry: Entry, record: GroupRecord | undefined): void {
    const { trying, suspicions } = this;
    for (const [worker, { until }] of ledger.workers) if (until <= entry.time) this.lose(worker, entry.time);
    if (record?.op === "leave") trying.delete(record.worker);
    else if (record?.op === "claim") {
      trying.delete(record.worker);
      for (const [ns, { worker }] of suspicions) if (worker === record.worker) suspicions.delete(ns);
    } else if (record?.op === "save" && suspicions.size > 0) {
      for (const [ns, { seq }] of parseCursor(record.places.join("\n"), "the places"))
        if ((suspicions.get(ns)?.last[ns] ?? Infinity) <= 2 * seq) suspicions.delete(ns);
    } else if (record?.op === "seek") {
      for (const all of [trying, suspicions]) all.clear();
      this.lastLapse = undefined;
    } else if (!record) {
      const hint = hintIn(entry);
      if (hint && "op" in hint) trying.set(hint.worker, hint);
      else if (hint) this.lose(hint.died, entry.time);
    }
  }

  private lose(worker: string, time: number): void {
    const batch = this.trying.get(worker);
    if (batch) for (const ns of Object.keys(batch.last)) this.suspicions.set(ns, batch);
    this.trying.delete(worker);
    this.lastLapse = time;
  }

  /**
   * What a worker must write before it gives a batch, if anything. To `withhold` it is to halve it, or to give up the one
   * write that is left. `now` is the latest time in the group's log.
   */
  care(worker: string, batch: Piece[], now: number): Trying | "withhold" | undefined {
    const lapse = this.lastLapse;
    if (lapse === undefined) return undefined;
    const work = batch.filter((piece) => isWork(piece) && !piece.after.isMark);
    let [level, writes] = [0, 0];
    for (const piece of work) {
      const suspicion = this.suspicions.get(piece.ns);
      if (suspicion && numberOf(piece, 0) <= suspicion.last[piece.ns]!)
        level = Math.max(level, suspicion.level);
      writes += cutsOf(piece).length + 1;
    }
    const smallness = MOST_WRITES.filter((most) => writes <= most).length;
    const wasThere = work.some(({ entries }) => (entries[0]?.time ?? 0) <= lapse);
    if (smallness < Math.min(level, MOST_WRITES.length) || level >= MOST_WRITES.length + LONE_DEATHS)
      return "withhold";
    if (level === 0 && !(wasThere && now <= lapse + WARY_MS)) return undefined;
    const last = Object.fromEntries(work.map((piece) => [piece.ns, numberOf(piece, -1)]));
    return { op: "trying", worker, level: Math.max(level, smallness) + 1, last };
  }
}

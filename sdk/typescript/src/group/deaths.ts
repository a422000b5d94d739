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
  /** Whether the sink has taken other data since a worker died with this. */
  is_proved: boolean;
  /** By namespace, twice the number of the batch's last entry, and one more for a notice. */
  last: Record<string, number>;
}

function tryingIn({ text }: Entry): Trying | undefined {
  try {
    const trying = JSON.parse(text) as Trying;
    const isWhole = [trying.level, ...Object.values(trying.last)].every(Number.isSafeInteger);
    return isWhole && typeof trying.worker === "string" ? trying : undefined;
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
      const batch = tryingIn(entry);
      if (batch) trying.set(batch.worker, batch);
    }
  }

  private lose(worker: string, time: number): void {
    const batch = this.trying.get(worker);
    if (batch) for (const ns of Object.keys(batch.last)) this.suspicions.set(ns, batch);
    this.trying.delete(worker);
    this.lastLapse = time;
  }

  /** Whether a worker has died with one write of this namespace alone. The others then go first. */
  isDire(ns: string): boolean {
    return (this.suspicions.get(ns)?.level ?? 0) > MOST_WRITES.length;
  }

  /**
   * What a worker must write before it gives a batch, if anything. To `withhold` it is to halve it, or to give up the one
   * write that is left. `now` is the latest time in the group's log. The worker `hasTaken` data under its present claim.
   */
  care(worker: string, batch: Piece[], now: number, hasTaken: boolean): Trying | "withhold" | undefined {
    const lapse = this.lastLapse;
    if (lapse === undefined) return undefined;
    const work = batch.filter((piece) => isWork(piece) && !piece.after.isMark);
    let [level, wasProved, writes] = [0, false, 0];
    for (const piece of work) {
      const one = this.suspicions.get(piece.ns);
      if (one && one.level > level && numberOf(piece, 0) <= one.last[piece.ns]!)
        [level, wasProved] = [one.level, one.is_proved];
      writes += cutsOf(piece).length + 1;
    }
    const smallness = MOST_WRITES.filter((most) => writes <= most).length;
    const wasThere = work.some(({ entries }) => (entries[0]?.time ?? 0) <= lapse);
    const isKiller = wasProved && level >= MOST_WRITES.length + LONE_DEATHS;
    if (isKiller || smallness < Math.min(level, MOST_WRITES.length)) return "withhold";
    if (level === 0 && !(wasThere && now <= lapse + WARY_MS)) return undefined;
    const last = Object.fromEntries(work.map((piece) => [piece.ns, numberOf(piece, -1)]));
    const is_proved = wasProved || (level > 0 && hasTaken);
    return { op: "trying", worker, level: Math.max(level, smallness) + 1, is_proved, last };
  }
}

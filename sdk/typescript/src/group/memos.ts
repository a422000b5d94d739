/**
 * What a worker notes in the group's log for its successors, and in no caller's places.
 *
 * It notes that it gives an entry or a notice up before it writes the dead letter, so whoever takes over writes the
 * letter too and asks no sink. It also notes a bound on the time of a last bid that has been dropped, since only a
 * head that is one extension later proves a soft close.
 */

import { droppedIds, givenUpId } from "../app-notes.js";
import { isWork, type Piece } from "../app-pieces.js";
import { markAt } from "../app-starts.js";
import type { Stamp } from "../closing-bounds.js";
import { printPlace } from "../feed.js";
import type { Ledger } from "./ledger.js";

/** An entry of the group's log that says why something is about to be given up. It is no record, so the ledger passes over it. */
export interface Cause {
  op: "cause";
  ns: string;
  error: string;
}

export function causeIn(payload: Uint8Array): Cause | undefined {
  try {
    const cause = JSON.parse(new TextDecoder().decode(payload)) as Partial<Cause>;
    return typeof cause.ns === "string" && typeof cause.error === "string" ? (cause as Cause) : undefined;
  } catch {
    return undefined;
  }
}

/** A note's ID, and its cursor. */
type Note = [string, string];

const note = (id: string, number: number, era?: number): Note => [id, printPlace(id, markAt(number, era))];

/** Twice the number of one of a piece's entries, and one more for its notice. */
export function numberOf({ entries, after }: Piece, at: 0 | -1): number {
  const entry = entries.at(at);
  return entry ? 2 * entry.seq : 2 * after.seq + 1;
}

/** The note which says that a piece's first write, or its notice, is given up. A loss in the catalog has none. */
export function givingUp(piece: Piece): Note | undefined {
  const { ns, after } = piece;
  return isWork(piece) && !after.isMark ? note(givenUpId(ns), numberOf(piece, 0), after.era) : undefined;
}

export function hasGivenUp(ledger: Ledger, piece: Piece): boolean {
  const given = givingUp(piece);
  return given !== undefined && ledger.places.get(given[0]) === given[1];
}

/** What ends that note, if the group is to go on after entry `seq`. A seek ends it at any place. */
export function goingOn(ledger: Ledger, ns: string, seq = Infinity): Note | undefined {
  const number = ledger.place(givenUpId(ns))?.seq;
  return number && Math.floor(number / 2) <= seq ? note(givenUpId(ns), 0) : undefined;
}

export function droppedData(ledger: Ledger, ns: string): Stamp | undefined {
  const [time, entry] = droppedIds(ns).map((id) => ledger.place(id));
  if (!time || !entry || time.era !== entry.era) return undefined;
  return { seq: entry.seq, era: entry.era ?? 0, time: time.seq, isExact: false };
}

/** They must be saved in this order. A later bound also holds for the entry that an earlier note names. */
export const dropped = (ns: string, { seq, era, time }: Stamp): string[] =>
  droppedIds(ns).map((id, at) => note(id, at === 0 ? time : seq, era)[1]);

/**
 * What a reader of an app keeps among its consumer's cursors, beside the places.
 *
 * Other readers' places may be kept with those, and be handed in with them. So each note has an ID of its own, which no
 * namespace has. One holds the catalog's mark, and one for each lister of a namespace says that it is this app's.
 * A group keeps those of the listers in its log.
 */

import { sha256 } from "#platform";
import { type AsOf, type Leeway, markAt } from "./app-starts.js";
import type { Place } from "./feed.js";
import { type Hash, toBytes } from "./format/codec.js";
import { toHex } from "./format/hash.js";

const id = (words: string) => toHex(sha256(toBytes(words)) as Hash);

export const markId = (catalog: string): string => id(`keelway app ${catalog}`);
/** That of the note whose number is the time at which the first read started, if that had yet to come. */
export const sinceId = (catalog: string): string => id(`keelway since ${catalog}`);
export const memberId = (catalog: string, ns: string): string => id(`keelway app ${catalog} ${ns}`);

/** The first half of a lister's ID. The note's number is the time of that key's first listing. */
export const listerStem = (catalog: string, ns: string): string =>
  id(`keelway lister ${catalog} ${ns}`).slice(0, 32);

/** For a start that is yet to be found. Its number is twice the time, and one more for `last`. */
export const memberNote = ({ time, hasLast }: AsOf): Place => markAt(2 * time + Number(hasLast));

/** The start that an earlier read has left to be found. */
export const leewayIn = (note: Place, place: Place): Leeway | undefined =>
  note.seq > 0 && place.seq === 0
    ? { older: 0, asOf: { time: Math.floor(note.seq / 2), hasLast: note.seq % 2 === 1, isLate: true } }
    : undefined;

const inShareOf = (ns: string, words: string) => id(words).slice(0, 62) + ns.slice(62);

/** That of the note which says that a namespace's close has been told. It is in that namespace's share. */
export const closedId = (ns: string): string => inShareOf(ns, `keelway closed ${ns}`);

/** That of the note whose number is a namespace's last letter in the namespace `dead`. It is in the same share. */
export const letterId = (dead: string, ns: string): string => inShareOf(ns, `keelway letter ${dead} ${ns}`);

/** That of the note whose number is twice that of what the group is giving up in a namespace, and one more for a notice. */
export const givenUpId = (ns: string): string => inShareOf(ns, `keelway given up ${ns}`);

/** Those of the notes with a bound on the time of a namespace's last data, and with that entry's number. */
export const droppedIds = (ns: string): string[] =>
  ["time", "entry"].map((what) => inShareOf(ns, `keelway dropped ${what} ${ns}`));

/** A recovery, or a seek to an earlier place, has the close told again. */
export const isTold = (note: Place | undefined, place: Place): boolean =>
  !!note?.isMark && note.seq <= place.seq && (note.era ?? 0) >= (place.era ?? 0);

/** That of the note whose number is the time at which a group began, if it began with the next entries. */
export const beganId = (): string => id("keelway began");

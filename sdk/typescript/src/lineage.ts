/**
 * Where the eras of a reader's entries began.
 *
 * A second recovery can lose the first one's `resume`, and with it the log's only record of where that era parted
 * from the one before. So the reader keeps that record, in its cursor.
 */

import type { Entry } from "./format/page.js";
import { namedEra } from "./format/write.js";

/** Eras that wrote a history, oldest first, each with its first number. */
export type Lineage = readonly { era: number; first: number }[];

/** How many eras a cursor remembers. */
const ERAS = 16;

/** That of entries which were all written in era 0. */
export const ORIGINAL: Lineage = [{ era: 0, first: 1 }];

/** The era in which an entry lets a frozen namespace go on: that of a `resume`, or the one that a takeover names. */
export function resumedEra(entry: Entry): number {
  if (entry.kind !== "resume" && entry.kind !== "recover") return 0;
  const { action, order } = entry.write;
  if (action.kind === "change" && action.change.kind === "resume") return action.change.era;
  return namedEra(order);
}

/** That of the same history with these later entries. */
export const lineageAfter = (lineage: Lineage, entries: Entry[]): Lineage =>
  entries.reduce((all, entry) => {
    const era = resumedEra(entry);
    return era > all.at(-1)!.era ? [...all, { era, first: beginsAt(entry, all.at(-1)!.first) }] : all;
  }, lineage);

/**
 * The first number of the era that an entry begins, after one that began at `former`. It may name an earlier entry as
 * the last that was kept. Those between them were held back until then, and may not be what an earlier era saved.
 */
function beginsAt({ seq, write: { order } }: Entry, former: number): number {
  return order.kind === "since" && former <= order.seq && order.seq < seq ? order.seq + 1 : seq;
}

/** The entries that begin eras. */
export function thawsIn(entries: Entry[]): Entry[] {
  let era = 0;
  return entries.filter((entry) => resumedEra(entry) > era && (era = resumedEra(entry)));
}

/**
 * The last entry before an atomic batch whose end was lost, if this `resume` follows the trimmed start of one. It says
 * so by also expecting its number.
 */
export const cutAfter = ({ write: { order, expectSeq } }: Entry): number =>
  order.kind === "since" && expectSeq !== null ? order.seq : Infinity;

/** The entry after which a reader goes on that keeps those up to `kept`. It passes over a batch that was cut. */
export function goesOnAfter(entries: Entry[], kept: number): number {
  const isCut = (entry: Entry) => cutAfter(entry) === kept;
  return Math.max(kept, (thawsIn(entries).find(isCut)?.seq ?? 0) - 1);
}

export const upTo = (lineage: Lineage, seq: number): Lineage =>
  lineage.filter(({ first }) => first <= Math.max(1, seq));

/**
 * Up to which number a log is known to have the entries that a reader was given in `era`.
 *
 * A log is an era's own from its `resume` up to a later one. A log that was recovered from a copy with no such
 * `resume` may have parted from that era's anywhere, but for the entries that an earlier era wrote.
 */
export function sharedEntries(log: Lineage, era: number, read: Lineage = []): number {
  const lastOf = (lineage: Lineage, era: number) => {
    const at = lineage.findIndex((one) => one.era === era);
    return at < 0 ? 0 : (lineage[at + 1]?.first ?? Infinity) - 1;
  };
  return Math.max(lastOf(log, era), ...read.map(({ era }) => Math.min(lastOf(read, era), lastOf(log, era))));
}

export const printLineage = (lineage: Lineage): string =>
  lineage
    .slice(-ERAS)
    .map(({ era, first }) => `~${era}.${first}`)
    .join("");

export const parseLineage = (text: string): Lineage =>
  Array.from(text.matchAll(/(\d+)\.(\d+)/g), ([, era, first]) => ({
    era: Number(era),
    first: Number(first),
  }));

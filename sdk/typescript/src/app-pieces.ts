/** What one namespace adds to a batch, and how that is cut when a worker rejects it. */

import { closedId } from "./app-notes.js";
import { markAt } from "./app-starts.js";
import type { Place } from "./feed.js";
import { toHex } from "./format/hash.js";
import type { Entry, OpenPage } from "./format/page.js";
import { upTo } from "./lineage.js";

/** What a worker is told of a namespace, beside its entries. */
export type Notice = { ns: string; seq: number } & (
  | {
      /** It has closed, and the worker has had all its data, of which none comes after `seq`. */
      kind: "closed";
      /** It is unknown if the last data has been dropped. */
      time: number | null;
    }
  | {
      /** Entries `first` to `seq` were trimmed before the group had dealt with them. */
      kind: "missed";
      first: number;
    }
  | {
      /** What the worker rejected at `seq` is in the dead-letter namespace, and the group goes on after it. */
      kind: "dead_letter";
      error: string;
    }
);

/** Consecutive entries or one notice. It has neither if only the start has moved. */
export interface Piece {
  ns: string;
  entries: Entry[];
  page?: OpenPage | undefined;
  notice?: Notice;
  before: Place;
  after: Place;
  /** Whether the consumer is done with the namespace's close after this. */
  tellsClose?: boolean;
  /** The note of the namespace's last dead letter, with its ID. It is stored with the place. */
  letter?: [string, Place] | undefined;
  /** How often its first write, or its notice, has been rejected by itself. */
  tries?: number | undefined;
}

/** Whether it has anything that can become a dead letter. */
export const isWork = ({ entries, notice }: Piece): boolean =>
  entries.length > 0 || (notice !== undefined && notice.kind !== "dead_letter");

/** The counts of entries after which it may be cut, in order. No cut lies within an atomic batch. */
export const cutsOf = ({ entries }: Piece): number[] =>
  [...entries.keys()].filter(
    (count) => count > 0 && (entries[count]!.before === 0 || !entries[count]!.batch),
  );

/** Its first entries, and the rest. */
export function cutAt(piece: Piece, count: number): [Piece, Piece] {
  const { ns, entries, page, after, letter } = piece;
  const { seq } = entries[count - 1]!;
  const lineage = after.lineage && upTo(after.lineage, seq);
  const between = { seq, root: toHex(page!.rootAt(seq)), era: after.era, lineage };
  return [
    { ...piece, entries: entries.slice(0, count), after: between },
    { ns, entries: entries.slice(count), page, before: between, after, letter },
  ];
}

/** The places that it moves. */
export function placesOf({ ns, after, tellsClose, letter }: Piece): [string, Place][] {
  const places: [string, Place][] = [[ns, after]];
  if (tellsClose) places.push([closedId(ns), markAt(after.seq, after.era)]);
  return letter ? [...places, letter] : places;
}

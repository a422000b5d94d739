/** How far this client has seen each namespace, so that its view never goes backward within an era. */

import { eraOf } from "./format/decree.js";
import type { Certified, Head } from "./format/types.js";

/** At least this many of the most recently used namespaces are remembered, and at most twice that. */
const NAMESPACES = 65_536;

/** How far a namespace has come. Any log of a later era is ahead of every log of an earlier one. */
export interface Height {
  era: number;
  size: number;
}

export const NOTHING: Height = { era: 0, size: 0 };
export const isBelow = (a: Height, b: Height): boolean => (a.era === b.era ? a.size < b.size : a.era < b.era);
export const heightOf = ({ item, certificate }: Certified<Head>): Height => ({
  era: eraOf(certificate.statement),
  size: item.size,
});

interface Seen {
  height: Height;
  /** The last dropped entry, if a read has just ended at a trim. */
  trimmed?: Height;
  /** The highest head. */
  head?: Height & { root: string };
}

export class View {
  private recent = new Map<string, Seen>();
  private older = new Map<string, Seen>();

  /** The highest from any receipt or head. */
  height(ns: string): Height {
    return this.seen(ns).height;
  }

  noteTrim(ns: string, trimmed: Height): void {
    this.seen(ns).trimmed = trimmed;
  }

  /** That entry, if its number is `seq`. */
  takeTrim(ns: string, seq: number): Height | undefined {
    const seen = this.seen(ns);
    const { trimmed } = seen;
    if (trimmed?.size !== seq) return undefined;
    delete seen.trimmed;
    return trimmed;
  }

  raise(ns: string, height: Height): void {
    const seen = this.seen(ns);
    if (isBelow(seen.height, height)) seen.height = height;
  }

  /** Takes in a certified head. Returns false if one of the same era and size had another root. */
  witness(head: Certified<Head>): boolean {
    const [{ ns, root }, height] = [head.item, heightOf(head)];
    this.raise(ns, height);
    const seen = this.seen(ns);
    if (!seen.head || isBelow(seen.head, height)) seen.head = { ...height, root };
    return isBelow(height, seen.head) || seen.head.root === root;
  }

  private seen(ns: string): Seen {
    let seen = this.recent.get(ns);
    if (!seen) {
      if (this.recent.size >= NAMESPACES) [this.older, this.recent] = [this.recent, new Map<string, Seen>()];
      this.recent.set(ns, (seen = this.older.get(ns) ?? { height: NOTHING }));
    }
    return seen;
  }
}

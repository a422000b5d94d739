/** How far this client has seen each namespace, so that its view never goes backward. */

import type { Head } from "./format/types.js";

/** At least this many of the most recently used namespaces are remembered, and at most twice that. */
const NAMESPACES = 65_536;

interface Seen {
  size: number;
  /** The largest head. */
  head?: Head;
}

export class View {
  private recent = new Map<string, Seen>();
  private older = new Map<string, Seen>();

  /** The highest number from any receipt or head. */
  size(ns: string): number {
    return this.seen(ns).size;
  }

  raise(ns: string, size: number): void {
    const seen = this.seen(ns);
    seen.size = Math.max(seen.size, size);
  }

  /** Takes in a certified head. Returns false if one of the same size had another root. */
  witness(head: Head): boolean {
    this.raise(head.ns, head.size);
    const seen = this.seen(head.ns);
    if (!seen.head || seen.head.size < head.size) seen.head = head;
    return seen.head.size !== head.size || seen.head.root === head.root;
  }

  private seen(ns: string): Seen {
    let seen = this.recent.get(ns);
    if (!seen) {
      if (this.recent.size >= NAMESPACES) [this.older, this.recent] = [this.recent, new Map<string, Seen>()];
      this.recent.set(ns, (seen = this.older.get(ns) ?? { size: 0 }));
    }
    return seen;
  }
}

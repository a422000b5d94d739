/** Whether so many answers have contradicted the client that it is no longer one node's fault. */

import type { Urls } from "./urls.js";

/** It takes an answer for each known node, within these bounds. */
const [FEWEST, MOST] = [2, 3];

export class Agreement {
  private answers = 0;
  private readonly urls = new Set<string | undefined>();

  /** Counts an answer from `url`. One URL is enough only if the client has no other way. */
  isReachedWith(url: string | undefined, known: Urls): boolean {
    this.urls.add(url);
    const needed = Math.min(MOST, Math.max(FEWEST, known.count));
    return ++this.answers >= needed && (this.urls.size > 1 || known.isOnlyWay(url));
  }
}

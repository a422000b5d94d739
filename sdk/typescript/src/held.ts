/**
 * Stays with a node that holds writes back because their committee is full.
 *
 * Another node would have to hold them too, and every move sends them all again. So a client whose write has waited for
 * a second asks which committees' writes are being held, and does not count those waits against the node.
 * Nothing proves the answer, so it excuses a write for a bounded time, and leaves half of its time-out for other nodes.
 */

import { bitsOf } from "./format/types.js";
import type { OpenWrite } from "./lane.js";
import type { Link } from "./link.js";

const QUESTION = { kind: "cancel", tag: Number.MAX_SAFE_INTEGER - 2 } as const;
const ASK_MS = { after: 1000, every: 500 };
const LONGEST_EXCUSE_MS = 16_000;
const MOST_COMMITTEES = 256;

export class Held {
  private askAt = 0;
  private hasAsked = false;

  constructor(private readonly link: Link) {}

  /** Asks the node, if it is time to. It has owed an answer to some write since then. */
  tick(since: number): void {
    const now = performance.now();
    if (now < Math.max(since + ASK_MS.after, this.askAt)) return;
    [this.askAt, this.hasAsked] = [now + ASK_MS.every, true];
    this.link.send(QUESTION);
  }

  hear(committees: string[], writes: Iterable<OpenWrite>): void {
    if (!this.hasAsked) return;
    this.hasAsked = false;
    const [now, named] = [performance.now(), committees.slice(0, MOST_COMMITTEES)];
    const found = new Map<string, boolean>();
    for (const write of writes) {
      if (!found.has(write.ns)) found.set(write.ns, this.isAmong(named, write.ns));
      if (!found.get(write.ns) || (write.sentAt ?? write.declinedAt) === undefined) continue;
      const until = write.excuse?.until ?? now + Math.min(LONGEST_EXCUSE_MS, (write.giveUpAt - now) / 2);
      write.excuse = { until, at: Math.min(now, until) };
    }
  }

  /** A child that the client knows of is not its parent. */
  private isAmong(committees: string[], ns: string): boolean {
    const [bits, known] = [bitsOf(ns, 256), this.link.directory.committee(ns)];
    return committees.some((committee) => committee.length >= known.length && bits.startsWith(committee));
  }
}

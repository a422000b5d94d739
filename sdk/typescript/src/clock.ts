/**
 * The network's time, which sets deadlines and tokens' expiries whatever the local clock says.
 *
 * It starts from a node's `Hello` and runs on the monotonic clock. Each committee keeps its own time,
 * so a correction applies to one committee only.
 */

import { bitsOf } from "./format/types.js";

/** How many committees' corrections are kept. */
const CORRECTIONS = 1024;
/** How far a node's word alone may put a deadline ahead of the local clock. */
const BELIEVED_AHEAD_MS = 240_000;

export class Clock {
  private heard: number | undefined;
  private readonly corrections = new Map<string, number>();

  hear(time: number): void {
    this.heard = time - performance.now();
  }

  correct(committee: string, time: number): void {
    if (this.corrections.size === CORRECTIONS) this.corrections.clear();
    this.corrections.set(committee, time - performance.now());
  }

  /** The best guess. */
  time(ns?: string): number {
    const offset = (ns === undefined ? undefined : this.correction(ns)) ?? this.heard;
    return offset === undefined ? Date.now() : Math.floor(offset + performance.now());
  }

  /**
   * A guess that errs early when the node's clock and the local one disagree. A deadline that is too
   * early gets a certified refusal, after which it is safe to sign again. One that is too late leaves
   * the write able to land.
   */
  earlyTime(ns: string): number {
    const time = this.time(ns);
    return this.correction(ns) === undefined ? Math.min(time, Date.now() + BELIEVED_AHEAD_MS) : time;
  }

  private correction(ns: string): number | undefined {
    if (this.corrections.size === 0) return undefined;
    for (let bits = bitsOf(ns, 256); ; bits = bits.slice(0, -1)) {
      if (bits === "" || this.corrections.has(bits)) return this.corrections.get(bits);
    }
  }
}

/**
 * How many policies a client fetches at once. One may be tens of megabytes, and all else waits behind its pages. So each
 * is reckoned as large as the recent ones, and the first as large ones.
 */

import { settledBy } from "./clock.js";

const BYTES_AT_ONCE = 4 << 20;
const AT_ONCE = { least: 2, first: 4 };
/** If no page comes for this long, the turns are with committees that are down, and nobody waits for them. */
const PATIENCE_MS = 3000;

export class PolicyTurns {
  private open = 0;
  private bytes = BYTES_AT_ONCE / AT_ONCE.first;
  private readonly waiting = new Set<() => void>();
  /** When a turn last began or had a page, by `performance.now()`. */
  private movedAt = 0;

  /** Runs `fetch` in its turn. After each page, that says how many bytes it has had in all. */
  async run<T>(timeoutMs: number, fetch: (heard: (bytes: number) => void) => Promise<T>): Promise<T> {
    await this.take(Math.min(timeoutMs, PATIENCE_MS));
    let had = 0;
    try {
      return await fetch((bytes) => {
        [had, this.bytes, this.movedAt] = [bytes, Math.max(this.bytes, bytes), performance.now()];
      });
    } finally {
      this.open--;
      this.bytes = Math.max(had, 0.75 * this.bytes);
      this.pass();
    }
  }

  private async take(patienceMs: number): Promise<void> {
    let begin = () => {};
    const begun = new Promise<void>((resolve) => {
      begin = () => (this.waiting.delete(begin), this.open++, resolve());
    });
    this.waiting.add(begin);
    this.pass();
    while (this.waiting.has(begin)) {
      if (performance.now() >= this.movedAt + patienceMs) begin();
      else await settledBy(begun, this.movedAt + patienceMs);
    }
  }

  private pass(): void {
    for (const begin of this.waiting) {
      if (this.open >= AT_ONCE.least && (this.open + 1) * this.bytes > BYTES_AT_ONCE) return;
      this.movedAt = performance.now();
      begin();
    }
  }
}

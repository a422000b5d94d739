/** What has been measured of the link, and the waits that follow from it. */

/** A message of this size or more may keep a slow link silent for longer than a ping may take. */
export const BULK_BYTES = 32 << 10;

const LONGEST_BACKOFF_MS = 1000;
const SHORTEST_LIMIT_MS = 1000;
/** A wait may be this many times what was measured. */
const MARGIN = 3;
/** A longer round trip counts as this, so that one stall does not make the client patient for minutes. */
const LONGEST_ROUND_TRIP_MS = 10_000;
/** A round trip counts half after this long, and a rate is forgotten. */
const FADE_MS = 30_000;
/** The slowest link that is allowed for, which is 384 kbit/s. */
export const SLOWEST_BYTES_PER_MS = 48;

/** How long to wait before another try, given a node's hint. */
export function backoffMs(tries: number, hintMs = 0): number {
  const wait = Math.min(LONGEST_BACKOFF_MS, Math.max(10 * 2 ** tries, 2 * hintMs));
  return (wait * (1 + Math.random())) / 2;
}

/** The speed of one direction, from the large messages that it has carried. */
export class Rate {
  private bytes = 0;
  private ms = 0;
  private measuredAt = -Infinity;

  measure(bytes: number, ms: number): void {
    if (bytes < BULK_BYTES) return;
    const kept = this.bytesPerMs === undefined ? 0 : 0.5;
    this.bytes = kept * this.bytes + bytes;
    this.ms = kept * this.ms + ms;
    this.measuredAt = performance.now();
  }

  forget(): void {
    this.measuredAt = -Infinity;
  }

  /** How much the link carries in this time. It is `Infinity` while nothing is measured. */
  bytesIn(ms: number): number {
    return ms * (this.bytesPerMs ?? Infinity);
  }

  /** How long a message of this size may take. */
  limitMs(bytes: number): number {
    return bytes / Math.max(SLOWEST_BYTES_PER_MS, (this.bytesPerMs ?? 0) / MARGIN);
  }

  private get bytesPerMs(): number | undefined {
    return performance.now() - this.measuredAt < FADE_MS ? this.bytes / Math.max(1, this.ms) : undefined;
  }
}

export class Pace {
  readonly up = new Rate();
  readonly down = new Rate();
  private slowest = { ms: 0, at: 0 };

  roundTrip(ms: number): void {
    if (ms > this.slowestMs)
      this.slowest = { ms: Math.min(ms, LONGEST_ROUND_TRIP_MS), at: performance.now() };
  }

  /** How long a small message may wait for its answer. A quick answer does not shorten it: only time does. */
  get limitMs(): number {
    return Math.max(SHORTEST_LIMIT_MS, MARGIN * this.slowestMs);
  }

  /** The slowest recent round trip. */
  get slowestMs(): number {
    return this.slowest.ms / 2 ** ((performance.now() - this.slowest.at) / FADE_MS);
  }
}

/**
 * Keeps a backlog in the client while a node says that it is full.
 *
 * A refusal puts a brake on its namespace. Its writes then wait here, and each answer lets out one and a little more.
 * That surplus doubles in every round trip without a refusal, and the brake goes with the backlog.
 * In an overload a round trip may take seconds, but a full node says so at once. So once refusals have ended, further
 * writes go by the clock, twice as many each time.
 * Namespaces that were not refused pass, unless many of their committee were. Other committees always do.
 * A namespace may have a committee that the client has yet to hear of, so the newest of those held is tried now and then.
 */

/** Whether a node's hint comes with a full queue. Other hints concern one write or its key. */
export const isFullHint = (ms: number): boolean => ms >= 50 && ms <= 100;

const SURPLUS = { first: 1 / 8, most: 4 };
/** With so many of its namespaces refused, a committee is braked as a whole. */
const MANY_NAMESPACES = 16;
/** So many writes go when none has gone for a while, and so many on a new connection. */
const WRITES = { probe: 4, first: 1024 };
const PROBE_EVERY_MS = 100;
/** A brake on a whole committee remembers which so many of its writes are the newest. */
const NEWEST_KEPT = 64;
/** An empty brake stays for this long after a refusal, by when the refused write is back. */
const LINGER_MS = 250;
/** So many writes go by the clock once the brake has lingered, and at most so many at each later probe's time. */
const EASED_WRITES = { first: 2, most: 4096 };

/** One namespace's writes. Those that have been sent before are the oldest, and go first. */
interface Line<T> {
  again: T[];
  fresh: T[];
  /** The next to go, in reverse. */
  due: T[];
}

class Brake<T> {
  readonly refused = new Set<string>();
  refusedAt = 0;
  /** In the order of their turns. */
  readonly lines = new Map<string, Line<T>>();
  allowance = 0;
  surplus = SURPLUS.first;
  /** The write whose answer ends the round trip. */
  marker: T | undefined;
  probeAt = 0;
  /** How many writes go by the clock next, and when. */
  eased = EASED_WRITES.first;
  easeAt = 0;
  /** Those in their order, and when the next may go. */
  readonly newest: T[] = [];
  tryAt = 0;

  covers(ns: string): boolean {
    return this.refused.size >= MANY_NAMESPACES || this.refused.has(ns);
  }

  /** A namespace's next write. Its turn then comes after the others'. */
  take(ns: string): T | undefined {
    const line = this.lines.get(ns);
    if (!line) return undefined;
    if (line.due.length === 0) line.due = line.fresh.splice(0).reverse();
    while (line.again.length > 0) line.due.push(line.again.pop()!);
    const write = line.due.pop();
    this.lines.delete(ns);
    if (line.due.length + line.fresh.length > 0) this.lines.set(ns, line);
    return write;
  }
}

export class Brakes<T extends { ns: string; tag: number }> {
  private readonly brakes = new Map<string, Brake<T>>();

  /** `send` says whether the write was still open, and `hasRoom` whether the socket takes more. */
  constructor(
    private readonly committeeOf: (ns: string) => string,
    private readonly send: (write: T) => boolean,
    private readonly hasRoom = () => true,
  ) {}

  refused({ ns }: T): void {
    const brake = this.brakes.get(this.committeeOf(ns)) ?? new Brake<T>();
    this.brakes.set(this.committeeOf(ns), brake);
    if (!brake.covers(ns)) brake.refused.add(ns);
    [brake.surplus, brake.marker, brake.refusedAt] = [SURPLUS.first, undefined, performance.now()];
    brake.probeAt = brake.refusedAt + PROBE_EVERY_MS;
    [brake.eased, brake.easeAt] = [EASED_WRITES.first, brake.refusedAt + LINGER_MS];
    // What a full socket has left of a new connection's allowance would only be refused too.
    if (brake.lines.size > 0) brake.allowance = Math.min(brake.allowance, WRITES.probe);
  }

  /** A write that was sent has been answered or given up, which leaves its place to another. */
  closed(write: T): void {
    const brake = this.on(write);
    if (!brake) return;
    if (brake.marker === write)
      [brake.surplus, brake.marker] = [Math.min(SURPLUS.most, 2 * brake.surplus), undefined];
    brake.allowance += 1 + brake.surplus;
  }

  /** A write has yet to be answered. Its answer will let out another, so no probe is needed. */
  awaits(write: T): void {
    const brake = this.on(write);
    if (brake) brake.probeAt = performance.now() + PROBE_EVERY_MS;
  }

  /** Takes a write that is due to be sent, if it must wait for `release`. */
  holds(write: T, wasSent: boolean): boolean {
    const brake = this.on(write);
    if (!brake) return false;
    const { lines, refused, newest } = brake;
    if (refused.size >= MANY_NAMESPACES) {
      newest.splice(newest.findLastIndex(({ tag }) => tag < write.tag) + 1, 0, write);
      if (newest.length > NEWEST_KEPT) newest.shift();
    }
    const line = lines.get(write.ns) ?? { again: [], fresh: [], due: [] };
    lines.set(write.ns, line);
    (wasSent ? line.again : line.fresh).push(write);
    return true;
  }

  /** Lets out what may go. */
  release(): void {
    for (const [committee, brake] of this.brakes) {
      const now = performance.now();
      if (brake.easeAt <= now) {
        brake.allowance += brake.eased;
        [brake.eased, brake.easeAt] = [Math.min(EASED_WRITES.most, 2 * brake.eased), now + PROBE_EVERY_MS];
      }
      if (brake.probeAt <= now)
        [brake.allowance, brake.marker] = [Math.max(brake.allowance, WRITES.probe), undefined];
      while (brake.tryAt <= now && brake.newest.length > 0) {
        const write = brake.take(brake.newest.pop()!.ns);
        if (write && this.send(write)) brake.tryAt = now + PROBE_EVERY_MS;
      }
      for (const ns of brake.lines.keys()) {
        if (brake.allowance < 1 || !this.hasRoom()) break;
        const write = brake.take(ns)!;
        if (!this.send(write)) continue;
        brake.allowance--;
        brake.probeAt = now + PROBE_EVERY_MS;
        brake.marker ??= write;
      }
      if (brake.lines.size === 0 && brake.refusedAt + LINGER_MS <= now) this.brakes.delete(committee);
    }
  }

  /** The connection is gone, and with it the answers that would have let writes out. */
  rewind(): void {
    for (const brake of this.brakes.values())
      [brake.allowance, brake.surplus, brake.marker] = [WRITES.first, 1, undefined];
  }

  private on({ ns }: T): Brake<T> | undefined {
    const brake = this.brakes.size > 0 ? this.brakes.get(this.committeeOf(ns)) : undefined;
    return brake?.covers(ns) ? brake : undefined;
  }
}

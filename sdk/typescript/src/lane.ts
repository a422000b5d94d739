/**
 * Writes that must land in order. A lone write is a lane of one.
 *
 * Each names the one before it as `after`, so the committee keeps the order whatever the network does.
 * Sending in order only saves time: once one write is turned away, so are all those behind it, and the
 * lane lets those answers drain before it goes back and sends them again.
 */

import type { Action, WriteId } from "./format/types.js";
import type { Signed, Signer } from "./format/write.js";
import { backoffMs, type Link } from "./link.js";
import type { Doubt, Outcome, Written } from "./outcome.js";

/** How much longer than its back-off a lane waits for the answers still under way. */
const DRAIN_MS = 250;

/** A write that the client signs, with a deadline by the network's time. */
export interface Draft {
  key: Signer | Signer[];
  action: Action;
  id: string | undefined;
  expectSeq: number | null;
  lifetimeMs: number;
}

export interface OpenWrite {
  readonly ns: string;
  readonly lane: Lane;
  readonly draft: Draft | undefined;
  readonly weight: number;
  /** By `performance.now()`, as is `goodUntil`. */
  readonly giveUpAt: number;
  readonly resolve: (written: Written) => void;
  readonly reject: (error: unknown) => void;
  tag: number;
  id: WriteId | undefined;
  /** Until when the client expects the ID's deadline to be good. */
  goodUntil: number;
  resignings: number;
  /** Present once it is signed and, if there is an outbox, kept there under `keptAs`. */
  signed: Signed | undefined;
  keptAs: string | undefined;
  /** By `Link.awakeMs`, while the node owes an answer. */
  sentAt: number | undefined;
  doubt: Doubt;
}

export class Lane {
  /** In the order of writing. */
  readonly open = new Set<OpenWrite>();
  /** What becomes of every write from now on, since one has failed. */
  broken: Outcome | undefined;
  /** The ID of the last write that was given one, unless it is closed. */
  last: OpenWrite | undefined;
  private unsent: OpenWrite[] = [];
  private sentUpTo = 0;
  private pause: { until: number; timer: ReturnType<typeof setTimeout> } | undefined;
  private tries = 0;

  constructor(private readonly link: Link) {}

  add(write: OpenWrite): void {
    this.open.add(write);
    this.unsent.push(write);
  }

  remove(write: OpenWrite): void {
    this.open.delete(write);
    if (this.last === write) this.last = undefined;
    if (this.open.size === 0) this.rewind();
    this.tries = 0;
  }

  /** The open writes behind this one. */
  behind(write: OpenWrite): OpenWrite[] {
    const all = [...this.open];
    return all.slice(all.indexOf(write) + 1);
  }

  /** Sends what is next, as far as it is signed. */
  flush(): void {
    if (this.pause || !this.link.isUp) return;
    for (; this.sentUpTo < this.unsent.length; this.sentUpTo++) {
      const write = this.unsent[this.sentUpTo]!;
      if (!this.open.has(write) || write.sentAt !== undefined) continue;
      if (!write.signed) break;
      write.sentAt = this.link.awakeMs;
      this.link.send({ kind: "write", tag: write.tag, write: write.signed.bytes });
    }
    if (2 * this.sentUpTo >= this.unsent.length) {
      this.unsent = this.unsent.slice(this.sentUpTo);
      this.sentUpTo = 0;
    }
  }

  /** Goes back to the first write for which no answer is owed. */
  rewind(): void {
    clearTimeout(this.pause?.timer);
    this.pause = undefined;
    this.unsent = [...this.open];
    this.sentUpTo = 0;
  }

  turnedAway(write: OpenWrite, hintMs: number): void {
    write.sentAt = undefined;
    if (this.pause) return;
    const waitMs = backoffMs(this.tries++, hintMs);
    this.pause = {
      until: performance.now() + waitMs + DRAIN_MS,
      timer: setTimeout(() => this.resume(), waitMs),
    };
  }

  private resume(): void {
    const isDraining = [...this.open].some((write) => write.sentAt !== undefined);
    if (this.pause && isDraining && performance.now() < this.pause.until) {
      this.pause.timer = setTimeout(() => this.resume(), backoffMs(0));
    } else {
      this.rewind();
      this.flush();
    }
  }
}

/** What the writes behind a failed one come to. */
export function successorsOutcome(failed: Outcome): Outcome {
  if (failed.outcome === "unknown") return { outcome: "unknown", reason: failed.reason };
  // Only the refused bytes bear the ID that the next write waits for, unless the ID was taken.
  return failed.outcome === "refused" && failed.reason !== "conflict"
    ? { outcome: "refused", reason: "predecessor_lost" }
    : { outcome: "not_yet", reason: "predecessor_missing" };
}

/**
 * Writes that must land in order. A lone write is a lane of one.
 *
 * Each names the one before it, so the committee keeps the order whatever the network does.
 * Sending in order only saves time: once one write is turned away, so are all those behind it, and the
 * lane lets those answers drain before it goes back and sends them again.
 *
 * An ID that the caller gave may be saved by an earlier run, or by another holder of the key. So the write behind
 * it names this very signing of it. If that signing turns out to be a repeat, it never lands, and nor do the bytes
 * behind it. That write then waits until all before it are saved, and goes as its spare: the same write, signed
 * to follow any signing of that ID.
 */

import type { Turn } from "./backlog.js";
import type { Brakes } from "./brakes.js";
import type { Moment } from "./clock.js";
import type { Action, WriteId } from "./format/types.js";
import type { Reading, Signed, Signer } from "./format/write.js";
import type { Link } from "./link.js";
import type { Doubt, Outcome, Written } from "./outcome.js";
import { backoffMs, BULK_BYTES } from "./pace.js";
import type { Kept, Outbox } from "./store.js";

/** How much longer than its back-off a lane waits for the answers still under way. */
const DRAIN_MS = 250;

/** A write that the client signs, with a deadline by the network's time. */
export interface Draft {
  key: Signer | Signer[];
  action: Action;
  id: string | undefined;
  expectSeq: number | null;
  lifetimeMs: number;
  /** The lifetime starts here, whenever the write is signed. */
  calledAt: Moment;
  /** The era that it is signed for, if it needs one. No later signing changes it. */
  era?: number | Promise<number>;
  /** For a grant, the last entry whose withdrawals it may undo. */
  since?: number;
  /** For a change that names no number, the reading of the policy that it was planned from. */
  reading?: Reading;
  /** Whether it stays out of the outbox, since no later run may send it. */
  isFleeting?: boolean;
  /** Whether it is a batch that a writer made of single writes. */
  isGathered?: boolean | undefined;
}

export interface OpenWrite {
  readonly ns: string;
  readonly lane: Lane;
  readonly draft: Draft | undefined;
  /** Absent if it is not to be stored. */
  readonly outbox: Outbox | undefined;
  weight: number;
  readonly isData: boolean;
  /** How many numbers it takes. */
  readonly entries: number;
  /** By `performance.now()`, as is `sentAt`. */
  giveUpAt: number;
  readonly resolve: (written: Written) => void;
  readonly reject: (error: unknown) => void;
  tag: number;
  id: WriteId | undefined;
  /** What tells this signing from others of its ID, if the next write must. */
  nonce?: bigint | undefined;
  /** The write whose very signing it waits for, if that is of this lane. */
  before?: OpenWrite | undefined;
  /** Signs or fetches its spare, which may be sent only when all the writes before it are saved. */
  spare?: (() => Promise<Signed>) | undefined;
  /** Present if the write that it names as its predecessor was reported saved. It signs the same ID without that. */
  alone?: { after: WriteId; sign: () => Promise<Signed> } | undefined;
  /** Whether the last answer said that the signing which it waits for is missing. */
  wasEarly?: boolean;
  /** Whether it was last sent after `before` and all earlier writes were saved. */
  wasSentInTurn?: boolean;
  /** Whether nothing but this lane keeps it in order, as with a write of 0.4.0 that follows a name. */
  waitsForTurn?: boolean;
  /** Whether it goes out only to learn if its ID is saved, and so does not wait for its predecessor. */
  onlyAsks?: boolean;
  /** Present if it failed, and may need its spare when it is submitted again. */
  turn?: Turn;
  /** Its outcome, if it was saved and waits to be reported after the writes before it. */
  held?: { outcome: Outcome; receipt: (() => Uint8Array) | undefined };
  /** Resolves once it is signed and, if there is an outbox, stored. */
  launched?: Promise<void>;
  /** Resolves to whether it and all the writes before it have been stored. */
  allStored?: Promise<boolean>;
  /** Whether it ended `unknown` while it was being signed. It still belongs in the outbox. */
  isAbandoned?: boolean;
  /** How many more times it may be signed afresh. */
  resignings: number;
  signed: Signed | undefined;
  kept: Kept | undefined;
  /** Whether it may be sent: it is signed and, if there is an outbox, stored. */
  isReady: boolean;
  /** Whether a node or the outbox may have a copy, which could land whatever this client does. */
  hasLeft: boolean;
  /** Present if it is data. A brake may hold a lone one, and then lets it out to be sent once. */
  brake?: "free" | "held" | "let out";
  /** Present while the node owes an answer. */
  sentAt: number | undefined;
  /** Since when this node has been turning it away. */
  declinedAt?: number | undefined;
  /** When this node last said that it holds the write back, and until when that counts. */
  excuse?: { at: number; until: number } | undefined;
  doubt: Doubt;
}

/** Whether its ID may have been used before. */
export const hasGivenId = ({ id, draft }: OpenWrite): boolean =>
  id?.kind === "named" || draft?.id !== undefined;

/** Whether other bytes may be saved under its ID, so that the next write must wait for its very signing. */
export const mayHaveRivals = (write: OpenWrite): boolean => write.entries > 1 || hasGivenId(write);

/** No log reaches this number. A write that expects it cannot land, and only asks what became of its ID. */
export const NEVER_REACHED = Number.MAX_SAFE_INTEGER;
/** Nor can one that expects this. Its answer is certified, where the other's `not_yet` is a node's word. */
export const NO_ENTRY = 0;
/** Nor one that expects this. Where batches are on, its `seq_ahead` gives this number back as the last. */
export const ASKS_FOR_BATCHES = 2 ** 53;

let lanes = 0;

export class Lane {
  /** In the order of writing. */
  readonly open = new Set<OpenWrite>();
  /** What becomes of every write from now on, since one has failed. */
  broken: Outcome | undefined;
  /** The last write that was given an ID, unless it is closed. */
  last: OpenWrite | undefined;
  /** The saved write with the highest number. A recovery may yet lose it, so the next one names it all the same. */
  lastSaved: { id: WriteId; seq: number } | undefined;
  /** Sets it apart in the outbox. */
  readonly number = ++lanes;
  /** The open writes again, since a set takes long to find its first member after many deletions. */
  private order: OpenWrite[] = [];
  private closedUpTo = 0;
  private unsent: OpenWrite[] = [];
  private sentUpTo = 0;
  private pause: { until: number; timer: ReturnType<typeof setTimeout> } | undefined;
  private tries = 0;

  /** `release` must replace a write's bytes by its spare, and flush again. */
  constructor(
    private readonly link: Link,
    private readonly brakes: Brakes<OpenWrite>,
    readonly isWriters: boolean,
    private readonly release: (write: OpenWrite) => void,
  ) {}

  add(write: OpenWrite): void {
    this.open.add(write);
    this.order.push(write);
    this.unsent.push(write);
  }

  get first(): OpenWrite | undefined {
    while (this.closedUpTo < this.order.length && !this.open.has(this.order[this.closedUpTo]!))
      this.closedUpTo++;
    if (2 * this.closedUpTo >= this.order.length) {
      this.order = this.order.slice(this.closedUpTo);
      this.closedUpTo = 0;
    }
    return this.order[this.closedUpTo];
  }

  remove(write: OpenWrite): void {
    write.before = undefined;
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

  /** Sends what is next, as far as it is ready. */
  flush(): void {
    if (this.pause || !this.link.isUp) return;
    for (; this.sentUpTo < this.unsent.length; this.sentUpTo++) {
      const write = this.unsent[this.sentUpTo]!;
      if (!this.open.has(write) || write.sentAt !== undefined || write.held) continue;
      if (!write.isReady) break;
      const followsSaved = write.before?.held !== undefined;
      const isFirst = write === this.first;
      if (!isFirst && (write.waitsForTurn || (write.wasEarly && followsSaved))) break;
      if (isFirst && write.wasEarly && write.spare) {
        this.release(write);
        break;
      }
      const { bytes } = write.signed!;
      const mayWait = write.brake === "free" && this.isLone && bytes.length >= BULK_BYTES;
      if (this.isBraked(write) || (mayWait && this.link.defers(this))) break;
      write.wasEarly = false;
      write.wasSentInTurn = isFirst && followsSaved;
      write.hasLeft = true;
      this.link.send({ kind: "write", tag: write.tag, write: bytes }, bytes.length >= BULK_BYTES);
      // Only now, or the ping that goes ahead of a large write would seem to show that it has arrived.
      write.sentAt = performance.now();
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

  private get isLone(): boolean {
    return !this.isWriters && this.open.size === 1;
  }

  private isBraked(write: OpenWrite): boolean {
    if (write.brake === "let out") write.brake = "free";
    else if (write.brake === "free" && this.isLone && this.brakes.holds(write, write.doubt === "busy"))
      [write.brake, write.doubt] = ["held", "busy"];
    return write.brake === "held";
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

/** What a write comes to when one before it has failed. */
export function successorsOutcome(failed: Outcome, hasLeft: boolean): Outcome {
  if (failed.outcome === "unknown") return { outcome: "unknown", reason: failed.reason };
  // Other bytes may yet be saved under a refused write's ID, and a copy of its successor could then land.
  // That is ruled out only by a refusal that holds for all data of this key from now on.
  const isFinal =
    failed.outcome === "refused" && (!hasLeft || ["revoked", "deleted", "closed"].includes(failed.reason));
  return isFinal
    ? { outcome: "refused", reason: "predecessor_lost" }
    : { outcome: "not_yet", reason: "predecessor_missing" };
}

/**
 * The network's time, which sets deadlines and tokens' expiries.
 *
 * A node's word is only an estimate. It is bounded by an anchor that the node cannot choose: a time that a
 * committee has certified, or else the local clock. Every time is kept as an offset from the monotonic
 * clock. Each committee keeps its own time, so what is learned of one applies to it and its children.
 */

import type { Reading } from "./connection.js";
import { bitsOf } from "./format/types.js";

/** How far a node's word may be from the anchor. */
const BELIEVED_MS = 5000;
/** If the wall and monotonic clocks part by more than this, the machine has slept or its clock was set. */
const DRIFT_MS = 1000;
/** How many committees' times are kept. */
const COMMITTEES = 1024;

/** A moment by the monotonic clock, the wall clock and the network's. The last errs early. */
export interface Moment {
  at: number;
  wall: number;
  network: number;
}

/** A timer fires at once if it is set for longer than this. */
const LONGEST_TIMER_MS = 2 ** 31 - 1;

/** Waits for `work`, or until `performance.now()` reaches `at`, which may be `Infinity`. */
export async function settledBy<T>(work: Promise<T>, at: number): Promise<T | undefined> {
  let timer: ReturnType<typeof setTimeout> | undefined;
  const late = new Promise<undefined>((resolve) => {
    const wait = () => {
      const ms = at - performance.now();
      if (ms > 0) timer = setTimeout(wait, Math.min(ms, LONGEST_TIMER_MS));
      else resolve(undefined);
    };
    wait();
  });
  return Promise.race([work, late]).finally(() => clearTimeout(timer));
}

class Offsets {
  private readonly byPrefix = new Map<string, number>();

  set(committee: string, time: number): void {
    if (this.byPrefix.size === COMMITTEES) this.clear();
    this.byPrefix.set(committee, time - performance.now());
  }

  clear(): void {
    this.byPrefix.clear();
  }

  of(ns: string): number | undefined {
    if (this.byPrefix.size === 0) return undefined;
    const bits = bitsOf(ns, 256);
    let longest: string | undefined;
    for (const prefix of this.byPrefix.keys()) {
      if (bits.startsWith(prefix) && prefix.length >= (longest?.length ?? 0)) longest = prefix;
    }
    return longest === undefined ? undefined : this.byPrefix.get(longest);
  }
}

export class Clock {
  private local = Date.now() - performance.now();
  private estimate = this.local;
  /** The last offset that was believed, erring early. It outlasts a step of the wall clock, as the true one does. */
  private reached = -Infinity;
  private readonly certified = new Offsets();
  private readonly said = new Offsets();
  private readonly possible = new Offsets();

  constructor(private readonly network: string) {}

  /** Moves the estimate as little as the reading demands. A reading that spans a pause demands little. */
  hear({ time, askedAt, heardAt }: Reading): void {
    this.now();
    this.estimate = Math.min(Math.max(this.estimate, time - heardAt), time - askedAt);
    this.believe();
  }

  /** Takes a node's word on one committee's time. */
  say(committee: string, time: number): void {
    this.now();
    this.said.set(committee, time);
  }

  /** A node says that a committee is unsure of the time, which may be this late. It holds until the next certificate. */
  allow(committee: string, latest: number): void {
    this.now();
    this.possible.set(committee, latest);
  }

  certify(committee: string, time: number): void {
    this.say(committee, time);
    this.certified.set(committee, time);
    this.possible.set(committee, -Infinity);
    this.believe();
  }

  /** The best guess at the network's time. Where the committee is unsure, the local clock decides. */
  time(): number {
    const now = this.now();
    const earliest = (this.certified.of(this.network) ?? -Infinity) - BELIEVED_MS;
    const possible = Math.min(this.local, this.possible.of(this.network) ?? -Infinity);
    return Math.floor(now + Math.max(earliest, possible, this.bounded(this.estimate, this.network)));
  }

  /**
   * The time to sign from. It errs early: a deadline that is too early gets a certified refusal, after which
   * it is safe to sign again, and one that is too late leaves the write able to land.
   */
  signingTime(ns: string): number {
    return Math.floor(this.now() + this.bounded(this.said.of(ns) ?? this.estimate, ns));
  }

  moment(ns: string): Moment {
    const at = performance.now();
    return { at, wall: Date.now(), network: at + Math.min(this.reached, this.said.of(ns) ?? Infinity) };
  }

  /**
   * The time since a moment. The monotonic clock may stop during a sleep, and the wall clock may be set forward.
   * Only a sleep moves the committee's time too, so a certified one tells the two apart.
   */
  ageMs({ at, wall, network }: Moment, ns: string): number {
    const now = this.now();
    const certified = now + (this.certified.of(ns) ?? Infinity);
    return Math.max(now - at, Math.min(Date.now() - wall, certified - network));
  }

  /** Whether a time that a node named, by default the estimate, is so far from the anchor that it needs proof. */
  doubts(ns: string, time?: number): boolean {
    const now = this.now();
    return Math.abs((time === undefined ? this.estimate : time - now) - this.anchor(ns)) > BELIEVED_MS;
  }

  private believe(): void {
    this.reached = this.doubts(this.network)
      ? Math.min(this.reached, this.certified.of(this.network) ?? Infinity)
      : Math.min(this.estimate, this.anchor(this.network));
  }

  private anchor(ns: string): number {
    return this.certified.of(ns) ?? this.certified.of(this.network) ?? this.local;
  }

  private bounded(offset: number, ns: string): number {
    return Math.min(offset, this.anchor(ns) + BELIEVED_MS);
  }

  /**
   * Reads the monotonic clock. If it has parted from the wall clock, the committees' times are forgotten.
   * The estimate stays until the next reading: it is right after a step, and only too early after a sleep.
   */
  private now(): number {
    const now = performance.now();
    const local = Date.now() - now;
    if (Math.abs(local - this.local) > DRIFT_MS) {
      this.local = local;
      this.certified.clear();
      this.said.clear();
      this.possible.clear();
    }
    return now;
  }
}

/** How far ahead the deadline of an automatic ID may be. */
export const DEADLINE_AHEAD_MS = 300_000;
const DEADLINE_SLACK_MS = 5000;

/** A committee's time trails the signer's, so it would find the longest lifetime that is allowed too long. */
export const withinReach = (lifetimeMs: number): number =>
  lifetimeMs <= DEADLINE_AHEAD_MS ? Math.min(lifetimeMs, DEADLINE_AHEAD_MS - DEADLINE_SLACK_MS) : lifetimeMs;

/**
 * What a reader can tell of a namespace's close.
 *
 * All of it is concluded as of one head. An answer that was given later counts only if it is of the same history.
 */

import { Closing } from "./format/closing.js";
import type { Entry } from "./format/page.js";
import type { Settings } from "./format/settings.js";
import type { Head } from "./format/types.js";
import { resumedEra } from "./lineage.js";

/** How far a head's stamp may be behind the time by which a retention has dropped entries. */
const RETENTION_LEAD_MS = 5_000;

export interface ClosingState {
  /** The closing time, with the extensions so far. `null` if there is none, or it is unknown. */
  closesAt: number | null;
  /** `null` if dropped data leaves it unknown, or the namespace is frozen. */
  closed: boolean | null;
  /** The last entry that this takes in. Once the namespace is closed, no later one is data. */
  lastSeq: number;
}

const dataAt = (time: number) => ({ kind: "data", time, settings: {} }) as const;

export function setsClosing(entry: Entry): boolean {
  if (entry.kind === "data") return false;
  const { closeAt, closeBy, extendMs } = entry.settings;
  return [closeAt, closeBy, extendMs].some((set) => set !== undefined);
}

/** What is known of a data entry's time. It outlasts the entry. */
export interface Stamp {
  seq: number;
  /** That in which it was read. */
  era: number;
  /** The entry is stamped no later than this. */
  time: number;
  isExact: boolean;
}

/** The earliest and the latest close that the entries seen so far allow. */
export class Bounds {
  /** The last data entry, if its time counts and is not known. */
  unread: number | undefined;
  /** The last data as of the first head, if its time counts. */
  lastData: Stamp | undefined;
  /** A time that the log has reached with no later entry. */
  now = 0;
  private readonly earliest = new Closing();
  private readonly latest = new Closing();
  private readonly settings: Settings = {};
  private lastSeq = 0;
  /** The latest time that `unread` may have. */
  private dataBy = 0;
  private resumed = 0;
  private isDeleted = false;
  /** The time of the last entry that set any of the closing times. */
  private setAt = 0;

  /** From all the policy entries up to a head. `era` is the one that the namespace's committee is in now. */
  constructor(
    policy: Entry[],
    private readonly head: Head,
    public era: number,
    known?: Stamp,
  ) {
    for (const entry of policy) this.see(entry);
    this.skipTo(head.size, head.time);
    const seq = this.unread;
    if (seq === undefined) return;
    const isKnown = known?.seq === seq && known.era === era;
    this.lastData = isKnown ? known : { seq, era, time: head.time, isExact: false };
    if (isKnown && known.isExact) this.learn(known.time, era);
    else if (isKnown) this.lower(known.time);
  }

  /** Takes in a later entry. Any that come between must be data. One that was seen before is passed over. */
  see(entry: Entry): void {
    if (entry.seq <= this.lastSeq) return;
    this.skipTo(entry.seq - 1, entry.time);
    this.earliest.see(entry);
    this.latest.see(entry);
    this.lastSeq = entry.seq;
    if (entry.kind === "data") {
      this.unread = undefined;
      return;
    }
    this.resumed = Math.max(this.resumed, resumedEra(entry));
    this.isDeleted ||= entry.kind === "delete";
    if (setsClosing(entry)) this.setAt = entry.time;
    Object.assign(this.settings, entry.settings);
  }

  /** Takes in a later head. If it has just the entries that were seen, the log has reached its time without more. */
  seeHead(head: Head, era: number): void {
    this.era = era;
    if (era === this.resumed && head.size === this.lastSeq) this.now = Math.max(this.now, head.time);
  }

  /** Takes in the time of `unread`, as it was read in `era`. */
  learn(time: number, era: number): void {
    if (era === this.era) {
      for (const closing of [this.earliest, this.latest]) closing.see(dataAt(time));
      this.lastData &&= { ...this.lastData, time, isExact: true };
      this.unread = undefined;
    }
    this.era = era;
  }

  /** Takes in that `unread` was dropped before the head `later`. If only its age can explain that, it is so old. */
  learnDropped(later: Head, era: number): void {
    const { maxAgeMs, maxBytes } = this.settings;
    const isUnchanged = era === this.era && later.policyHash === this.head.policyHash;
    // A limit on size keeps at least that much, and so the last entry.
    if (typeof maxAgeMs === "number" && maxBytes !== 0 && isUnchanged && this.unread === this.lastSeq)
      this.lower(Math.min(this.now, later.time - Math.max(0, maxAgeMs - RETENTION_LEAD_MS)));
    this.seeHead(later, era);
  }

  get state(): ClosingState {
    const { earliest, latest, now, lastSeq } = this;
    if (this.resumed < this.era && !this.isDeleted) return { closesAt: null, closed: null, lastSeq };
    return {
      closesAt: earliest.closesAt === latest.closesAt ? latest.closesAt : null,
      closed: latest.isClosed(now) || (earliest.isClosed(now) && null),
      lastSeq,
    };
  }

  /** Whether it had surely closed at `time`. An entry may set a closing time that is past, and so close it only then. */
  hadClosed(time: number): boolean {
    return this.setAt <= time && (this.latest.closesAt ?? Infinity) <= time;
  }

  /** How long after `time` it is surely closed, if no entry comes. */
  leftMs(time: number): number {
    return Math.max(0, (this.latest.closesAt ?? Infinity) - time);
  }

  /** Takes in that `unread` is stamped no later than `time`. */
  private lower(time: number): void {
    if (time < this.dataBy) this.latest.see(dataAt((this.dataBy = time)));
  }

  /** Any entries up to `lastSeq` are data, and none is stamped after `time`. */
  private skipTo(lastSeq: number, time: number): void {
    if (lastSeq > this.lastSeq) {
      this.earliest.see(dataAt(this.now));
      this.latest.see(dataAt((this.dataBy = time)));
      [this.unread, this.lastSeq] = [this.latest.heedsData ? lastSeq : undefined, lastSeq];
    }
    this.now = Math.max(this.now, time);
  }
}

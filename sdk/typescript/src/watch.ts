/**
 * Judges the node in use, by pings.
 *
 * A ping travels behind all that was sent before it. So a request is late only if pings that followed it
 * keep coming back without its answer, which no slow link and no pause of this program can cause. Silence
 * is judged by the clock, with allowances for the measured round trip and for a large message in transit.
 * So is a node that ignores a ping and goes on talking, if it answers no earlier request and sends too little to
 * fill a link, or sends entries that are so new that the ping's answer would have been in front of them.
 */

import type { Reading } from "./connection.js";
import { LIMITS } from "./format/types.js";
import { BULK_BYTES, type Pace, SLOWEST_BYTES_PER_MS } from "./pace.js";

/** The time between pings: while a request waits, while a follow is silent, and at most. */
const PING_AFTER_MS = { waiting: 250, following: 2000, always: 20_000 };
/**
 * A near node that has proved so many answers in a row with no pause is brisk. Its sudden silence most likely means a
 * failure, so it is pinged and suspected sooner.
 */
const BRISK = { answers: 16, roundTripMs: 30, pingAfterMs: 100, limitMs: 250 };
/** How long a request waits on a node that answers pings and nothing else. */
const PATIENCE_MS = 2000;
/** A request may wait this many times as long on a node that is answering others. */
const BUSY_NODE_FACTOR = 3;

/** What the node owes the client now. Times are by `performance.now()`. */
export class Owed {
  /** When the oldest unanswered request was sent. */
  since = Infinity;
  /** The same, for the requests that are large or may have a large answer. */
  bulkSince = Infinity;
  largestWrite = 0;
  hasPage = false;
  isFollowing = false;

  write(sentAt: number, bytes: number): void {
    this.add(sentAt, bytes >= BULK_BYTES);
    if (bytes >= BULK_BYTES) this.largestWrite = Math.max(this.largestWrite, bytes);
  }

  /** Until `turnAt` it waited behind other pages. */
  query(sentAt: number, isPage: boolean, turnAt: number): void {
    this.add(Math.max(sentAt, turnAt), false);
    if (isPage) this.bulkSince = Math.min(this.bulkSince, sentAt);
    this.hasPage ||= isPage;
  }

  /** A node that only turns a request away has not answered it. */
  declined(since: number | undefined): void {
    if (since !== undefined) this.add(since, false);
  }

  private add(sentAt: number, isBulk: boolean): void {
    this.since = Math.min(this.since, sentAt);
    if (isBulk) this.bulkSince = Math.min(this.bulkSince, sentAt);
  }
}

export class Watch {
  heardAt = performance.now();
  /** When the node last gave an answer that was proved. */
  progressAt = -Infinity;
  /** The unanswered pings. At most one went ahead of a large request, and at most one did not. */
  private readonly pings: { sentAt: number; isAhead: boolean; bytesHeard: number; movedAt: number }[] = [];
  /** When the node last showed that large messages may be crossing. */
  private carryingAt = -Infinity;
  /** How far the log's time has been seen ahead of `performance.now()`, at the most. */
  private logAheadMs = -Infinity;
  /** The limit that the first ping has missed, if it has. */
  private missedMs = 0;
  /** The proved answers since the last pause. */
  private answersInARow = 0;
  /** The last ping that was answered, or the greeting. */
  private last: Reading;
  /** The oldest request, and by when it is known to have reached the node. */
  private oldest = { sentAt: Infinity, arrivedAt: Infinity };

  constructor(
    greeting: Reading,
    private readonly pace: Pace,
    private readonly sendPing: () => void,
  ) {
    this.last = greeting;
  }

  /** Pings, unless a ping is on its way. One that `isAhead` of a large request gives way only to another such. */
  ping(isAhead = false): void {
    if (this.pings.some((ping) => ping.isAhead || !isAhead)) return;
    const now = performance.now();
    this.pings.push({ sentAt: now, isAhead, bytesHeard: 0, movedAt: now });
    this.sendPing();
  }

  hear(bytes: number): void {
    this.heardAt = performance.now();
    if (bytes >= BULK_BYTES) this.carryingAt = this.heardAt;
    for (const ping of this.pings) ping.bytesHeard += bytes;
  }

  /** Takes the time stamp of a live page. The bytes in front of it excuse no ping that it should have followed. */
  stamped(time: number): void {
    this.logAheadMs = Math.max(this.logAheadMs, time - this.heardAt);
    const madeAt = time - Math.max(this.logAheadMs, this.last.time - this.last.askedAt);
    for (const ping of this.pings) if (madeAt > ping.sentAt + this.pace.limitMs) ping.bytesHeard = 0;
  }

  /** Takes a proved answer to a request of that time. Only one that went before a ping can have held it up. */
  progressed(askedAt: number): void {
    const hasPaused = askedAt === Infinity && performance.now() - this.progressAt >= BRISK.pingAfterMs;
    this.answersInARow = hasPaused ? 0 : this.answersInARow + 1;
    this.progressAt = performance.now();
    for (const ping of this.pings) if (askedAt <= ping.sentAt) ping.movedAt = this.progressAt;
  }

  /** Takes the answer to a ping. One that nobody asked for gives no reading. */
  hello(time: number): Reading | undefined {
    const ping = this.pings.shift();
    if (!ping) return undefined;
    this.last = { time, askedAt: ping.sentAt, heardAt: this.heardAt };
    if (ping.isAhead) this.carryingAt = this.heardAt;
    // A round trip that falls in the program's pauses is not measured, but this one was at least so long.
    this.pace.roundTrip(this.missedMs);
    this.missedMs = this.answersInARow = 0;
    return this.last;
  }

  /** Pings if it is time to. `wokeAt` is the end of this program's last pause, which may have moved its clock. */
  tick(now: number, owed: Owed, wokeAt: number): void {
    const { askedAt, heardAt } = this.last;
    const quietSince = Math.max(this.heardAt, owed.isFollowing ? 0 : owed.since);
    const isDue =
      (this.isBrisk(owed) && now - quietSince > BRISK.pingAfterMs) ||
      now - Math.max(owed.since, heardAt) > PING_AFTER_MS.waiting ||
      (owed.isFollowing && now - this.heardAt > PING_AFTER_MS.following) ||
      now - askedAt > (askedAt < wokeAt ? PING_AFTER_MS.following : PING_AFTER_MS.always);
    if (isDue) this.ping();
  }

  /** By how long the node's silence has passed its limit. It is negative if it has not. */
  silenceMs(now: number, owed: Owed): number {
    const { bulkSince, largestWrite, hasPage } = owed;
    const [ping] = this.pings;
    if (!ping) return -1;
    const { up, down } = this.pace;
    const limitMs = this.isBrisk(owed) ? BRISK.limitMs : this.pace.limitMs;
    // A ping goes ahead of a large request. Any other small reply may have left before the node froze.
    const isInTransit = this.carryingAt > bulkSince;
    const bulkMs = isInTransit ? up.limitMs(largestWrite) + down.limitMs(hasPage ? LIMITS.pageBytes : 0) : 0;
    const pastMs = now - Math.max(this.heardAt, ping.sentAt) - limitMs - bulkMs;
    if (pastMs > 0) this.missedMs = limitMs;
    return pastMs;
  }

  /** Whether the node has sat on a request for over `factor` times the usual limit. */
  isStalling(now: number, owed: Owed, factor: number): boolean {
    const { since } = owed;
    const { askedAt, heardAt } = this.last;
    if (this.oldest.sentAt !== since) this.oldest = { sentAt: since, arrivedAt: Infinity };
    if (askedAt > since) this.oldest.arrivedAt = Math.min(this.oldest.arrivedAt, heardAt);
    const patience = PATIENCE_MS * factor;
    const servesOthers = now - this.progressAt < patience;
    const waitedMs = Math.max(askedAt - this.oldest.arrivedAt, this.talkedPastPingMs(owed));
    return waitedMs > patience * (servesOthers ? BUSY_NODE_FACTOR : 1);
  }

  private isBrisk({ bulkSince }: Owed): boolean {
    const isNear = this.pace.slowestMs <= BRISK.roundTripMs;
    return this.answersInARow >= BRISK.answers && isNear && bulkSince === Infinity;
  }

  /** How long the node has sent other replies in place of a ping's, beyond what a slow link explains. */
  private talkedPastPingMs({ since, largestWrite }: Owed): number {
    const [ping] = this.pings;
    if (!ping) return 0;
    const crossingMs = this.pace.limitMs + (largestWrite + ping.bytesHeard) / SLOWEST_BYTES_PER_MS;
    return this.heardAt - Math.max(since, ping.movedAt) - crossingMs;
  }
}

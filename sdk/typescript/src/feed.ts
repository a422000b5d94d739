/**
 * One namespace's entries: pages come with gaps and overlaps, and leave as one sequence.
 *
 * Each page proves its entries and the tree before them. A feed keeps the root after the last entry
 * that it handed on, and takes a page only if that page has the same root there. So what it hands on
 * is one history, whichever nodes and certificates it came from. It fetches only a few pages ahead.
 */

import { toHex } from "./format/hash.js";
import type { Entry, OpenPage } from "./format/page.js";
import { LIMITS } from "./format/types.js";
import { ReadError } from "./outcome.js";
import type { Access, Queries } from "./queries.js";

/** The most pages that are asked for at once. */
const PAGES_ASKED = 4;
const PAGE_ENTRIES = 8192;
/** The most that waits for the consumer, beside pages that were asked for. A live page past it is read later. */
const HELD_BYTES = 8 << 20;
const HELD_PAGES = 1024;
/** How often a namespace that does not exist yet is asked for. */
const POLL_MS = 500;

/** A place in a namespace: the last entry read, and the root up to it. */
export interface Place {
  seq: number;
  root: string | undefined;
}

export interface Span {
  from: Place | "last" | "next";
  to: number;
  follow: boolean;
  wait: boolean;
  timeoutMs: number;
}

export interface Batch {
  entries: Entry[];
  page: OpenPage;
}

export class Feed {
  /** Where the next batch starts. It is known once `start` has resolved. */
  place: Place = { seq: 0, root: undefined };
  private to: number;
  private hasHandedOn = false;
  /** The largest certified size. */
  private size = 0;
  /** By their first numbers. */
  private held: OpenPage[] = [];
  private heldBytes = 0;
  private readonly asked = new Set<{ first: number; last: number; cancel?: () => void }>();
  /** How many entries fit in a page, once a page has shown it. */
  private pageEntries: number | undefined;
  private unfollow: (() => void) | undefined;
  private failure: Error | undefined;

  /** `wake` is called when `next` may have something new. */
  constructor(
    private readonly queries: Queries,
    readonly ns: string,
    private readonly access: Access,
    private readonly span: Span,
    private readonly wake: () => void,
  ) {
    this.to = span.to;
  }

  get isDone(): boolean {
    return this.place.seq >= this.to;
  }

  /** Fixes the range by the first head. A follow is live from then on. */
  async start(): Promise<void> {
    const { from, follow, wait } = this.span;
    let page: OpenPage;
    while ((page = await this.open()).head.size === 0) {
      this.unfollow?.();
      if (!wait) throw new ReadError("no_namespace", this.ns);
      await new Promise((resolve) => setTimeout(resolve, POLL_MS));
      if (this.failure) throw this.failure;
    }
    const { size } = page.head;
    this.place =
      typeof from === "object" ? from : { seq: from === "last" ? size - 1 : size, root: undefined };
    if (!follow) this.to = Math.min(this.to, size);
    this.measure(page);
    this.hold(page);
  }

  /** The entries that come next, if they are here. Otherwise it asks for them. */
  next(): Batch | undefined {
    while (this.held[0] && this.held[0].first <= this.place.seq + 1) {
      const page = this.held.shift()!;
      const { seq, root } = this.place;
      this.heldBytes -= page.bytes;
      if (page.end.size < seq) continue;
      if (root !== undefined && root !== toHex(page.rootAt(seq))) {
        throw new ReadError(this.hasHandedOn ? "broken_promise" : "diverged", this.ns, { at: seq });
      }
      const last = Math.max(seq, Math.min(page.end.size, this.to));
      this.place = { seq: last, root: toHex(page.rootAt(last)) };
      this.hasHandedOn = true;
      if (last > seq) {
        this.fillGaps();
        return { page, entries: page.entries.slice(seq + 1 - page.first, last + 1 - page.first) };
      }
    }
    if (this.failure && !this.isDone) throw this.failure;
    this.fillGaps();
    return undefined;
  }

  close(): void {
    this.fail(new ReadError("stopped", this.ns));
    this.held = [];
  }

  private open(): Promise<OpenPage> {
    const { ns, access } = this;
    const { from, follow, wait } = this.span;
    const timeoutMs = wait ? Infinity : this.span.timeoutMs;
    if (!follow) {
      const seq = typeof from === "object" ? from.seq : undefined;
      const limit = seq === undefined ? 0 : Math.max(0, Math.min(PAGE_ENTRIES, this.to - seq));
      return this.queries.ask(ns, { kind: "read", from: (seq ?? 0) + 1, limit }, access, timeoutMs);
    }
    return new Promise((resolve, reject) => {
      let isLive = false;
      this.unfollow = this.queries.start({
        ns,
        query: { kind: "follow" },
        access,
        timeoutMs,
        answer: (page) => {
          if (isLive) this.hold(page);
          isLive ||= page.head.size > 0;
          resolve(page);
        },
        fail: (error) => (isLive ? this.fail(error) : reject(error)),
        hasRoom: () => this.heldBytes < HELD_BYTES && this.held.length < HELD_PAGES,
        grow: (size) => this.grow(size),
      });
    });
  }

  private grow(size: number): void {
    this.size = Math.max(this.size, size);
    this.wake();
  }

  private hold(page: OpenPage): void {
    // An empty page ahead of the feed proves nothing that the pages before it won't.
    const isUseful = page.entries.length > 0 || (page.first <= this.place.seq + 1 && this.held.length === 0);
    if (isUseful) {
      this.held.splice(this.held.findLastIndex(({ first }) => first <= page.first) + 1, 0, page);
      this.heldBytes += page.bytes;
    }
    this.grow(page.head.size);
  }

  /** A little under a full page, so that few answers fall short and leave a sliver to fetch. */
  private measure({ entries, bytes }: OpenPage): void {
    if (bytes > 0) this.pageEntries = Math.ceil((0.875 * LIMITS.pageBytes * entries.length) / bytes);
  }

  private fillGaps(): void {
    const end = Math.min(this.size, this.to);
    const next = this.place.seq + 1;
    const held = this.held.map((page) => ({ first: page.first, last: page.end.size }));
    const covered = [...held, ...this.asked].sort((a, b) => a.first - b.first);
    let first = next;
    for (const range of [...covered, { first: end + 1, last: end }]) {
      while (first < range.first && first <= end && !this.failure) {
        const hasRoom =
          this.asked.size < (this.pageEntries ? PAGES_ASKED : 1) && this.heldBytes < HELD_BYTES / 2;
        // The very next entry is always asked for, or pages that wait for it could fill all the room.
        if (!hasRoom && first !== next) return;
        const last = Math.min(
          range.first - 1,
          end,
          first - 1 + Math.min(this.pageEntries ?? Infinity, PAGE_ENTRIES),
        );
        this.ask(first, last);
        first = last + 1;
      }
      first = Math.max(first, range.last + 1);
    }
  }

  private ask(first: number, last: number): void {
    const range: { first: number; last: number; cancel?: () => void } = { first, last };
    this.asked.add(range);
    range.cancel = this.queries.start({
      ns: this.ns,
      query: { kind: "read", from: first, limit: last - first + 1 },
      access: this.access,
      timeoutMs: this.span.follow ? Infinity : this.span.timeoutMs,
      answer: (page) => {
        this.asked.delete(range);
        this.measure(page);
        this.hold(page);
      },
      fail: (error) => this.fail(error),
    });
  }

  /** The pages that have already come are still handed on. */
  private fail(error: Error): void {
    if (this.failure) return;
    this.failure = error;
    this.unfollow?.();
    for (const { cancel } of this.asked) cancel?.();
    this.wake();
  }
}

/**
 * One namespace's entries: pages come with gaps and overlaps, and leave as one sequence.
 *
 * Each page proves its entries and the tree before them. A feed keeps the root after the last entry
 * that it handed on, and takes a page only if that page has the same root there. So what it hands on
 * is one history, whichever nodes and certificates it came from. It fetches only a few pages ahead.
 *
 * When a later era begins, it drops what it holds, and goes on only if the recovered log has all that it handed on.
 */

import type { Share } from "./budget.js";
import { toHex } from "./format/hash.js";
import type { Entry, OpenPage } from "./format/page.js";
import { LIMITS, type Query } from "./format/types.js";
import {
  cutAfter,
  goesOnAfter,
  type Lineage,
  lineageAfter,
  ORIGINAL,
  printLineage,
  sharedEntries,
  resumedEra,
  upTo,
} from "./lineage.js";
import { Newest } from "./newest.js";
import { ReadError } from "./outcome.js";
import { fetchPolicy, lineageOf, type Policy } from "./policy.js";
import { type Access, type Queries, TIME } from "./queries.js";
import { type Found, search } from "./search.js";
import type { Height } from "./view.js";

/** The most pages that are asked for at once. */
const PAGES_ASKED = 4;
const PAGE_ENTRIES = 8192;
/** Until a page has shown how large the entries are, few are asked for, and each is reckoned this large. */
const UNSEEN_ENTRY_BYTES = 128 << 10;
/** The most that waits for the consumer, beside pages that were asked for. A live page past it is read later. */
const HELD_BYTES = 8 << 20;
const HELD_PAGES = 1024;
/** A feed that is more entries than this behind takes turns with the other such feeds. */
const BACKLOG = 256;
/** How often a namespace that does not exist yet is asked for. */
const POLL_MS = 500;

/** Begins the stand-in for the root of a place that waits for a time. The rest is that time. */
const WAITING = "from-";

/** A place in a namespace: the last entry read, and the root up to it. */
export interface Place {
  seq: number;
  root: string | undefined;
  /** The era in which those entries were read. A start that no cursor gave has none. */
  era?: number | undefined;
  /** The eras in which they were written, if they are known. */
  lineage?: Lineage | undefined;
  /** Whether the log had not reached it, so that it says nothing of what the log holds. */
  isAhead?: boolean;
  /** Whether it says how far an app's catalog was read for listings. A mark also counts as ahead. */
  isMark?: boolean;
}

/** A cursor's line for one namespace. */
export function printPlace(ns: string, { seq, root, era, lineage = [], isAhead, isMark }: Place): string {
  if (isAhead) return `${ns}:${seq}:${isMark ? `listed${era ? `@${era}` : ""}` : "ahead"}`;
  return `${ns}:${seq}${root === undefined ? "" : `:${root}`}${era ? `@${era}${printLineage(upTo(lineage, seq))}` : ""}`;
}

export interface Span {
  from: Place | "earliest" | "last" | "last-data" | "next";
  /** What a cursor says the namespace has reached. */
  floor: Height | undefined;
  to: number;
  follow: boolean;
  wait: boolean;
  /** Whether a follow fails as `busy` when there is no room for it. */
  givesWay?: boolean;
  /** Entries that are stamped before this are passed over, unless it starts at a cursor. From `earliest` it searches. */
  since?: number | undefined;
  /** Has a follow give only the newest data entry, at most this often. */
  latestMs?: number | undefined;
  timeoutMs: number;
}

export interface Batch {
  entries: Entry[];
  page: OpenPage;
}

/** The reader that a feed belongs to. */
export interface Owner {
  share: Share;
  /** `next` may have something new. */
  wake(feed: Feed): void;
  /** The feed needs a page, and the budget has no room for it. */
  starve(feed: Feed): void;
  /** Runs a fetch that the budget does not count, among few others. */
  inTurn(fetch: () => Promise<void>): Promise<void>;
}

interface Ask {
  first: number;
  last: number;
  release: () => void;
  cancel?: () => void;
}

const isCut = (error: unknown): error is ReadError =>
  error instanceof ReadError && (error.code === "trimmed" || error.code === "deleted");

const rootIn = (page: OpenPage, seq: number): string | undefined =>
  page.first - 1 <= seq && seq <= page.end.size ? toHex(page.rootAt(seq)) : undefined;

const lineageAt = ({ seq, era, lineage, isAhead }: Place): Lineage | undefined =>
  (era === 0 && !isAhead) || seq <= 1 ? ORIGINAL : lineage;

export class Feed {
  /** Where the next batch starts. It is known once `start` has resolved. */
  place: Place = { seq: 0, root: undefined };
  private to: number;
  private hasHandedOn = false;
  /** The read's time, if entries from before it may follow its start. */
  private waitsFor: number | undefined;
  /** Whether the start may still move past entries that were trimmed. */
  private mayMove: boolean;
  /** The last entry that it may then pass. Once it has started, later ones are owed. */
  private older = Infinity;
  /** From a move up to a floor or a time until it has caught up, the number under which its ranges count as one read. */
  private number: number | undefined;
  private static numbered = 0;
  /** The end of a range that was fixed in an earlier era, or 0. */
  private promised = 0;
  /** Present while the policy is fetched, to show where a recovered log parts from the one that was read. */
  private weighing: Promise<void> | undefined;
  /** The latest era that it has met, and the largest certified size in that. */
  private era = 0;
  private size = 0;
  /** By their first numbers. */
  private held: OpenPage[] = [];
  private heldBytes = 0;
  private readonly asked = new Set<Ask>();
  /** The mean size of an entry in the last page that was read. */
  private entryBytes: number | undefined;
  /** Withdraws the follow, or the first read. */
  private withdraw: (() => void) | undefined;
  /** The trim or deletion that has ended it, while it finds out whether a recovery has also lost its entries. */
  private cutOff: Error | undefined;
  private failure: Error | undefined;
  private readonly newest: Newest | undefined;
  private askForNewest: ((after: number) => void) | undefined;
  /** The entry that a jump has gone to, until it is handed on. */
  private sought: number | undefined;

  constructor(
    private readonly queries: Queries,
    readonly ns: string,
    private readonly access: Access,
    private readonly span: Span,
    private readonly owner: Owner,
  ) {
    this.to = span.to;
    const bare = typeof span.from === "object" && !span.floor ? span.from.seq : 0;
    const floor = queries.view.takeTrim(ns, bare);
    if (floor) this.span = { ...span, floor };
    // Every read passes through here, so no caller can make one skip what follows a saved place.
    if (typeof span.from === "object" && span.from.era !== undefined) {
      const { root } = span.from;
      const since = root?.startsWith(WAITING) ? parseInt(root.slice(WAITING.length), 16) : undefined;
      this.span = {
        ...this.span,
        since,
        from: { ...span.from, root: since === undefined ? root : undefined },
      };
    }
    this.mayMove = span.from === "earliest" || span.from === "last";
    if (span.latestMs === undefined) return;
    this.newest = new Newest(span.latestMs, {
      position: () => this.place.seq,
      search: (end, page) => this.search("last-data", this.place.seq, end, page),
      ask: (after) => this.askForNewest?.(after),
      wake: () => owner.wake(this),
      fail: (error) => this.fail(error),
    });
  }

  get isDone(): boolean {
    return this.place.seq >= this.to && !this.weighing;
  }

  /** The place to save before the first entry. It keeps a time that no entry has reached. */
  get startPlace(): Place {
    if (this.waitsFor === undefined) return this.place;
    const time = Math.min(Math.ceil(this.waitsFor), Number.MAX_SAFE_INTEGER);
    return { ...this.place, root: WAITING + time.toString(16).padStart(16, "0") };
  }

  get hasBacklog(): boolean {
    return this.size - this.place.seq > BACKLOG;
  }

  /** Such a read is spared a policy that may be large. */
  private get wantsOneEntry(): boolean {
    const { from, floor, to } = this.span;
    return typeof from === "object" && !floor && from.seq + 1 === to;
  }

  private get resumesWait(): boolean {
    const { from, since } = this.span;
    return typeof from === "object" && from.era !== undefined && since !== undefined && !this.newest;
  }

  private get isFromEarlierEra(): boolean {
    return !this.place.isAhead && (this.place.era ?? this.era) < this.era;
  }

  /** Fixes the range by the first head. A follow is live from then on. */
  async start(): Promise<void> {
    try {
      await this.begin();
    } catch (error) {
      const { from, floor } = this.span;
      if (typeof from !== "object" || !floor || !isCut(error)) throw error;
      this.place = { ...from, era: floor.era };
      this.turnAway(error);
      await this.weighing;
      this.throwIfFailed();
    }
  }

  private async begin(): Promise<void> {
    const { follow, wait } = this.span;
    let { from } = this.span;
    // All of a namespace that does not exist yet is new. Only a read gets a head that proves it absent.
    if (
      typeof from === "string" &&
      from !== "earliest" &&
      follow &&
      wait &&
      (await this.open(false)).head.size === 0
    )
      from = from === "next" ? { seq: 0, root: undefined } : "earliest";
    let page: OpenPage;
    const { floor } = this.span;
    const isOutlived = ({ era }: OpenPage) => floor !== undefined && floor.size > 0 && floor.era < era;
    while ((page = await this.open(follow)).head.size === 0 && !isOutlived(page)) {
      this.withdraw?.();
      if (!wait) throw new ReadError("no_namespace", this.ns);
      await new Promise((resolve) => setTimeout(resolve, POLL_MS));
    }
    const { size } = page.head;
    this.throwIfFailed();
    const { seq, root, lineage }: Place =
      typeof from === "object"
        ? from
        : { seq: { earliest: 0, "last-data": 0, last: size - 1, next: size }[from], root: undefined };
    if (!follow) this.to = Math.min(this.to, size);
    const { since } = this.span;
    if (since && (since > page.head.time || (from !== "earliest" && from !== "next"))) this.waitsFor = since;
    this.era = page.era;
    this.place = isOutlived(page)
      ? { seq, root, lineage, era: floor!.era }
      : { seq, root: root ?? rootIn(page, seq), lineage, era: page.era, isAhead: seq > size };
    const goal = from === "last-data" ? from : from === "earliest" ? this.span.since : undefined;
    if (goal !== undefined) await this.owner.inTurn(() => this.searchStart(goal, Math.min(size, this.to)));
    else if (this.mayMove) await this.owner.inTurn(() => this.seek(page));
    else if (this.resumesWait && !isOutlived(page))
      await this.owner.inTurn(() => this.passOlder(since!, page));
    this.older = Math.max(size, this.place.seq);
    if (this.newest && goal === undefined) this.newest.begin(undefined);
    this.measure(page);
    this.hold(page);
    await this.weighing;
    if (isOutlived(page)) this.throwIfFailed();
    this.newest?.offer(page);
    if (this.newest?.isAsking) this.newest.ask();
  }

  private async searchStart(goal: "last-data" | number, end: number): Promise<void> {
    const { era } = this;
    const found = await this.search(goal, 0, end);
    // A start that was found in another era means nothing now.
    if (era < Math.max(this.era, found?.page.era ?? 0)) {
      const { head, era } = await this.queries.ask(
        this.ns,
        { kind: "read", from: 1, limit: 0 },
        this.access,
        this.span.timeoutMs,
      );
      this.grow({ era, size: head.size });
      return this.searchStart(goal, Math.min(head.size, this.to));
    }
    const seq = found ? found.seq - 1 : end;
    this.place = { seq, root: found && rootIn(found.page, seq), era };
    if (goal !== "last-data") {
      // The floor may be at this entry, or reach it soon. So the read goes on as one from the floor does.
      if (found) this.number ??= Feed.numbered++;
      return found && this.seek(found.page);
    }
    this.mayMove = false;
    if (this.newest) this.newest.begin(found);
    else if (found) this.hold(found.page);
  }

  /**
   * Moves a place that waits for a time past the older entries, so that it does not age out with them. It passes no
   * trimmed entry that may have reached the time.
   */
  private async passOlder(time: number, { head, era }: OpenPage): Promise<void> {
    const end = Math.min(head.size, this.to);
    let older = Math.max(this.place.seq, time > head.time ? end : 0);
    await search(time, [older, end], async (from, limit) => {
      const page = await this.queries.ask(this.ns, this.range(from, limit), this.access, this.span.timeoutMs);
      const last = page.entries.findLast((entry) => entry.time < time && entry.seq <= end);
      if (last && page.era === era) older = Math.max(older, last.seq);
      return page;
    });
    if (older > this.place.seq) this.place = { seq: older, root: undefined, era };
  }

  private search(
    goal: "last-data" | number,
    low: number,
    high: number,
    page?: OpenPage,
  ): Promise<Found | undefined> {
    const timeoutMs = page ? Infinity : this.span.timeoutMs;
    const read = (from: number, limit: number) =>
      this.failure
        ? Promise.reject(this.failure)
        : this.queries.ask(this.ns, this.range(from, limit), this.access, timeoutMs);
    return search(goal, [low, high], read, page);
  }

  /**
   * Goes to the newest data entry, if that is known. A jump loses the root that ties one page to the next, so after a
   * recovery only the policy says whether the entries that were handed on remain.
   */
  private jump(newest: Newest): void {
    while (!this.weighing && !this.failure && this.held.length === 0) {
      const result = newest.take();
      if (!result) return;
      const [{ end, found }, { lineage }, { era }] = [result, this.place, this];
      if (found && found.page.era !== this.era) {
        this.grow({ era: found.page.era, size: found.page.head.size });
        continue;
      }
      const isKnown = lineage?.at(-1)?.era === this.era;
      this.place = {
        seq: found ? found.seq - 1 : end,
        root: undefined,
        era,
        lineage: isKnown ? lineage : undefined,
      };
      if (!found) continue;
      [this.held, this.sought] = [[found.page], found.seq];
      this.count(found.page.bytes);
    }
  }

  /** Moves the start past what was trimmed, so that no cursor names a place that cannot be resumed. */
  private async seek(head: OpenPage): Promise<void> {
    while (this.place.seq < Math.min(head.head.size, this.to) && !this.failure) {
      const { seq } = this.place;
      const query = this.range(seq + 1, 1);
      try {
        const page = await this.queries.ask(this.ns, query, this.access, this.span.timeoutMs);
        this.place = { seq, root: rootIn(page, seq), era: page.era };
        // A full first page takes it out of the floor's reach.
        return this.number === undefined ? undefined : this.measure(page);
      } catch (error) {
        if (!this.moveTo(error as Error)) throw error;
      }
    }
    const { seq } = this.place;
    this.place = { seq, root: rootIn(head, seq), era: head.era, isAhead: seq > head.head.size };
  }

  /** The entries that come next, if they are here. Otherwise it asks for them. */
  next(): Batch | undefined {
    if (this.newest) this.jump(this.newest);
    while (!this.weighing && this.held[0] && this.held[0].first <= this.place.seq + 1) {
      const { seq, root } = this.place;
      const known = lineageAt(this.place);
      const hasEntries = seq < Math.min(this.held[0].end.size, this.to);
      if (
        !known &&
        this.era > 0 &&
        !this.isFromEarlierEra &&
        !this.failure &&
        hasEntries &&
        !this.wantsOneEntry
      )
        return void this.trace();
      const page = this.held.shift()!;
      this.count(-page.bytes);
      if (page.end.size < seq) continue;
      if (root !== undefined && root !== toHex(page.rootAt(seq))) {
        if (this.isFromEarlierEra) return void this.weigh();
        throw new ReadError(this.hasHandedOn ? "broken_promise" : "diverged", this.ns, { at: seq });
      }
      // A root also holds inside the surviving start of a batch that was cut.
      const next = this.isFromEarlierEra ? page.entries[seq + 1 - page.first] : undefined;
      if (next && resumedEra(next) > this.place.era! && cutAfter(next) < seq) return void this.weigh();
      const last = Math.max(seq, Math.min(page.end.size, this.sought ?? this.to));
      if (!known && this.isFromEarlierEra) {
        // Its entries are in the recovered log, whose policy can now speak for them.
        this.place = { ...this.place, era: page.era };
        this.hold(page);
        continue;
      }
      const entries = page.entries.slice(seq + 1 - page.first, last + 1 - page.first);
      const lineage = known && page.era > 0 ? lineageAfter(known, entries) : undefined;
      this.place = { seq: last, root: toHex(page.rootAt(last)), era: page.era, lineage };
      this.hasHandedOn = true;
      if (last >= this.size) this.number = undefined;
      const { since = 0 } = this.span;
      if ((entries.at(-1)?.time ?? -1) >= since) {
        this.mayMove = false;
        this.fillGaps();
        return {
          page,
          entries: entries[0]!.time < since ? entries.filter(({ time }) => time >= since) : entries,
        };
      }
      if (this.newest) this.jump(this.newest);
    }
    if (!this.isDone && !this.cutOff && isCut(this.failure)) this.turnAway(this.failure);
    if (!this.isDone && !(this.cutOff && this.weighing)) this.throwIfFailed();
    this.fillGaps();
    return undefined;
  }

  /** Keeps the start where it is now, so that a later trim is an error. */
  pin(): void {
    this.mayMove = false;
  }

  close(): void {
    this.fail(new ReadError("stopped", this.ns));
    this.dropHeld();
  }

  private throwIfFailed(): void {
    if (this.failure) throw this.failure;
  }

  private dropHeld(): void {
    this.held = [];
    this.count(-this.heldBytes);
  }

  private open(follow: boolean, size?: number): Promise<OpenPage> {
    if (this.failure) return Promise.reject(this.failure);
    const { ns, access } = this;
    const { from, floor, wait } = this.span;
    const { share } = this.owner;
    const timeoutMs = wait ? Infinity : this.span.timeoutMs;
    if (!follow) {
      // Without room in the budget, only the head is asked for.
      const seq = typeof from === "object" && !this.resumesWait ? from.seq : undefined;
      const to = Math.min(this.to, size ?? Infinity);
      const limit =
        seq === undefined || !share.mayAsk ? 0 : Math.max(0, Math.min(share.firstEntries, to - seq));
      // A token for a range past the head would give its carrier later entries.
      if (limit > 0 && size === undefined && access.key && !access.token)
        return new Promise<OpenPage>((resolve, fail) => {
          this.withdraw = this.queries.start({
            ...{ ns, query: TIME, access: {}, timeoutMs, fail },
            answer: ({ head }) => resolve(this.open(follow, head.item.size)),
          });
        });
      const query = { kind: "read", from: limit > 0 ? seq! + 1 : 1, limit } as const;
      const stalled = limit > 0 ? this.reserve(limit) : undefined;
      return new Promise<OpenPage>((answer, fail) => {
        this.withdraw = this.queries.start({ ns, query, access, timeoutMs, floor, stalled, answer, fail });
      }).finally(stalled);
    }
    return new Promise((resolve, reject) => {
      let isLive = false;
      this.withdraw = this.queries.start({
        ns,
        query: { kind: "follow" },
        access,
        timeoutMs,
        floor,
        mayWait: wait,
        givesWay: this.span.givesWay,
        answer: (page) => {
          // A live page may end before its head, and the rest then comes unasked.
          if (isLive) this.hold(page, page.end.size);
          this.measure(page);
          isLive ||= page.head.size > 0;
          resolve(page);
        },
        fail: (error) => (isLive ? this.fail(error) : reject(error)),
        hasRoom: () =>
          this.newest?.isAsking ??
          (share.mayHold && this.heldBytes < HELD_BYTES && this.held.length < HELD_PAGES),
        granted: this.newest && ((ask) => (this.askForNewest = ask)(this.newest!.after)),
        grow: (height) => this.grow(height),
        lost: () => (this.newest ? undefined : this.nameCursor()),
      });
    });
  }

  private grow({ era, size }: Height): void {
    if (era > this.era) {
      [this.era, this.size, this.promised] = [era, 0, this.span.follow ? 0 : this.to];
      this.cancelAsks();
      this.dropHeld();
      this.newest?.begin(undefined);
    }
    this.size = Math.max(this.size, size);
    if (this.newest && this.isFromEarlierEra) this.place = { ...this.place, root: undefined };
    const { seq, root } = this.place;
    if (
      this.isFromEarlierEra &&
      (this.size < Math.max(seq, this.promised) || (root === undefined && seq > 0))
    )
      this.weigh();
    this.owner.wake(this);
  }

  /** Ends the feed, unless its place had no root to go by and all its entries turn out to remain. */
  private weigh(): void {
    if (this.weighing || this.failure) return;
    const { era } = this;
    this.pauseFor(this.policy().then((policy) => this.weighBy(policy, era)));
  }

  private weighBy(policy: Policy, failedIn = policy.era): void {
    const [{ ns, place }, { era, size }, log] = [this, policy, lineageOf(policy)];
    const shared = Math.min(size, sharedEntries(log, place.era!, place.lineage));
    const at = Math.max(place.seq, this.promised);
    if (shared >= at && this.cutOff) return;
    if (shared >= at && place.root === undefined)
      return void (this.place = { ...place, era, lineage: upTo(log, place.seq) });
    // Its root failed in an earlier era, and this one may have brought the entries back.
    if (shared >= at && failedIn < era) return this.grow(policy);
    // If the entries before the `resume` differ, the namespace was lost whole and created again.
    // Nothing tells a creation that remains from one that was made again, so entry 1 is never kept alone.
    const kept = shared < at && goesOnAfter(policy.entries, shared) > 1 ? Math.min(shared, place.seq) : 0;
    const seq = goesOnAfter(policy.entries, kept);
    const root = seq > 0 && seq === size ? toHex(policy.head.root) : undefined;
    const cursor = printPlace(ns, { seq, root, era, lineage: seq > 1 ? log : [] });
    const recovery = { decree: this.queries.link.directory.decree(era)!, kept, cursor };
    throw new ReadError("diverged", ns, { at, recovery });
  }

  /** A trim or a deletion comes with no head, so a feed that has had entries asks for one: a recovery may have lost those. */
  private turnAway(error: ReadError): void {
    this.fail((this.cutOff = error));
    const { seq, era, isAhead } = this.place;
    if (seq === 0 || isAhead || era === undefined || this.weighing) return;
    const weigh = async () => {
      const head = await this.queries.ask(
        this.ns,
        { kind: "read", from: 1, limit: 0 },
        this.access,
        this.span.timeoutMs,
      );
      if (head.era > era) this.weighBy(await this.policy());
      // If the consumer goes on from the floor, that is a place in this head's era.
      const size = (error.floor ?? 0) - 1;
      if (size > 0 && size <= head.head.size) this.queries.view.noteTrim(this.ns, { era: head.era, size });
    };
    this.pauseFor(weigh());
  }

  /** Finds out which eras wrote the entries before its place. */
  private trace(): void {
    const learn = (policy: Policy) => {
      if (policy.era === this.place.era || this.place.isAhead)
        this.place = { ...this.place, lineage: upTo(lineageOf(policy), this.place.seq) };
      this.grow(policy);
    };
    this.pauseFor(this.policy().then(learn));
  }

  private policy(): Promise<Policy> {
    return fetchPolicy(this.queries, this.ns, this.access, this.span.follow ? Infinity : this.span.timeoutMs);
  }

  private pauseFor(work: Promise<void>): void {
    this.weighing = work
      .catch((error: Error) => {
        this.to = Infinity;
        this.dropHeld();
        if (isCut(this.failure)) this.failure = error;
        this.fail(error);
      })
      .finally(() => {
        this.weighing = undefined;
        // Another era may have begun meanwhile.
        this.grow({ era: this.era, size: this.size });
        if (this.newest?.isAsking) this.newest.ask();
      });
  }

  private hold(page: OpenPage, size = page.head.size): void {
    if (page.era < this.era) return;
    this.grow({ era: page.era, size });
    if (this.newest) return this.weighing ? undefined : this.newest.offer(page);
    // An empty page ahead of the feed proves nothing that the pages before it won't.
    const isUseful = page.entries.length > 0 || (page.first <= this.place.seq + 1 && this.held.length === 0);
    if (isUseful) {
      this.held.splice(this.held.findLastIndex(({ first }) => first <= page.first) + 1, 0, page);
      this.count(page.bytes);
    }
  }

  private count(bytes: number): void {
    this.heldBytes += bytes;
    this.owner.share.hold(bytes);
  }

  private measure({ entries, bytes }: OpenPage): void {
    if (bytes > 0) this.entryBytes = Math.ceil(bytes / entries.length);
  }

  /** A little under a full page, so that few answers fall short and leave a sliver to fetch. */
  private get pageEntries(): number {
    if (this.entryBytes === undefined) return this.owner.share.firstEntries;
    return Math.min(PAGE_ENTRIES, Math.ceil((0.875 * this.owner.share.pageBytes) / this.entryBytes));
  }

  private reserve(entries: number): () => void {
    return this.owner.share.reserve(
      Math.min(LIMITS.pageBytes, entries * (this.entryBytes ?? UNSEEN_ENTRY_BYTES)),
    );
  }

  private fillGaps(): void {
    if (this.newest) return;
    const end = Math.min(this.size, this.to);
    const next = this.place.seq + 1;
    const held = this.held.map((page) => ({ first: page.first, last: page.end.size }));
    const covered = [...held, ...this.asked].sort((a, b) => a.first - b.first);
    let first = next;
    for (const range of [...covered, { first: end + 1, last: end }]) {
      while (first < range.first && first <= end && !this.failure && !this.weighing) {
        const hasRoom =
          this.asked.size < (this.entryBytes ? PAGES_ASKED : 1) && this.heldBytes < HELD_BYTES / 2;
        // The very next entry is always asked for, or pages that wait for it could fill all the room.
        if (!hasRoom && first !== next) return;
        if (!this.owner.share.mayAsk) return first === next ? this.owner.starve(this) : undefined;
        const last = Math.min(range.first - 1, end, first - 1 + this.pageEntries);
        this.ask(first, last);
        first = last + 1;
      }
      first = Math.max(first, range.last + 1);
    }
  }

  private range(from: number, limit: number): Extract<Query, { limit: number }> {
    const read = this.number;
    if (read !== undefined) return { kind: "read_on", from, limit, read };
    return { kind: this.span.follow ? "fill" : "read", from, limit };
  }

  /** Says where the feed is, so that the next node sends the rest with its grant. No gap is asked for meanwhile. */
  private nameCursor(): void {
    const had = this.held.reduce(
      (seq, { first, end }) => (first <= seq + 1 ? Math.max(seq, end.size) : seq),
      this.place.seq,
    );
    if (
      had === this.size &&
      had > 0 &&
      this.asked.size === 0 &&
      this.number === undefined &&
      !this.failure &&
      !this.weighing
    )
      this.ask(had + 1, Infinity, 0);
  }

  private ask(first: number, last: number, limit = last - first + 1): void {
    const range: Ask = { first, last, release: this.reserve(limit) };
    this.asked.add(range);
    range.cancel = this.queries.start({
      ns: this.ns,
      query: this.range(first, limit),
      access: this.access,
      timeoutMs: this.span.follow ? Infinity : this.span.timeoutMs,
      // A namespace that cannot answer must not keep the reader's others from asking.
      stalled: () => (range.release(), this.owner.wake(this)),
      answer: (page) => {
        this.asked.delete(range);
        range.release();
        this.measure(page);
        this.hold(page);
      },
      fail: (error) => {
        if (this.asked.has(range) && !this.moveTo(error)) this.fail(error);
      },
    });
  }

  /** Moves a start that may move past the entries that an error says were trimmed. Returns whether it did. */
  private moveTo(error: Error): boolean {
    const floor = this.mayMove && error instanceof ReadError ? (error.floor ?? 0) : 0;
    if (floor <= this.place.seq + 1 || floor > this.older + 1) return false;
    this.number ??= Feed.numbered++;
    this.place = { seq: floor - 1, root: undefined, era: this.era };
    this.cancelAsks();
    this.owner.wake(this);
    return true;
  }

  private cancelAsks(): void {
    for (const range of this.asked) {
      this.asked.delete(range);
      range.release();
      range.cancel?.();
    }
  }

  /** The pages that have already come are still handed on. */
  private fail(error: Error): void {
    if (this.failure) return;
    this.failure = error;
    this.withdraw?.();
    this.newest?.stop();
    this.cancelAsks();
    this.owner.wake(this);
  }
}

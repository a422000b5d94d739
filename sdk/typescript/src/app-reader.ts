/**
 * All the namespaces of an app, read as one. The catalog is read beside them, so a follow takes up later ones too.
 * Each keeps its own order and its own place, and one that fails stops no other. Each entry after a place is given,
 * or its loss is reported.
 */

import type { Catalog } from "./app-catalog.js";
import { leewayIn, markId, memberId, memberNote } from "./app-notes.js";
import {
  after,
  bare,
  type From,
  isError,
  type Leeway,
  lookAtEach,
  type Looks,
  NO_ANSWER,
  type Resumed,
} from "./app-starts.js";
import { Feed, type Place, printPlace } from "./feed.js";
import type { Entry } from "./format/page.js";
import { ReadError } from "./outcome.js";
import { Rota } from "./rota.js";

/** A batch ends with the page that takes it past either of these. */
const BATCH = { bytes: 4 << 20, namespaces: 2048 };
/** A follow tries a namespace again after the first wait, which doubles up to the longest. */
const RETRY_MS = { first: 100, longest: 10_000 };
/** A new namespace is listed before its readers are granted, so a follow reports only this try's failure. */
const REPORTED_TRY = 5;
/** A recovery can undo a deletion, so a follow asks after each namespace that has left, with a pause between any two. */
const REVISIT_MS = { each: 5000, between: 20 };
/** The same for those that the node has no room to follow. Each visit asks for a follow, and failing that reads to the head. */
const POLL_MS = { each: 1000, between: 1 };
const CAN_PASS: ReadError["code"][] = ["no_namespace", "not_reader", "foreign", "frozen", ...NO_ANSWER];

/** Verified entries of one or more namespaces, each in its own order. A first read that has none to give begins with an empty one. */
export interface AppBatch {
  entries: Entry[];
  /** By namespace, the places that are new or have moved, and outside a group the reader's notes. Store them all. */
  cursors: Map<string, string>;
}

export interface Plan {
  from: From;
  follow: boolean;
  /** `goesOn` says whether the namespace is tried again. */
  onError: (error: ReadError, goesOn: boolean) => void;
}

/** One namespace's read. */
interface Part {
  feed?: Feed | undefined;
  hasStarted?: boolean;
  timer?: ReturnType<typeof setTimeout>;
  failures: number;
  leeway: Leeway | undefined;
  /** Whether a trim has passed the start, within its leeway. */
  seeksFloor?: boolean;
  hasLeft?: boolean;
  /** Whether this visit is a plain read, because the node has no room for a follow. */
  polls?: boolean;
}

/** A payload as JSON, or nothing. */
function jsonOf(entry: Entry): unknown {
  try {
    return JSON.parse(entry.text);
  } catch {
    return undefined;
  }
}

/** The namespace that a catalog's entry lists. */
export function listedBy(entry: Entry): string | undefined {
  const ns = (jsonOf(entry) as { ns?: unknown } | null | undefined)?.ns;
  return typeof ns === "string" && /^[0-9a-f]{64}$/i.test(ns) ? ns.toLowerCase() : undefined;
}

export class AppReader implements AsyncIterable<AppBatch> {
  /** @internal */
  readonly rota: Rota;
  /** @internal */
  places = new Map<string, Place>();
  private covers: (ns: string) => boolean = () => false;
  /** How many of the catalog's namespaces it has looked at, since the last `seek`. */
  private met = 0;
  /** How many of the catalog's notes it has among the places. */
  private noted = 0;
  private leeways = new Map<string, Leeway>();
  private resumed: Resumed | undefined;
  /** The namespaces whose places no batch has given yet. A group learns of its starts otherwise, and has none. */
  private untold: Set<string> | undefined;
  /** Whether those are given without waiting for entries. */
  private tellsAtOnce = false;
  /** Whether they are all that would show that the consumer has begun, and so are given at the end at the latest. */
  private isUnknown = false;
  /** The ID under which the catalog's mark is among the places. */
  private markId: string;
  /** The starts that have moved, and that no entry is there to bring to the consumer. */
  private readonly starts = new Map<string, Place>();
  private readonly parts = new Map<string, Part>();
  private readonly running = new Set<Part>();
  private failure: Error | undefined;
  private isClosed = false;
  /** When the last visit at each pace is due, by `performance.now()`. */
  private readonly visitsAt = new Map<typeof REVISIT_MS, number>();

  /** @internal It reads nothing before `begin` or `seek`. */
  constructor(
    private readonly looks: Looks,
    private readonly plan: Plan,
    /** @internal */
    readonly catalog: Catalog,
  ) {
    this.rota = new Rota(looks.session.budget);
    this.markId = catalog.ns;
    catalog.heard = () => this.rota.wake();
  }

  /** Leaving the loop closes the reader. */
  async *[Symbol.asyncIterator](): AsyncGenerator<AppBatch, void> {
    try {
      for (;;) {
        const batch = this.take();
        if (batch) yield batch;
        else if (this.isDone) return;
        else await this.rota.sleep();
      }
    } finally {
      this.close();
    }
  }

  /** Text for `resume`, with a line for each namespace and for each of the reader's notes. */
  cursor(): string {
    return [...this.places].map(([ns, place]) => printPlace(ns, place)).join("\n");
  }

  /** Ends the loop, even while it waits. */
  close(): void {
    this.isClosed = true;
    this.catalog.close();
    for (const part of this.running) this.stop(part);
    this.rota.wake();
  }

  /** @internal It holds only just after `take` has given nothing. */
  get isDone(): boolean {
    return this.isClosed || (!this.catalog.isOpen && this.running.size === 0);
  }

  /** @internal Reads the whole app. Unless these places show that it has begun, it fixes the starts that they lack. */
  async begin(places: Map<string, Place>): Promise<void> {
    const { catalog, looks, plan } = this;
    this.markId = markId(catalog.ns);
    catalog.listers.recall(places);
    const mark = places.get(this.markId);
    const hasRun = !!mark || [...places.keys()].some((ns) => catalog.lists(ns));
    const [members, leeways] = [new Set<string>(), new Map<string, Leeway>()];
    for (const [ns, place] of places) {
      const note = places.get(memberId(catalog.ns, ns));
      if (!note?.isMark) continue;
      members.add(ns);
      const leeway = leewayIn(note, place);
      if (leeway) leeways.set(ns, leeway);
    }
    if (mark) places.set(this.markId, catalog.movedByHand(mark, places.get(catalog.ns)));
    const lacking = mark ? [] : catalog.listed.filter((ns) => !places.has(ns));
    const starts = await looks.starts(plan.from, lacking, catalog.time, hasRun);
    for (const start of starts) {
      places.set(start.ns, start.place);
      leeways.set(start.ns, start);
    }
    [this.untold, this.isUnknown] = [new Set(lacking), !hasRun];
    this.tellsAtOnce = starts.every(({ place, older }) => place.seq >= older);
    this.seek(() => true, places, leeways, undefined);
    this.openUnlisted((ns) => members.has(ns) || catalog.listers.has(ns));
  }

  /** @internal Goes on in the namespaces that it `covers`, from these places. A follow that is already there is kept. */
  seek(
    covers: (ns: string) => boolean,
    places: Map<string, Place>,
    leeways: Map<string, Leeway>,
    resumed: Resumed | undefined,
  ): void {
    const printed = (ns: string, place: Place | undefined) => place && printPlace(ns, place);
    for (const [ns, part] of this.parts) {
      if (this.plan.follow && covers(ns) && printed(ns, places.get(ns)) === printed(ns, this.places.get(ns)))
        continue;
      this.stop(part);
      this.parts.delete(ns);
      this.starts.delete(ns);
    }
    this.places = new Map([...places].filter(([ns]) => covers(ns)));
    [this.covers, this.leeways, this.resumed, this.met] = [covers, leeways, resumed, 0];
    const loss = this.catalog.loss(this.places.get(this.markId), this.markId);
    if (loss) this.report(loss, false);
    this.meetListed();
  }

  /** @internal A trim or a recovery may have taken the listing of a namespace that has a place. */
  openUnlisted(isOurs: (ns: string) => boolean): void {
    for (const [ns, place] of this.places) if (this.catalog.covers(ns, place) && isOurs(ns)) this.open(ns);
  }

  /** @internal Reports those of these places that a recovery has passed, and reads none of them. */
  async check(places: [string, Place][]): Promise<void> {
    await lookAtEach(places, ([ns, place]) =>
      this.looks.check(ns, place).catch((error: unknown) => {
        if (isError(error, "diverged")) this.report(error, false);
      }),
    );
  }

  /** @internal All that has come. */
  take(): AppBatch | undefined {
    if (this.isClosed) return undefined;
    if ((this.failure ??= this.catalog.failure)) throw this.failure;
    this.meetListed();
    const [pages, moved] = [[] as Entry[][], new Map(this.starts)];
    this.starts.clear();
    for (
      let feed, bytes = 0;
      bytes < BATCH.bytes &&
      (pages.length === 0 || moved.size < BATCH.namespaces) &&
      (feed = this.rota.next());
    ) {
      const [{ ns }, part] = [feed, this.parts.get(feed.ns)];
      if (part?.feed !== feed || !part.hasStarted) continue;
      try {
        const batch = feed.next();
        if (batch) {
          // A feed from `earliest` may move until its first entry.
          const floor = batch.entries[0]!.seq;
          if (part.seeksFloor && part.leeway && floor - 1 > part.leeway.older)
            throw new ReadError("trimmed", ns, { floor });
          pages.push(batch.entries);
          bytes += batch.page.bytes;
          moved.set(ns, feed.place);
          this.places.set(ns, feed.place);
          part.leeway = undefined;
          this.rota.wake(feed);
        } else if (feed.isDone) {
          const { polls } = part;
          this.stop(part);
          if (polls) this.revisit(ns, part, POLL_MS);
        }
      } catch (error) {
        this.failed(ns, part, error as Error);
      }
    }
    for (const [ns, place] of moved) this.places.set(ns, place);
    if (this.untold && pages.length === 0) {
      for (const ns of moved.keys()) this.untold.add(ns);
      moved.clear();
    }
    if (moved.size === 0 && !(this.isUnknown && (this.tellsAtOnce || this.isDone)))
      return this.failure && this.take();
    // A consumer that stores only the first few has no place without its notes, and no mark without its places.
    const turn = (ns: string) => (ns === this.markId ? 2 : Number(!this.places.get(ns)!.isMark));
    const told = [...moved.keys(), ...(this.untold ?? [])].sort((a, b) => turn(a) - turn(b));
    this.untold?.clear();
    this.isUnknown = false;
    return {
      entries: pages.flat(),
      cursors: new Map(told.map((ns) => [ns, printPlace(ns, this.places.get(ns)!)])),
    };
  }

  /** Gives each newly listed namespace a place, and only then moves the catalog's. */
  private meetListed(): void {
    const { catalog, places, untold } = this;
    const keep = (id: string, note: Place) => {
      if (!untold || places.get(id)?.isMark) return;
      places.set(id, note);
      untold.add(id);
    };
    for (const [id, note] of catalog.notes.slice(this.noted)) keep(id, note);
    this.noted = catalog.notes.length;
    for (const ns of catalog.listed.slice(this.met).filter(this.covers)) {
      if (!places.has(ns) || (ns === catalog.ns && places.get(ns)!.isMark)) {
        places.set(ns, bare(0));
        untold?.add(ns);
      }
      const asOf = this.leeways.get(ns)?.asOf;
      if (asOf) keep(memberId(catalog.ns, ns), memberNote(asOf));
      this.open(ns);
    }
    this.met = catalog.listed.length;
    const mark = catalog.nextMark(places.get(this.markId), this.markId);
    if (untold && mark) {
      places.set(this.markId, mark);
      untold.add(this.markId);
    }
  }

  private open(ns: string): void {
    if (this.parts.has(ns)) return;
    const part = {
      failures: 0,
      leeway: this.places.get(ns)!.root ? undefined : this.leeways.get(ns),
    };
    this.leeways.delete(ns);
    this.parts.set(ns, part);
    void this.start(ns, part);
  }

  private async start(ns: string, part: Part): Promise<void> {
    const [{ looks, plan }, { leeway }, place] = [this, part, this.places.get(ns)!];
    this.running.add(part);
    try {
      await this.catalog.listers.admit(looks, ns, place, this.catalog.lists(ns));
      let start = after(place);
      if (leeway?.asOf !== undefined)
        start = { from: bare(await looks.seqAsOf(ns, leeway.asOf)), floor: undefined };
      else if (leeway && part.seeksFloor) start = { from: "earliest", floor: undefined };
      else await looks.checkNotRewound(ns, place, this.resumed);
      if (!this.running.has(part)) return;
      const follow = plan.follow && !part.polls;
      const span = {
        ...start,
        to: Infinity,
        follow,
        givesWay: true,
        wait: false,
        timeoutMs: looks.timeoutMs,
      };
      const feed = new Feed(looks.session.queries, ns, looks.access, span, this.rota);
      Object.assign(part, { feed, hasStarted: false });
      await feed.start();
      if (!this.running.has(part)) return;
      const { seq } = feed.place;
      if (start.from === "earliest" && seq > leeway!.older)
        throw new ReadError("trimmed", ns, { floor: seq + 1 });
      if (seq !== place.seq) this.starts.set(ns, feed.place);
      Object.assign(part, { hasStarted: true, hasLeft: false, failures: 0 });
      this.rota.wake(feed);
    } catch (error) {
      if (this.running.has(part)) this.failed(ns, part, error as Error);
    }
  }

  private stop(part: Part): void {
    clearTimeout(part.timer);
    part.feed?.close();
    [part.feed, part.polls] = [undefined, false];
    this.running.delete(part);
  }

  private revisit(ns: string, part: Part, pace: typeof REVISIT_MS): void {
    const at = Math.max(performance.now() + pace.each, (this.visitsAt.get(pace) ?? 0) + pace.between);
    this.visitsAt.set(pace, at);
    part.timer = setTimeout(() => void this.start(ns, part), at - performance.now());
    this.running.add(part);
  }

  private failed(ns: string, part: Part, error: Error): void {
    const wasFollow = this.plan.follow && !part.polls;
    this.stop(part);
    this.rota.wake();
    if (!(error instanceof ReadError) || error.code === "stopped") return void (this.failure = error);
    if (error.code === "busy" && wasFollow) return void this.start(ns, Object.assign(part, { polls: true }));
    part.hasLeft = this.catalog.hasLeft(error) || (!!part.hasLeft && CAN_PASS.includes(error.code));
    if (part.hasLeft) return this.plan.follow ? this.revisit(ns, part, REVISIT_MS) : undefined;
    if (error.code === "trimmed" && part.leeway && error.floor! - 1 <= part.leeway.older && !part.seeksFloor)
      return void this.start(ns, Object.assign(part, { seeksFloor: true }));
    const goesOn = this.plan.follow && CAN_PASS.includes(error.code);
    if (goesOn) {
      const waitMs = Math.min(RETRY_MS.first * 2 ** part.failures++, RETRY_MS.longest);
      part.timer = setTimeout(() => void this.start(ns, part), waitMs);
      this.running.add(part);
    }
    // One that is listed and not created yet is no failure.
    if (error.code !== "no_namespace" && (!goesOn || part.failures === REPORTED_TRY))
      this.report(error, goesOn);
  }

  private report(error: ReadError, goesOn: boolean): void {
    try {
      this.plan.onError(error, goesOn);
    } catch (thrown) {
      this.failure = thrown as Error;
    }
  }
}

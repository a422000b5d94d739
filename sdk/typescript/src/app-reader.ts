/**
 * All the namespaces of an app, read as one. The catalog is read beside them, so a follow takes up later ones too.
 * Each keeps its own order and its own place, and one that fails stops no other. Each entry after a place is given,
 * or its loss is reported.
 */

import pLimit from "p-limit";
import type { Catalog } from "./app-catalog.js";
import { bearsOnClose, type Close, stampIn, survey } from "./app-close.js";
import { closedId, isTold, leewayIn, markId, memberId, memberNote, sinceId } from "./app-notes.js";
import { isWork, type Piece, placesOf } from "./app-pieces.js";
import {
  after,
  bare,
  type From,
  isError,
  type Leeway,
  lookAtEach,
  LOOKS_IN_FLIGHT,
  type Looks,
  markAt,
  NO_ANSWER,
  type Resumed,
} from "./app-starts.js";
import { settledBy } from "./clock.js";
import type { Stamp } from "./closing-bounds.js";
import { Feed, type Place, printPlace } from "./feed.js";
import type { Entry } from "./format/page.js";
import type { DeadLetters, Noted } from "./group/letters.js";
import { ReadError } from "./outcome.js";
import { Rota } from "./rota.js";

/** A batch ends with the page that takes it past either of these. */
const BATCH = { bytes: 4 << 20, namespaces: 2048 };
/** So many reads start at once, since a worker's renewal waits behind them. One that is slow keeps its turn this long. */
const OPENING = { reads: 256, ms: 500 };
/** A follow tries a namespace again after the first wait, which doubles up to the longest. */
const RETRY_MS = { first: 100, longest: 10_000 };
/** The same for what a worker has rejected. */
const REJECTED_MS = { first: 200, longest: 30_000 };
/** A new namespace is listed before its readers are granted, so a follow reports only this try's failure. */
const REPORTED_TRY = 5;
/** A recovery can undo a deletion, so a follow asks after each namespace that has left, with a pause between any two. */
const REVISIT_MS = { each: 5000, between: 20 };
/** The same for those that the node has no room to follow. Each visit asks for a follow, and failing that reads to the head. */
const POLL_MS = { each: 1000, between: 1 };
const CAN_PASS: ReadError["code"][] = [
  "no_namespace",
  "not_reader",
  "foreign",
  "frozen",
  "held",
  ...NO_ANSWER,
];

/** Verified entries of one or more namespaces, each in its own order. A first read that has none to give begins with an empty one. */
export interface AppBatch {
  entries: Entry[];
  /** By namespace, the places that are new or have moved, and outside a group the reader's notes. Store them all. */
  cursors: Map<string, string>;
}

/** How a group gets past trouble. */
export interface Rules {
  tries: number;
  deadLetters: DeadLetters | undefined;
  skipTrimmed: boolean;
}

export interface Plan {
  rules?: Rules | undefined;
  from: From;
  since?: number | undefined;
  follow: boolean;
  /** `goesOn` says whether the namespace is tried again. */
  onError: (error: ReadError, goesOn: boolean) => void;
}

/** One namespace's read. */
interface Part extends Noted {
  feed?: Feed | undefined;
  hasStarted?: boolean;
  timer?: ReturnType<typeof setTimeout>;
  failures: number;
  leeway: Leeway | undefined;
  /** Whether a trim has passed the start, within its leeway. */
  seeksFloor?: boolean;
  /** Whether it starts with what a trim has left of an atomic batch. */
  startsAtCut?: boolean;
  hasLeft?: boolean;
  /** Whether this visit is a plain read, because the node has no room for a follow. */
  polls?: boolean;
  /** Whether a trim has passed the place, and the group goes on all the same. */
  isOvertaken?: boolean;
  /** How often the next write has been rejected. */
  tries?: number | undefined;
  /** It is absent unless a close is yet to be told. */
  close?: Close | undefined;
  /** The era in which its close has been told. It is told again in a later one. */
  toldIn?: number | undefined;
  lastData?: Stamp | undefined;
  closeTimer?: ReturnType<typeof setTimeout>;
}

const doubled = ({ first, longest }: typeof RETRY_MS, times: number) => Math.min(first * 2 ** times, longest);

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
  /** @internal Closes after this time are told. */
  closesSince: number | undefined;
  /** @internal Where a group keeps a bound on the time of each namespace's last data, if that has been dropped. */
  droppedData: { get(ns: string): Stamp | undefined; set(ns: string, stamp: Stamp): void } | undefined;
  private readonly surveyInTurn = pLimit(LOOKS_IN_FLIGHT);
  private readonly openInTurn = pLimit(OPENING.reads);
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
  /** By namespace, the notices and the starts that come before its next entries. */
  private readonly ready = new Map<string, Piece[]>();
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
    this.rota = new Rota(looks.session.budget, true);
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

  /** @internal It holds only just after no piece has been given. */
  get isDone(): boolean {
    return this.isClosed || (!this.catalog.isOpen && this.running.size + this.ready.size === 0);
  }

  /** @internal Reads the whole app. Unless these places show that it has begun, it fixes the starts that they lack. */
  async begin(places: Map<string, Place>): Promise<void> {
    const { catalog, looks, plan } = this;
    this.markId = markId(catalog.ns);
    catalog.listers.recall(places);
    const mark = places.get(this.markId);
    const hasRun = !!mark || [...places.keys()].some((ns) => catalog.lists(ns));
    // Saved places replace a time, as they do any other start.
    const timeId = sinceId(catalog.ns);
    if (hasRun) plan.since = places.get(timeId)?.seq;
    const keepsTime = !hasRun && !!plan.since && plan.since > catalog.time;
    if (keepsTime) places.set(timeId, markAt(Math.min(Math.ceil(plan.since!), Number.MAX_SAFE_INTEGER)));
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
    const starts = await looks.starts(plan.from, lacking, catalog.time, hasRun, plan.since);
    for (const start of starts) {
      places.set(start.ns, start.place);
      leeways.set(start.ns, start);
    }
    [this.untold, this.isUnknown] = [new Set(keepsTime ? [timeId, ...lacking] : lacking), !hasRun];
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
    const isSame = (id: string) => printed(id, places.get(id)) === printed(id, this.places.get(id));
    for (const ns of this.parts.keys()) {
      const hasSameClose = this.closesSince === undefined || isSame(closedId(ns));
      if (!(this.plan.follow && covers(ns) && isSame(ns) && hasSameClose)) this.drop(ns);
    }
    this.places = new Map([...places].filter(([ns]) => covers(ns)));
    [this.covers, this.leeways, this.resumed, this.met] = [covers, leeways, resumed, 0];
    const loss = this.catalog.loss(this.places.get(this.markId), this.markId);
    if (loss && this.plan.rules?.skipTrimmed) {
      const part = this.replace(this.markId);
      void this.getPast(part, this.missed(this.markId, this.catalog.markAtFloor));
    } else if (loss) this.report(loss, false);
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

  /** @internal Takes a namespace back to before a write or a notice that the worker has rejected. */
  hold(piece: Piece, error: string): void {
    const { ns, before, tellsClose } = piece;
    this.places.set(ns, before);
    // Its close may have been among the later pieces, which the worker does not get.
    if (tellsClose || !isTold(this.places.get(closedId(ns)), before)) this.places.delete(closedId(ns));
    void this.getPast(this.replace(ns), piece, error);
  }

  /** @internal The try after which something becomes a dead letter, if the group has those. */
  get lastTry(): number | undefined {
    return this.plan.rules?.deadLetters && this.plan.rules.tries;
  }

  /** All that has come, with the places that no batch has given yet. */
  private take(): AppBatch | undefined {
    const pieces = this.takePieces();
    const hasWork = pieces.some(isWork);
    for (const { ns } of pieces) this.untold!.add(ns);
    if (this.isClosed || (!hasWork && !(this.isUnknown && (this.tellsAtOnce || this.isDone))))
      return undefined;
    // A consumer that stores only the first few has no place without its notes, and no mark without its places.
    const turn = (ns: string) => (ns === this.markId ? 2 : Number(!this.places.get(ns)!.isMark));
    const told = [...this.untold!].sort((a, b) => turn(a) - turn(b));
    this.untold!.clear();
    this.isUnknown = false;
    return {
      entries: pieces.flatMap(({ entries }) => entries),
      cursors: new Map(told.map((ns) => [ns, printPlace(ns, this.places.get(ns)!)])),
    };
  }

  /** @internal All that has come. Backlogs go first in the second half, so that none starves. */
  takePieces(): Piece[] {
    if (this.isClosed) return [];
    const failure = this.failure ?? this.catalog.failure;
    if (failure) throw failure;
    this.meetListed();
    const [pieces, moved] = [[] as Piece[], new Set<string>()];
    const former = new Map<string, Place | undefined>();
    const add = (piece: Piece) => {
      piece.letter = this.parts.get(piece.ns)?.letter;
      pieces.push(piece);
      moved.add(piece.ns);
      for (const [id, place] of placesOf(piece)) {
        if (!former.has(id)) former.set(id, this.places.get(id));
        this.places.set(id, place);
      }
    };
    const addReady = () => {
      for (const ready of this.ready.values()) ready.forEach(add);
      this.ready.clear();
    };
    addReady();
    for (
      let feed, bytes = 0;
      bytes < BATCH.bytes &&
      (bytes === 0 || moved.size < BATCH.namespaces) &&
      (feed = this.rota.next(2 * bytes >= BATCH.bytes || 2 * moved.size >= BATCH.namespaces));
    ) {
      const [{ ns }, part] = [feed, this.parts.get(feed.ns)];
      if (part?.feed !== feed || !part.hasStarted) continue;
      try {
        const [before, batch] = [feed.place, feed.next()];
        if (batch) {
          // A feed from `earliest` may move until its first entry.
          const [first] = batch.entries as [Entry];
          const floor = first.seq;
          if (part.seeksFloor && part.leeway && floor - 1 > part.leeway.older)
            throw new ReadError("trimmed", ns, { floor });
          if (this.plan.rules && first.before > 0 && first.batch && !part.startsAtCut) {
            void this.checkStart(part, first);
            continue;
          }
          // Places may lie before the time at which the first read started.
          const { since } = this.plan;
          if (since) batch.entries = batch.entries.filter(({ time }) => time >= since);
          add({ ns, ...batch, before, after: feed.place, tries: part.tries });
          if (batch.entries.length > 0) bytes += batch.page.bytes;
          [part.leeway, part.tries] = [undefined, undefined];
          if (part.close) part.lastData = stampIn(batch.entries, batch.page.era) ?? part.lastData;
          if (part.close?.kind === "found") this.awaitClose(ns, part);
          else if (
            part.close ? batch.entries.some(bearsOnClose) : (part.toldIn ?? Infinity) < (feed.place.era ?? 0)
          )
            this.awaitClose(ns, Object.assign(part, { close: { kind: "open", dueAt: 0 } }));
          this.rota.wake(feed);
        } else if (feed.isDone) this.ended(ns, part);
      } catch (error) {
        this.failed(ns, part, error as Error);
      }
    }
    addReady();
    // If `onError` has closed the reader, the consumer gets none of these.
    for (const [id, place] of this.isClosed ? former : []) {
      if (place) this.places.set(id, place);
      else this.places.delete(id);
    }
    return this.isClosed || (this.failure && !pieces.some(isWork)) ? this.takePieces() : pieces;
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
    const part = this.replace(ns);
    void this.openInTurn(async () => {
      if (this.running.has(part)) await settledBy(this.start(ns, part), performance.now() + OPENING.ms);
    });
  }

  /** A new part, in the place of any other for that namespace. */
  private replace(ns: string): Part {
    const place = this.places.get(ns)!;
    const part: Part = { failures: 0, leeway: place.root ? undefined : this.leeways.get(ns) };
    part.letter = this.plan.rules?.deadLetters?.noteIn(this.places, ns);
    if (this.closesSince !== undefined) {
      const note = this.places.get(closedId(ns));
      if (isTold(note, place)) part.toldIn = note!.era ?? 0;
      else [part.close, part.lastData] = [{ kind: "open", dueAt: 0 }, this.droppedData?.get(ns)];
    }
    this.drop(ns);
    this.leeways.delete(ns);
    this.parts.set(ns, part);
    this.running.add(part);
    return part;
  }

  private drop(ns: string): void {
    const part = this.parts.get(ns);
    if (part) this.stop(part);
    this.parts.delete(ns);
    this.ready.delete(ns);
    if (this.closesSince !== undefined) this.ready.delete(closedId(ns));
  }

  /** Where a namespace is once the consumer has had the pieces that are ready. */
  private placeOf(ns: string): Place {
    return this.ready.get(ns)?.at(-1)?.after ?? this.places.get(ns)!;
  }

  private makeReady(piece: Piece): void {
    this.ready.set(piece.ns, [...(this.ready.get(piece.ns) ?? []), piece]);
    this.rota.wake();
  }

  private missed(ns: string, after: Place): Piece {
    const before = this.placeOf(ns);
    const notice = {
      kind: "missed",
      ns,
      first: Math.min(before.seq + 1, after.seq),
      seq: after.seq,
    } as const;
    return { ns, entries: [], notice, before, after };
  }

  /**
   * Goes on after a loss, or after what the worker has `rejected`. Nothing is passed over before the dead-letter
   * namespace has it, and only a loss is passed over without one.
   */
  private async getPast(part: Part, piece: Piece, rejected?: string): Promise<void> {
    const [{ ns }, { tries: mostTries, deadLetters }] = [piece, this.plan.rules!];
    const [tries, lastTry] = [(piece.tries ?? 0) + 1, rejected === undefined ? 1 : mostTries];
    const seq = piece.entries[0]?.seq ?? piece.after.seq;
    let [error, isPast] = [rejected ?? "the entries were trimmed", rejected === undefined];
    if (deadLetters && tries >= lastTry)
      isPast = await deadLetters.record(part, piece, error).then(
        () => true,
        (why: Error) => ((error += `, and no dead letter could be written: ${why.message}`), false),
      );
    if (!this.running.has(part)) return;
    const goOn = (next: Piece) => {
      this.makeReady(next);
      if (next.tellsClose) [part.close, part.toldIn] = [undefined, next.after.era ?? 0];
      if (next.after.isMark) this.stop(part);
      else if (part.feed) this.hasBegun(ns, part);
      else void this.start(ns, part);
    };
    const held = { ...piece, entries: [], page: undefined, tries };
    if (isPast) {
      const notice =
        rejected === undefined ? piece.notice : ({ kind: "dead_letter", ns, seq, error } as const);
      return goOn({ ...held, notice, tries: 0 });
    }
    const again = () => {
      if (rejected === undefined) void this.getPast(part, held);
      else if (held.notice) goOn(held);
      else void this.start(ns, Object.assign(part, { tries }));
    };
    part.timer = setTimeout(again, doubled(REJECTED_MS, tries - 1));
    if (tries !== lastTry) return;
    if (!this.plan.follow) this.stop(part);
    this.report(new ReadError("held", ns, { at: seq, why: error }), this.plan.follow);
    this.rota.wake();
  }

  /** Tells the close if it has come, and otherwise sets the time of the next survey. */
  private awaitClose(ns: string, part: Part): void {
    const [{ close }, place] = [part, this.placeOf(ns)];
    clearTimeout(part.closeTimer);
    if (close?.kind === "older") {
      [part.close, part.toldIn] = [undefined, place.era ?? 0];
      // With the number 0, the note holds at every place of that era.
      const note = markAt(0, place.era);
      this.makeReady({ ns: closedId(ns), entries: [], before: note, after: note });
    } else if (close?.kind === "found" && close.last <= place.seq) {
      [part.close, part.toldIn] = [undefined, place.era ?? 0];
      const notice = { kind: "closed", ns, seq: place.seq, time: close.time } as const;
      this.makeReady({ ns, entries: [], notice, before: place, after: place, tellsClose: true });
    } else if (close?.kind === "open" && close.dueAt < Infinity && this.plan.follow) {
      part.closeTimer = setTimeout(() => void this.survey(ns, part), close.dueAt - performance.now());
    }
  }

  /** Its answer is dropped if an entry has called for a later one. */
  private async survey(ns: string, part: Part): Promise<void> {
    const asked = (part.close = { kind: "open", dueAt: Infinity } as Close);
    try {
      const close = await this.surveyInTurn(() => survey(this.looks, ns, this.closesSince!, part));
      if (part.close === asked) part.close = close;
      if (close.kind === "open" && part.lastData?.isExact === false) this.droppedData?.set(ns, part.lastData);
      if (this.running.has(part)) this.awaitClose(ns, part);
    } catch (error) {
      if (part.close === asked) part.close = { kind: "open", dueAt: 0 };
      if (this.running.has(part)) this.failed(ns, part, error as Error);
    }
  }

  private ended(ns: string, part: Part): void {
    const { polls } = part;
    this.stop(part);
    if (polls) this.revisit(ns, part, POLL_MS);
    if (polls) this.awaitClose(ns, part);
    else if (part.close) void this.finish(ns, part);
    if (this.running.size === 0) this.rota.wake();
  }

  /** A read that has ended looks for the close once, and goes on if more entries came before that. */
  private async finish(ns: string, part: Part): Promise<void> {
    this.running.add(part);
    if (part.close?.kind === "open") await this.survey(ns, part);
    if (!this.running.has(part)) return;
    if (part.close?.kind === "found") return this.start(ns, part);
    this.stop(part);
    this.rota.wake();
  }

  private hasBegun(ns: string, part: Part): void {
    Object.assign(part, { hasStarted: true, hasLeft: false, failures: 0 });
    this.awaitClose(ns, part);
    this.rota.wake(part.feed);
  }

  private async start(ns: string, part: Part): Promise<void> {
    const [{ looks, plan }, { leeway }, place] = [this, part, this.placeOf(ns)];
    this.running.add(part);
    try {
      if (part.letter) await this.checkLetters(ns, part, place);
      await this.catalog.listers.admit(looks, ns, place, this.catalog.lists(ns));
      const mayRest = (!plan.follow || part.polls) && !part.close && place.era! >= (this.resumed?.era ?? 0);
      if (mayRest && (await looks.isLevel(ns, place)))
        return this.running.has(part) ? this.ended(ns, part) : undefined;
      let start = after(place);
      if (part.isOvertaken) start = { from: "earliest", floor: undefined };
      else if (leeway?.asOf !== undefined)
        start = { from: await looks.startAsOf(ns, leeway.asOf), floor: undefined };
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
      if (part.isOvertaken) {
        part.isOvertaken = false;
        // Only a node's word moves a start, and this one has taken that back.
        if (seq <= place.seq) throw new ReadError("timeout", ns);
        // The feed could yet move again, with no notice.
        feed.pin();
        [part.tries, part.leeway] = [undefined, undefined];
        return await this.getPast(part, this.missed(ns, feed.place));
      }
      if (part.seeksFloor && leeway && seq > leeway.older)
        throw new ReadError("trimmed", ns, { floor: seq + 1 });
      if (seq !== place.seq) this.makeReady({ ns, entries: [], before: place, after: feed.place });
      this.hasBegun(ns, part);
    } catch (error) {
      if (this.running.has(part)) this.failed(ns, part, error as Error);
    }
  }

  /** A worker's own place may have been put inside an atomic batch. The read starts again if a trim did that. */
  private async checkStart(part: Part, first: Entry): Promise<void> {
    const { ns, seq } = first;
    this.stop(part);
    this.running.add(part);
    try {
      const why = await this.looks.whyNotFrom(first);
      if (!this.running.has(part)) return;
      if (!why) return await this.start(ns, Object.assign(part, { startsAtCut: true }));
      this.stop(part);
      this.report(new ReadError("held", ns, { at: seq, why }), false);
      this.rota.wake();
    } catch (error) {
      if (this.running.has(part)) this.failed(ns, part, error as Error);
    }
  }

  private async checkLetters(ns: string, part: Part, place: Place): Promise<void> {
    try {
      await this.plan.rules!.deadLetters!.checkNote(part, ns, place);
    } catch (held) {
      // Nothing can be tried again in a namespace that has left.
      const error = await this.looks.check(ns, place).catch((error: unknown) => error);
      throw error instanceof ReadError && this.catalog.hasLeft(error) ? error : held;
    }
  }

  private stop(part: Part): void {
    clearTimeout(part.timer);
    clearTimeout(part.closeTimer);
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
    if (error.code === "trimmed" && this.plan.rules?.skipTrimmed && !part.isOvertaken)
      return void this.start(ns, Object.assign(part, { isOvertaken: true }));
    const goesOn = this.plan.follow && CAN_PASS.includes(error.code);
    if (goesOn) {
      const waitMs = doubled(RETRY_MS, part.failures++);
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

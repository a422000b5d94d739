/**
 * One worker of a group. It writes one record at a time and reads it back, so the ledger alone says what it holds.
 * It changes its claim only between batches, so workers that stay alive never get the same entry.
 */

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { beganId } from "../app-notes.js";
import { cutAt, cutsOf, type Notice, type Piece, placesOf } from "../app-pieces.js";
import type { AppBatch, AppReader } from "../app-reader.js";
import { bare, isError } from "../app-starts.js";
import { settledBy } from "../clock.js";
import type { Stamp } from "../closing-bounds.js";
import { printPlace } from "../feed.js";
import { ReadError } from "../outcome.js";
import { parseCursor } from "../reader.js";
import { DEATHS_ERROR } from "./deaths.js";
import { type Claim, inRecords, shareOf } from "./ledger.js";
import type { GroupLog } from "./log.js";
import { dropped, droppedData, givingUp, goingOn, hasGivenUp } from "./memos.js";
import type { GroupRecord } from "./record.js";
import { Sieve } from "./sieve.js";
import { type Patience, persist } from "./tries.js";

const RENEWALS_PER_LEASE = 3;
const LEAST_PAUSE_MS = 50;
const LEASES_PER_SNAPSHOT = 6;
const ERROR_CHARS = 1000;
const UNKNOWN_ERROR = "an earlier worker rejected it";

export interface WorkerBatch extends AppBatch {
  /** The claim under which the worker got it. */
  claim: Claim;
  /** Only the kinds that the worker asks for. A batch may have these and no entries. */
  notices: Notice[];
}

/** Gives the cursors that the caller has kept. Those of other shares are passed over. */
export type OwnPlaces = (claim: Claim) => Iterable<string> | Promise<Iterable<string>>;

export class Worker implements AsyncIterable<WorkerBatch> {
  private readonly worker = `w${bytesToHex(randomBytes(8)).slice(1)}`;
  /** The claim that the reader is set for, its entry, and whether its reads have all ended. */
  private serving: { claim: Claim; at: number; isDone: boolean } | undefined;
  /** The places that are committed, and not in the log yet. */
  private readonly unsaved = new Map<string, string>();
  /** The batch in hand, and those that have been read and come next. */
  private sieve = new Sieve();
  /** Why the caller has rejected the batch in hand. */
  private rejection: string | undefined;
  /** Whether the log names that batch as one that this worker is trying. */
  private isTrying = false;
  /** Whether the caller has taken any data under this claim. */
  private hasTaken = false;
  /** The bounds that surveys have found on the times of dropped data, and that are not in the log yet. */
  private readonly stamps = new Map<string, Stamp>();
  /** Its first claim's entry. */
  private joined = Infinity;
  /** Its last claim's. */
  private claimedAt = 0;
  /** How many of the catalog's namespaces it knows the group to have places in. */
  private placed = 0;
  /** The same for the catalog's notes. */
  private noted = 0;
  /** By `performance.now()`. */
  private renewAt = 0;
  private snapshotAt = 0;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private posting: Promise<unknown> = Promise.resolve();
  private shortening: Promise<unknown> | undefined;
  private hasHeard = false;
  private heard = () => {};
  private failure: Error | undefined;
  /** A record whose fate is unknown must be the last. */
  private hasGivenUp = false;

  /** @internal */
  constructor(
    private readonly log: GroupLog,
    private readonly reader: AppReader,
    private readonly options: Patience & { leaseMs: number; places: OwnPlaces | undefined; closes: boolean },
  ) {
    reader.droppedData = {
      get: (ns) => droppedData(log.ledger, ns),
      set: (ns, stamp) => droppedData(log.ledger, ns)?.time !== stamp.time && this.stamps.set(ns, stamp),
    };
  }

  /** The namespace that holds the group's claims and places. */
  get group(): string {
    return this.log.ns;
  }

  /** Asking for the next batch commits the last. Leaving the loop does not, and leaves the group. */
  async *[Symbol.asyncIterator](): AsyncGenerator<WorkerBatch, void> {
    const heard = () => ((this.hasHeard = true), this.wake());
    persist(this.options, () => this.log.read(heard)).catch((error: Error) => this.wake(error));
    try {
      for (let batch; (batch = await this.next());) {
        const cursors = [...batch.cursors];
        this.rejection = undefined;
        const hasData = batch.entries.some(({ kind }) => kind === "data");
        yield batch;
        this.hasTaken ||= hasData && this.rejection === undefined;
        if (this.rejection === undefined) await this.commit(cursors);
        else if (!this.sieve.holdsSpentNotice(this.reader.lastTry ?? Infinity))
          await this.sift(this.rejection);
        // Its entry has a letter, so the group goes on without it. A caller's own places have not moved.
        else if (!this.options.places) await this.commit(cursors);
      }
    } finally {
      await this.leave();
    }
  }

  /**
   * Says that something in the batch in hand is bad. Its entries come again in smaller batches, until that is found.
   * It then gets the group's `tries`, while the other namespaces go on.
   */
  reject(error: unknown): void {
    this.rejection = [...String(error).slice(0, 2 * ERROR_CHARS)].slice(0, ERROR_CHARS).join("");
  }

  /** Ends the loop when it next asks for a batch, or at once if it waits for one. */
  close(): void {
    this.options.isStopping = true;
    this.reader.close();
  }

  private async sift(error: string): Promise<void> {
    if (this.isTrying)
      await this.log.write({ op: "trying", worker: this.worker, level: 0, is_proved: false, last: {} });
    const bad = this.sieve.reject();
    if (bad) await this.hold(bad, error);
  }

  /** Whether the batch in hand may be given, or has instead been halved or given up for the workers that it has ended. */
  private async isSafe(): Promise<boolean> {
    const [{ lastTry }, { log }] = [this.reader, this];
    const care = lastTry
      ? log.deaths.care(this.worker, this.sieve.inHand, log.time, this.hasTaken)
      : undefined;
    this.isTrying = typeof care === "object";
    if (typeof care === "object") await log.write(care);
    if (care !== "withhold") return !this.options.isStopping;
    const bad = this.sieve.reject();
    if (bad) await this.hold({ ...bad, tries: Math.max(bad.tries ?? 0, lastTry! - 1) }, DEATHS_ERROR);
    return false;
  }

  /** Has a namespace wait at what is to blame there. Its last try is noted first. */
  private async hold(bad: Piece, error: string): Promise<void> {
    if (this.options.isStopping) return;
    const note = (bad.tries ?? 0) + 1 >= (this.reader.lastTry ?? Infinity) && givingUp(bad);
    if (note) {
      // If this is not saved, a successor's letter only lacks the error.
      await this.log.write({ op: "cause", ns: bad.ns, error: error.replace(/\p{Surrogate}/gu, "\ufffd") });
      this.unsaved.set(...note);
      await this.save();
      // Its claim has ended, and another worker may have given the entry to its sink.
      if (this.log.ledger.workers.get(this.worker)?.fence !== this.serving?.claim.fence) return;
    }
    if (!this.options.isStopping) this.reader.hold(bad, error);
  }

  /** What the group has given up goes back for its dead letter, and is given to no caller. */
  private takePieces(): Piece[] {
    const [{ lastTry }, held] = [this.reader, new Set<string>()];
    return this.reader.takePieces().filter((piece) => {
      if (!held.has(piece.ns) && lastTry && hasGivenUp(this.log.ledger, piece)) {
        const [cut] = cutsOf(piece);
        const [write] = cut === undefined ? [piece] : cutAt(piece, cut);
        const tries = Math.max(piece.tries ?? 0, lastTry - 1);
        this.reader.hold({ ...write, tries }, this.log.causes.get(piece.ns) ?? UNKNOWN_ERROR);
        held.add(piece.ns);
      }
      return !held.has(piece.ns);
    });
  }

  private take(claim: Claim): WorkerBatch | undefined {
    let pieces = this.sieve.next();
    if (!pieces) {
      const [read, { deaths }] = [this.takePieces(), this.log];
      for (const is of [false, true]) this.sieve.push(read.filter(({ ns }) => deaths.isDire(ns) === is));
      pieces = this.sieve.next();
    }
    return (
      pieces && {
        entries: pieces.flatMap(({ entries }) => entries),
        notices: pieces.flatMap(({ notice }) => notice ?? []),
        cursors: new Map(pieces.flatMap(placesOf).map(([ns, place]) => [ns, printPlace(ns, place)])),
        claim,
      }
    );
  }

  private wake(failure?: Error): void {
    this.failure ??= failure;
    this.heard();
    this.reader.rota.wake();
  }

  private async next(): Promise<WorkerBatch | undefined> {
    while (!this.options.isStopping) {
      this.throwIfFailed();
      const { ledger } = this.log;
      const [member, due] = [ledger.workers.get(this.worker), ledger.due(this.worker)];
      const serving = member?.fence === this.serving?.claim.fence ? this.serving : undefined;
      // A newcomer waits for all that there was when it came, which earlier reads may end before.
      const isOutdated = !this.options.follow && this.claimedAt < ledger.lastJoin;
      if (!this.hasHeard) await this.reader.rota.sleep();
      // A worker that was frozen past its renewal hands out nothing before it has renewed.
      else if (serving && performance.now() >= this.renewAt) await this.save();
      else if (!this.options.follow && ledger.doneAt.every((at) => at >= this.joined)) break;
      else if (!member || isOutdated || String(member.shares) !== String(due)) await this.claim(due);
      else if (isError(this.reader.catalog.failure, "trimmed")) await this.passCatalogsTrim();
      else if (!serving) await this.takeUp({ fence: member.fence, shares: due });
      else {
        const batch = this.take(serving.claim);
        if (batch?.entries.length || batch?.notices.length) {
          if (await this.isSafe()) return batch;
        }
        // One with nothing to give only moves starts.
        else if (batch) await this.commit(batch.cursors);
        else if (this.reader.isDone && !serving.isDone) [serving.isDone, this.renewAt] = [true, 0];
        else await this.reader.rota.sleep();
      }
    }
    return undefined;
  }

  /** Goes on as a worker that starts after that trim does, once the group has the listings that came before it. */
  private async passCatalogsTrim(): Promise<void> {
    const [{ serving }, member] = [this, this.log.ledger.workers.get(this.worker)];
    if (serving && serving.claim.fence === member?.fence) await this.save();
    await persist(this.options, () => this.reader.catalog.readFromFloor());
    this.serving = undefined;
  }

  private async claim(shares: number[]): Promise<void> {
    if (this.unsaved.size > 0) return this.save();
    const { worker, options } = this;
    const own_places = options.places !== undefined;
    this.claimedAt = await this.inTurn(() =>
      this.post({ op: "claim", worker, lease_ms: options.leaseMs, shares, own_places }),
    );
    this.joined = Math.min(this.joined, this.claimedAt);
    if (!options.follow) await this.reader.catalog.readOn();
  }

  private async takeUp(claim: Claim): Promise<void> {
    this.unsaved.clear();
    this.stamps.clear();
    [this.sieve, this.hasTaken] = [new Sieve(), false];
    this.serving = { claim, at: this.claimedAt, isDone: false };
    const [own, shares] = [claim.shares.length > 0 && this.options.places, new Set(claim.shares)];
    const covers = (ns: string) => shares.has(shareOf(ns));
    const given = own && parseCursor([...(await own(claim))].join("\n"), "the places");
    if (this.options.isStopping) return;
    const [{ catalog }, { ledger }] = [this.reader, this.log];
    const copies = ledger.allPlaces();
    catalog.listers.recall(copies);
    if (this.options.closes) this.reader.closesSince = copies.get(beganId())?.seq ?? 0;
    const places = given || copies;
    for (const [ns, copy] of copies) {
      // The note of a close that is older than the group may come in no batch, so the caller may lack it.
      if (catalog.isNote(ns, copy) && copy.seq === 0 && !places.has(ns)) places.set(ns, copy);
      if (catalog.isNote(ns, copy)) continue;
      const place = places.get(ns);
      // A caller's own places are only those that batches have moved, so the starts and the mark are the group's.
      if (catalog.isMark(ns, copy)) places.set(ns, catalog.movedByHand(copy, place));
      else if (!place) places.set(ns, ledger.start(ns) ?? bare(0));
      // A bare number was put there by hand, since the copy was made.
      else if (place.root === undefined && !place.era) places.set(ns, { ...place, era: copy.era });
    }
    const leeways = new Map(Array.from(ledger.older, ([ns, older]) => [ns, { older }]));
    this.reader.seek(covers, places, leeways, ledger.doubted);
    // A caller may keep other groups' places with its own.
    const isOurs = (ns: string) => ledger.places.has(ns) || catalog.lists(ns);
    this.reader.openUnlisted(isOurs);
    for (const [ns, place] of this.reader.places) {
      const cursor = printPlace(ns, place);
      if (isOurs(ns) && cursor !== ledger.places.get(ns)) this.unsaved.set(ns, cursor);
    }
    // A recovery may have taken the group's copy of a place, together with the listing and the entries.
    await this.reader.check(
      [...this.reader.places].filter(
        ([ns, own]) => ledger.era > own.era! && !isOurs(ns) && catalog.covers(ns, own),
      ),
    );
  }

  private async commit(cursors: Iterable<[string, string]>): Promise<void> {
    for (const [ns, cursor] of cursors) this.unsaved.set(ns, cursor);
    if (!this.options.places) await this.save();
  }

  /** Renews the lease, with the places that have moved. */
  private save(): Promise<void> {
    return this.inTurn(() => this.saveNow());
  }

  /**
   * Gives the group the notes of new listings. The worker that `movesMark` also gives it a place in each of those
   * namespaces, which a trim of the catalog then cannot hide, and gets the new mark.
   */
  private async storeListed(movesMark: boolean, unsaved: string[]): Promise<string[]> {
    const [{ catalog }, { ledger }] = [this.reader, this.log];
    const own = parseCursor(unsaved.find((cursor) => cursor.startsWith(catalog.ns)) ?? "", "the places");
    const mark = movesMark && catalog.nextMark(own.get(catalog.ns) ?? ledger.place(catalog.ns));
    const added = catalog.notes.slice(this.noted);
    this.noted = catalog.notes.length;
    if (mark) {
      for (const ns of catalog.listed.slice(this.placed)) added.push([ns, bare(0)]);
      this.placed = catalog.listed.length;
    }
    const lacking = added.filter(([ns]) => !ledger.places.has(ns));
    for (const places of inRecords(lacking.map(([ns, place]) => printPlace(ns, place))))
      if (places.length > 0) await this.post({ op: "begin", places, sizes: {} });
    return mark ? [printPlace(catalog.ns, mark)] : [];
  }

  /** The places that have moved, with the worker's own notes. A place goes before the end of its note. */
  private takeUnsaved(): string[] {
    const all = [...this.unsaved.values()];
    for (const [ns, place] of parseCursor(this.reader.lastTry ? all.join("\n") : "", "the places")) {
      const note = goingOn(this.log.ledger, ns, place.seq);
      if (!note || place.isMark || this.unsaved.has(note[0])) continue;
      this.log.causes.delete(ns);
      all.push(note[1]);
    }
    for (const [ns, stamp] of this.stamps) all.push(...dropped(ns, stamp));
    this.unsaved.clear();
    this.stamps.clear();
    return all;
  }

  private async saveNow(): Promise<void> {
    const { worker, serving, log } = this;
    if (!serving) return;
    const [{ fence, shares }, { follow }] = [serving.claim, this.options];
    const [cursors, isDone, as_of] = [this.takeUnsaved(), follow || serving.isDone, follow ? 0 : serving.at];
    cursors.push(...(await this.storeListed(shares.includes(shareOf(this.reader.catalog.ns)), cursors)));
    const lists = inRecords(cursors);
    for (const places of lists)
      await this.post({ op: "save", worker, fence, places, done: isDone && places === lists.at(-1), as_of });
    if (log.isLongFor(worker) && performance.now() >= this.snapshotAt) {
      this.snapshotAt = performance.now() + LEASES_PER_SNAPSHOT * this.options.leaseMs;
      // If any of it fails, the log only stays longer.
      this.shortening = log.shorten().catch(() => undefined);
    }
  }

  /** Runs work that posts records, after all that was asked for before it. */
  private inTurn<T>(work: () => Promise<T>): Promise<T> {
    const posted = this.posting.then(work);
    this.posting = posted.catch(() => undefined);
    return posted;
  }

  private throwIfFailed(): void {
    if (this.failure) throw this.failure;
  }

  /** Saves a record, and waits until the ledger has it. */
  private async post(record: GroupRecord): Promise<number> {
    clearTimeout(this.timer);
    if (this.hasGivenUp) this.throwIfFailed();
    const [sentAt, pauseMs] = [performance.now(), this.options.leaseMs / RENEWALS_PER_LEASE];
    const seq = await this.log
      .writeOnce(record, this.options, () => this.throwIfFailed())
      .catch((error: Error) => {
        this.hasGivenUp = true;
        this.wake(error);
        throw error;
      });
    await persist(this.options, async () => {
      while (this.log.ledger.seq < seq) {
        this.throwIfFailed();
        const heard = new Promise<true>((resolve) => (this.heard = () => resolve(true)));
        if (!(await settledBy(heard, performance.now() + this.options.timeoutMs)))
          throw new ReadError("timeout", this.log.ns);
      }
    });
    // On a slow link there must still be time for work between two renewals. Only an entry shows that a lease has ended.
    const others = [...this.log.ledger.workers].filter(([other]) => other !== this.worker);
    const ends = others.map(([, { until }]) => Math.max(0, until - this.log.time) + LEAST_PAUSE_MS);
    const waitMs = Math.min(Math.max(sentAt + pauseMs - performance.now(), pauseMs / 4), ...ends);
    this.renewAt = performance.now() + waitMs;
    if (this.log.ledger.workers.has(this.worker))
      this.timer = setTimeout(() => void this.save().catch((error: Error) => this.wake(error)), waitMs);
    return seq;
  }

  private async leave(): Promise<void> {
    this.close();
    this.options.follow = false;
    try {
      await this.inTurn(async () => {
        if (this.unsaved.size > 0) await this.saveNow();
        if (this.log.ledger.workers.has(this.worker)) await this.post({ op: "leave", worker: this.worker });
      });
    } catch (error) {
      if (!isError(error, "stopped"))
        console.warn(
          `a worker may not have left its group, so its lease must run out: ${(error as Error).message}`,
        );
    }
    clearTimeout(this.timer);
    await this.shortening;
    this.log.close();
  }
}

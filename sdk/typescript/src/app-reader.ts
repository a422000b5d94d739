/**
 * All the namespaces of an app, read as one. The catalog is read beside them, so a follow takes up later ones too.
 * Each keeps its own order and its own place, and one that fails stops no other.
 *
 * The catalog has a place too, which is its size at the first read. All of a namespace that is listed after that is
 * owed to the reader, so a trim there is a failure, and so is a trim of the catalog past its place.
 * A recovery gives the catalog's numbers again, so after one that holds for every namespace that has no place.
 */

import type { Catalog } from "./catalog.js";
import { Feed, isRelative, type Place, printPlace, type Span } from "./feed.js";
import type { Entry } from "./format/page.js";
import { ReadError } from "./outcome.js";
import type { Access } from "./queries.js";
import { Rota } from "./rota.js";
import type { Session } from "./session.js";

/** A batch ends with the page that takes it past either of these. */
const BATCH = { bytes: 4 << 20, namespaces: 2048 };
/** A follow tries a namespace again after the first wait, which doubles up to the longest. */
const RETRY_MS = { first: 100, longest: 10_000 };
/** A new namespace is listed before its readers are granted, so a follow reports only this try's failure. */
const REPORTED_TRY = 5;
const FIRST: Place = { seq: 0, root: undefined };
const CAN_PASS: ReadError["code"][] = [
  "no_namespace",
  "not_reader",
  "frozen",
  "timeout",
  "busy",
  "unavailable",
];

/** Verified entries of one or more namespaces, each in its own order. */
export interface AppBatch {
  entries: Entry[];
  /** By namespace, the places that they have moved. A start from the log's end is one, and may come with no entries. */
  cursors: Map<string, string>;
}

export interface Plan extends Pick<Span, "from" | "follow" | "timeoutMs" | "latestMs"> {
  access: Access;
  onError: (error: ReadError) => void;
}

/** One namespace's read. */
interface Part {
  feed?: Feed | undefined;
  hasStarted?: boolean;
  timer?: ReturnType<typeof setTimeout>;
  failures: number;
  /** Few namespaces are trimmed, and looking for a floor would cost each of the others a round trip. */
  isTrimmed?: boolean;
}

/** All of a namespace that comes later is new. */
export const ofLater = (from: Span["from"]): Span["from"] => (isRelative(from) ? "earliest" : from);

type Began = Place & { ns: string };

export const printBegan = (began: Began): string => printPlace(began.ns, began);

export class AppReader implements AsyncIterable<AppBatch> {
  /** @internal */
  readonly rota: Rota;
  /** Where each namespace starts if it has no place. */
  private readonly listed = new Map<string, Span["from"]>();
  private covers: (ns: string) => boolean = () => false;
  private places = new Map<string, Place>();
  /** The starting places that no batch has given yet. */
  private readonly starts = new Map<string, string>();
  private readonly parts = new Map<string, Part>();
  private readonly running = new Set<Part>();
  /** @internal The catalog's place. A reader of one namespace has none. */
  readonly began: Began | undefined;
  /** @internal Whether the next batch gives that place. */
  owesBegan = false;
  /** The catalog's last entry that has been trimmed, or 0. */
  private trimmed = 0;
  /** The catalog's era. */
  private era = 0;
  private catalog: Catalog | undefined;
  private listing: Promise<void> | undefined;
  private failure: Error | undefined;

  /** @internal It reads nothing before `seek`. A namespace in place of a catalog stands for an app of just that. */
  constructor(
    private readonly session: Session,
    private readonly plan: Plan,
    source: string | { catalog: Catalog; size: number },
  ) {
    this.rota = new Rota(session.budget);
    if (typeof source === "string") this.listed.set(source, plan.from);
    else {
      const { catalog, size } = source;
      [this.catalog, this.trimmed, this.era] = [catalog, catalog.trimmed, catalog.era];
      this.began = { ns: catalog.ns, seq: size, root: undefined, era: catalog.era };
    }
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

  /** Text for `resume`, with a line for each namespace that has a place, and one for the catalog. */
  cursor(): string {
    const lines = [...this.places].map(([ns, place]) => printPlace(ns, place));
    return lines.concat(this.began ? printBegan(this.began) : []).join("\n");
  }

  /** Ends the loop, even while it waits. */
  close(): void {
    this.catalog?.close();
    this.seek(() => false, new Map());
    this.rota.wake();
  }

  /** @internal */
  get isDone(): boolean {
    return !this.catalog && this.running.size === 0 && !this.failure;
  }

  /** @internal Goes on in the namespaces that it `covers`, from these places. A follow that is already there is kept. */
  seek(covers: (ns: string) => boolean, places: Map<string, Place>): void {
    const printed = (ns: string, place: Place | undefined) => place && printPlace(ns, place);
    for (const [ns, part] of this.parts) {
      if (this.plan.follow && covers(ns) && printed(ns, places.get(ns)) === printed(ns, this.places.get(ns)))
        continue;
      this.stop(part);
      this.parts.delete(ns);
    }
    const { began, trimmed } = this;
    if (began && began.seq < trimmed && covers(began.ns) && !this.covers(began.ns))
      this.report(new ReadError("trimmed", began.ns, { floor: trimmed + 1 }));
    [this.covers, this.places] = [
      covers,
      new Map([...this.places].filter(([ns]) => !covers(ns)).concat([...places])),
    ];
    if (began) this.places.delete(began.ns);
    // A trim or a recovery may have taken the listing of a namespace that has a place.
    for (const [ns, { era = 0 }] of this.places)
      if (trimmed > 0 || era < this.era) this.listed.set(ns, FIRST);
    for (const ns of this.listed.keys()) this.open(ns);
    this.listing ??= this.catalog && this.list(this.catalog);
  }

  /** @internal The next `seek` takes up what has been listed since the catalog was last read. */
  async listAgain(catalog: Catalog): Promise<void> {
    this.catalog?.close();
    await this.listing;
    [this.catalog, this.trimmed, this.era, this.listing] = [catalog, catalog.trimmed, catalog.era, undefined];
  }

  /** @internal All that has come. */
  take(): AppBatch | undefined {
    if (this.failure) throw this.failure;
    const [pages, cursors] = [[] as Entry[][], new Map(this.starts)];
    this.starts.clear();
    for (
      let feed, bytes = 0;
      bytes < BATCH.bytes && cursors.size < BATCH.namespaces && (feed = this.rota.next());
    ) {
      const [{ ns }, part] = [feed, this.parts.get(feed.ns)];
      if (part?.feed !== feed || !part.hasStarted) continue;
      try {
        const batch = feed.next();
        if (batch) {
          pages.push(batch.entries);
          bytes += batch.page.bytes;
          this.places.set(ns, feed.place);
          cursors.set(ns, printPlace(ns, feed.place));
          this.rota.wake(feed);
        } else if (feed.isDone) {
          this.stop(part);
        }
      } catch (error) {
        this.failed(ns, part, error as Error);
      }
    }
    if (cursors.size === 0) return this.failure && this.take();
    if (this.owesBegan) cursors.set(this.began!.ns, printBegan(this.began!));
    this.owesBegan = false;
    return { entries: pages.flat(), cursors };
  }

  private async list(catalog: Catalog): Promise<void> {
    const later = ofLater(this.plan.from) === "earliest" ? FIRST : this.plan.from;
    try {
      for await (const { ns, seq } of catalog.listings) {
        const isOld = seq <= this.began!.seq && this.began!.era! >= this.era;
        if (!this.listed.has(ns)) this.listed.set(ns, isOld ? this.plan.from : later);
        this.open(ns);
      }
    } catch (error) {
      this.failure = error as Error;
    }
    this.catalog = undefined;
    this.rota.wake();
  }

  private open(ns: string): void {
    if (!this.covers(ns) || this.parts.has(ns) || ns === this.began?.ns) return;
    const part = { failures: 0 };
    this.parts.set(ns, part);
    this.start(ns, part);
  }

  private start(ns: string, part: Part): void {
    const { access, follow, timeoutMs, latestMs } = this.plan;
    const [place, start] = [this.places.get(ns), this.listed.get(ns)!];
    const from = place ?? (start === "earliest" && !part.isTrimmed ? FIRST : start);
    const floor = place && !place.isAhead ? { era: place.era!, size: place.seq } : undefined;
    const span = { from, floor, to: Infinity, follow, wait: false, timeoutMs, latestMs };
    const feed = new Feed(this.session.queries, ns, access, span, this.rota);
    this.running.add(Object.assign(part, { feed, hasStarted: false }));
    feed.start().then(
      () => {
        if (part.feed !== feed) return;
        if (isRelative(from)) {
          this.places.set(ns, feed.place);
          this.starts.set(ns, printPlace(ns, feed.place));
        }
        Object.assign(part, { hasStarted: true, failures: 0 });
        this.rota.wake(feed);
      },
      (error: Error) => part.feed === feed && this.failed(ns, part, error),
    );
  }

  private stop(part: Part): void {
    clearTimeout(part.timer);
    part.feed?.close();
    part.feed = undefined;
    this.running.delete(part);
  }

  private failed(ns: string, part: Part, error: Error): void {
    this.stop(part);
    this.rota.wake();
    if (!(error instanceof ReadError) || error.code === "stopped") return void (this.failure = error);
    if (error.code === "deleted") return;
    if (
      error.code === "trimmed" &&
      !this.places.has(ns) &&
      this.listed.get(ns) === "earliest" &&
      !part.isTrimmed
    )
      return this.start(ns, Object.assign(part, { isTrimmed: true }));
    const goesOn = this.plan.follow && CAN_PASS.includes(error.code);
    if (goesOn) {
      const waitMs = Math.min(RETRY_MS.first * 2 ** part.failures++, RETRY_MS.longest);
      part.timer = setTimeout(() => this.start(ns, part), waitMs);
      this.running.add(part);
    }
    // A namespace that is listed and not created yet will all be new.
    if (error.code === "no_namespace") this.listed.set(ns, ofLater(this.listed.get(ns)!));
    else if (!goesOn || part.failures === REPORTED_TRY) this.report(error);
  }

  private report(error: ReadError): void {
    try {
      this.plan.onError(error);
    } catch (thrown) {
      this.failure = thrown as Error;
    }
  }
}

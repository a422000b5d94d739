/**
 * All the namespaces of an app, read as one. The catalog is read beside them, so a follow takes up later ones too.
 * Each keeps its own order and its own place, and one that fails stops no other.
 */

import { Feed, type Place, printPlace, type Span } from "./feed.js";
import type { Entry } from "./format/page.js";
import { ReadError } from "./outcome.js";
import type { Access } from "./queries.js";
import type { Reader } from "./reader.js";
import { Rota } from "./rota.js";
import type { Session } from "./session.js";

/** A batch ends with the page that takes it past either of these. */
const BATCH = { bytes: 4 << 20, namespaces: 2048 };
/** A follow tries a namespace again after the first wait, which doubles up to the longest. */
const RETRY_MS = { first: 100, longest: 10_000 };
/** A new namespace is listed before its readers are granted, so a follow reports only this try's failure. */
const REPORTED_TRY = 5;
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
  /** By namespace, the places that they have moved. A start at "last" or "next" is one, and may come with no entries. */
  cursors: Map<string, string>;
}

export interface Plan extends Pick<Span, "from" | "follow" | "timeoutMs"> {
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
export const ofLater = (from: Span["from"]): Span["from"] =>
  from === "last" || from === "next" ? "earliest" : from;

/** A payload as JSON, or nothing. */
export function jsonOf(entry: Entry): unknown {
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
  /** Where each namespace starts if it has no place. */
  private readonly listed = new Map<string, Span["from"]>();
  private covers: (ns: string) => boolean = () => false;
  private places = new Map<string, Place>();
  /** The starting places that no batch has given yet. */
  private readonly starts = new Map<string, string>();
  private readonly parts = new Map<string, Part>();
  private readonly running = new Set<Part>();
  private catalog: Reader | undefined;
  private failure: Error | undefined;

  /** @internal It reads nothing before `seek`. A namespace in place of a catalog stands for an app of just that. */
  constructor(
    private readonly session: Session,
    private readonly plan: Plan,
    source: string | { catalog: Reader; size: number },
  ) {
    this.rota = new Rota(session.budget);
    if (typeof source === "string") this.listed.set(source, plan.from);
    else void this.list((this.catalog = source.catalog), source.size);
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

  /** Text for `resume`, with a line for each namespace that has a place. */
  cursor(): string {
    return [...this.places].map(([ns, place]) => printPlace(ns, place)).join("\n");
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
    [this.covers, this.places] = [
      covers,
      new Map([...this.places].filter(([ns]) => !covers(ns)).concat([...places])),
    ];
    for (const ns of this.listed.keys()) this.open(ns);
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
    if (cursors.size > 0) return { entries: pages.flat(), cursors };
    return this.failure && this.take();
  }

  private async list(catalog: Reader, sizeAtStart: number): Promise<void> {
    try {
      for await (const entries of catalog.batches()) {
        for (const entry of entries) {
          const ns = listedBy(entry);
          if (ns === undefined || this.listed.has(ns)) continue;
          this.listed.set(ns, entry.seq <= sizeAtStart ? this.plan.from : ofLater(this.plan.from));
          this.open(ns);
        }
      }
    } catch (error) {
      this.failure = error as Error;
    }
    this.catalog = undefined;
    this.rota.wake();
  }

  private open(ns: string): void {
    if (!this.covers(ns) || this.parts.has(ns)) return;
    const part = { failures: 0 };
    this.parts.set(ns, part);
    this.start(ns, part);
  }

  private start(ns: string, part: Part): void {
    const { access, follow, timeoutMs } = this.plan;
    const [place, start] = [this.places.get(ns), this.listed.get(ns)!];
    const from = place ?? (start === "earliest" && !part.isTrimmed ? { seq: 0, root: undefined } : start);
    const floor = place && !place.isAhead ? { era: place.era!, size: place.seq } : undefined;
    const span = { from, floor, to: Infinity, follow, wait: false, timeoutMs };
    const feed = new Feed(this.session.queries, ns, access, span, this.rota);
    this.running.add(Object.assign(part, { feed, hasStarted: false }));
    feed.start().then(
      () => {
        if (part.feed !== feed) return;
        if (from === "last" || from === "next") {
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
    try {
      // A namespace that is listed and not created yet will all be new.
      if (error.code === "no_namespace") this.listed.set(ns, ofLater(this.listed.get(ns)!));
      else if (!goesOn || part.failures === REPORTED_TRY) this.plan.onError(error);
    } catch (thrown) {
      this.failure = thrown as Error;
    }
  }
}

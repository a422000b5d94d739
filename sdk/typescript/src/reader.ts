/** The entries of one or more namespaces, each in its own order, and the cursor that resumes them. */

import type { Budget } from "./budget.js";
import type { ReadOptions } from "./client.js";
import { Feed, type Place, printPlace, type Span } from "./feed.js";
import { toBytes } from "./format/codec.js";
import { toHex } from "./format/hash.js";
import type { Entry, OpenPage } from "./format/page.js";
import { parseLineage } from "./lineage.js";
import { only } from "./options.js";
import { ReadError } from "./outcome.js";
import type { Access, Queries } from "./queries.js";
import { Rota } from "./rota.js";
import { type Store, update } from "./store.js";

export const CURSOR_LINE =
  /^([0-9a-f]{64}):(\d{1,16})(?::([0-9a-f]{64}|from-[0-9a-f]{16})|:(ahead|listed))?(?:@(\d{1,7})((?:~\d{1,7}\.\d{1,16})+)?)?$/;

/** A cursor has a line for each namespace: `ID:NUMBER`, `ID:NUMBER:ROOT`, `ID:NUMBER:from-TIME`, `ID:NUMBER:ahead` or `ID:NUMBER:listed`, and after a recovery `@ERA` and a lineage. */
export function parseCursor(text: string, where: string): Map<string, Place> {
  const places = new Map<string, Place>();
  text.split("\n").forEach((line, at) => {
    if (line.trim() === "") return;
    const parts = CURSOR_LINE.exec(line.trim().toLowerCase());
    if (!parts) throw new TypeError(`${where}, line ${at + 1}: give a reader's cursor as it was saved`);
    places.set(parts[1]!, {
      seq: Number(parts[2]),
      root: parts[3],
      era: Number(parts[5] ?? 0),
      lineage: parts[6] === undefined ? undefined : parseLineage(parts[6]),
      isAhead: parts[4] !== undefined,
      isMark: parts[4] === "listed",
    });
  });
  return places;
}

/** How far the consumer has come in one namespace. */
interface Progress {
  /** Where it was told to go on, until the feed has started. */
  place?: Place;
  feed?: Feed;
  /** The last entry that it was given, and the page from which the root up to that is worked out. */
  seq?: number;
  page?: OpenPage;
}

/** What a reader needs to take up other namespaces, and to outlast one. */
export interface More {
  follows: boolean;
  onError: ((error: ReadError) => void) | undefined;
  id(ns: string): string;
  plan(
    ns: string,
    options: ReadOptions,
    wasDropped: boolean,
  ): Promise<{ spans: Map<string, Span>; access: Access }>;
}

/**
 * How a namespace is added to a reader that was opened with `options`. A place from before a drop gives way to any
 * start, except to the reader's own if that would repeat even more.
 */
export function optionsForAdd(options: ReadOptions, own: ReadOptions, wasDropped: boolean): ReadOptions {
  const { resume, savedAs, ...others } = options;
  const startsLate = typeof options.from === "string" && options.from !== "earliest";
  const hasStart = startsLate || (own.from ?? own.since ?? own.resume) !== undefined;
  return { ...others, ...(wasDropped && hasStart ? {} : { resume, savedAs }), ...own };
}

export class Reader implements AsyncIterable<Entry> {
  private readonly progress = new Map<string, Progress>();
  private readonly running = new Set<Feed>();

  /** By namespace, also while they start. */
  private readonly feeds = new Map<string, Feed>();
  /** The calls of `add` that are under way, by namespace. */
  private readonly adding = new Map<string, object>();
  /** The namespaces that were dropped, and have not started since. */
  private readonly dropped = new Set<string>();
  /** Whether it waits for more namespaces when it has none left. */
  private staysOpen = false;
  private hasBegun = false;
  private isClosed = false;
  /** With `latestMs`, how many of its namespace's entries were passed over before the last one given. */
  skipped = 0;

  private constructor(
    private readonly queries: Queries,
    private readonly rota: Rota,
    private readonly keptIn: { store: Store; name: string } | undefined,
    private readonly more: More | undefined,
  ) {}

  /** @internal */
  static async open(
    { queries, budget }: { queries: Queries; budget: Budget },
    spans: Map<string, Span>,
    access: Access,
    keptIn: Reader["keptIn"],
    more?: More,
  ): Promise<Reader> {
    const reader = new Reader(queries, new Rota(budget), keptIn, more);
    reader.staysOpen = spans.size === 0 && !!more?.follows;
    try {
      await Promise.all(
        Array.from(spans, ([ns, span]) =>
          reader.start(ns, span, access).catch((error: unknown) => reader.report(error)),
        ),
      );
    } catch (error) {
      reader.close();
      throw error;
    }
    return reader;
  }

  /**
   * Reads one more namespace, also while the loop waits. It takes the reader's options, unless these replace them, and
   * throws if it cannot start. A later `drop` calls it off. From now on the loop ends only with `close`.
   */
  async add(
    ns: string,
    options: Pick<ReadOptions, "from" | "since" | "resume" | "key" | "token"> = {},
  ): Promise<void> {
    only(options, "from", "since", "resume", "key", "token");
    this.staysOpen = true;
    const [id, call] = [this.more!.id(ns), {}];
    if (this.feeds.has(id) || this.adding.has(id))
      throw new TypeError(`the reader has ${id} already: drop it first`);
    this.adding.set(id, call);
    const isWanted = () => this.adding.get(id) === call;
    try {
      const { spans, access } = await this.more!.plan(id, options, this.dropped.has(id));
      if (this.isClosed) throw new ReadError("stopped", id);
      if (isWanted()) await this.start(id, spans.get(id)!, access);
      if (isWanted()) this.dropped.delete(id);
    } catch (error) {
      if (isWanted()) throw error;
    } finally {
      if (isWanted()) this.adding.delete(id);
    }
  }

  /** Gives nothing more of a namespace, and forgets its place. From now on the loop ends only with `close`. */
  drop(ns: string): void {
    const id = this.more!.id(ns);
    this.staysOpen = true;
    this.adding.delete(id);
    this.dropped.add(id);
    this.progress.delete(id);
    this.end(this.feeds.get(id));
  }

  private async start(ns: string, span: Span, access: Access): Promise<void> {
    const feed = new Feed(this.queries, ns, access, span, this.rota);
    this.feeds.set(ns, feed);
    // A place that was given is kept, also if the read never starts.
    if (typeof span.from === "object" && span.floor) this.progress.set(ns, { place: span.from });
    else this.progress.set(ns, {});
    try {
      await feed.start();
    } catch (error) {
      this.end(feed);
      throw error;
    }
    if (this.feeds.get(ns) !== feed) return;
    this.progress.set(ns, { feed, seq: feed.place.seq });
    this.running.add(feed);
    this.rota.wake(feed);
  }

  private end(feed: Feed | undefined): void {
    if (!feed) return;
    feed.close();
    this.running.delete(feed);
    if (this.feeds.get(feed.ns) === feed) this.feeds.delete(feed.ns);
  }

  /** Throws, unless the error is one namespace's and the caller has asked to go on with the others. */
  private report(error: unknown): void {
    if (!(error instanceof ReadError) || error.code === "stopped" || !this.more?.onError) throw error;
    this.more.onError(error);
  }

  /** Leaving the loop closes the reader. */
  async *[Symbol.asyncIterator](): AsyncGenerator<Entry, void> {
    for await (const { entries, progress } of this.turns()) {
      for (const entry of entries) {
        if (!this.running.has(progress.feed)) break;
        progress.seq = entry.seq;
        yield entry;
      }
    }
  }

  /** The same entries, as many at a time as have come from one namespace. */
  async *batches(): AsyncGenerator<Entry[], void> {
    for await (const { entries, progress } of this.turns()) {
      progress.seq = entries.at(-1)!.seq;
      yield entries;
    }
  }

  /**
   * Text for `resume`, which goes on after the last entry that this reader has given, on any node. Before the loop it
   * says where the loop begins, so a trim then no longer moves the start.
   */
  cursor(): string {
    if (!this.hasBegun) for (const feed of this.running) feed.pin();
    return [...this.lines().values()].join("\n");
  }

  private lines(): Map<string, string> {
    const lines = new Map<string, string>();
    for (const [ns, { feed, place = feed?.startPlace, seq, page }] of this.progress) {
      const reached = page && {
        seq: seq!,
        root: toHex(page.rootAt(seq!)),
        era: page.era,
        lineage: place?.lineage,
      };
      if (place) lines.set(ns, printPlace(ns, reached ?? place));
    }
    return lines;
  }

  /**
   * Stores the cursor under the read's `savedAs`, beside the places of other namespaces that are there.
   * Call it once the entries so far are dealt with.
   */
  save(): Promise<void> {
    if (!this.keptIn) throw new TypeError("this reader has no name to save under: read with `savedAs`");
    const { store, name } = this.keptIn;
    const own = this.lines();
    return update(store, name, (kept) => {
      const old = new TextDecoder().decode(kept).split("\n");
      const others = old.filter(
        (line) => line.trim() !== "" && !own.has(line.trim().slice(0, 64).toLowerCase()),
      );
      return toBytes([...own.values(), ...others].join("\n"));
    });
  }

  /** Ends the loop, even while it waits. */
  close(): void {
    for (const feed of this.feeds.values()) this.end(feed);
    this.isClosed = true;
    this.rota.wake();
  }

  private async *turns() {
    this.hasBegun = true;
    try {
      while (!this.isClosed && (this.staysOpen || this.running.size > 0)) {
        const feed = this.rota.next();
        if (!feed) {
          await this.rota.sleep();
          continue;
        }
        if (!this.running.has(feed)) continue;
        let batch;
        try {
          batch = feed.next();
        } catch (error) {
          this.end(feed);
          this.report(error);
        }
        if (batch) {
          const progress = { feed, seq: batch.entries[0]!.seq - 1, page: batch.page };
          this.skipped = progress.seq - this.progress.get(feed.ns)!.seq!;
          this.progress.set(feed.ns, progress);
          this.rota.wake(feed);
          yield { entries: batch.entries, progress };
        } else if (feed.isDone) this.end(feed);
      }
    } finally {
      this.close();
    }
  }
}

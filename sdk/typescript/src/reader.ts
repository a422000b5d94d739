/** The entries of one or more namespaces, each in its own order, and the cursor that resumes them. */

import type { Budget } from "./budget.js";
import { Feed, type Place, printPlace, type Span } from "./feed.js";
import { toBytes } from "./format/codec.js";
import { toHex } from "./format/hash.js";
import type { Entry, OpenPage } from "./format/page.js";
import { parseLineage } from "./lineage.js";
import type { Access, Queries } from "./queries.js";
import { Rota } from "./rota.js";
import { type Store, update } from "./store.js";

export const CURSOR_LINE =
  /^([0-9a-f]{64}):(\d{1,16})(?::([0-9a-f]{64})|:(ahead|listed))?(?:@(\d{1,7})((?:~\d{1,7}\.\d{1,16})+)?)?$/;

/** A cursor has a line for each namespace: `ID:NUMBER`, `ID:NUMBER:ROOT`, `ID:NUMBER:ahead` or `ID:NUMBER:listed`, and after a recovery `@ERA` and a lineage. */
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

/** The last entry that the consumer was given, and the page from which the root up to it is worked out. */
interface Progress {
  seq: number;
  page: OpenPage;
}

export class Reader implements AsyncIterable<Entry> {
  /** A feed has no progress until it has handed on entries. */
  private readonly progress = new Map<Feed, Progress | undefined>();
  private readonly running = new Set<Feed>();

  private constructor(
    private readonly rota: Rota,
    private readonly keptIn: { store: Store; name: string } | undefined,
  ) {}

  /** @internal */
  static async open(
    { queries, budget }: { queries: Queries; budget: Budget },
    spans: Map<string, Span>,
    access: Access,
    keptIn: Reader["keptIn"],
  ): Promise<Reader> {
    const reader = new Reader(new Rota(budget), keptIn);
    for (const [ns, span] of spans) reader.running.add(new Feed(queries, ns, access, span, reader.rota));
    try {
      await Promise.all([...reader.running].map((feed) => feed.start()));
    } catch (error) {
      reader.close();
      throw error;
    }
    for (const feed of reader.running) reader.progress.set(feed, undefined);
    return reader;
  }

  /** Leaving the loop closes the reader. */
  async *[Symbol.asyncIterator](): AsyncGenerator<Entry, void> {
    for await (const { entries, progress } of this.turns()) {
      for (const entry of entries) {
        if (this.running.size === 0) return;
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

  /** Text for `resume`, which goes on after the last entry that this reader has given, on any node. */
  cursor(): string {
    const line = ([{ ns, place }, progress]: [Feed, Progress | undefined]) => {
      if (!progress) return printPlace(ns, place);
      const { seq, page } = progress;
      return printPlace(ns, { seq, root: toHex(page.rootAt(seq)), era: page.era, lineage: place.lineage });
    };
    return [...this.progress].map(line).join("\n");
  }

  /**
   * Stores the cursor under the read's `savedAs`, beside the places of other namespaces that are there.
   * Call it once the entries so far are dealt with.
   */
  save(): Promise<void> {
    if (!this.keptIn) throw new TypeError("this reader has no name to save under: read with `savedAs`");
    const { store, name } = this.keptIn;
    const cursor = this.cursor();
    const own = new Set([...this.progress.keys()].map(({ ns }) => ns));
    return update(store, name, (kept) => {
      const old = new TextDecoder().decode(kept).split("\n");
      const others = old.filter(
        (line) => line.trim() !== "" && !own.has(line.trim().slice(0, 64).toLowerCase()),
      );
      return toBytes([cursor, ...others].join("\n"));
    });
  }

  /** Ends the loop, even while it waits. */
  close(): void {
    for (const feed of this.running) feed.close();
    this.running.clear();
    this.rota.wake();
  }

  private async *turns() {
    try {
      while (this.running.size > 0) {
        const feed = this.rota.next();
        if (!feed) {
          await this.rota.sleep();
          continue;
        }
        const batch = this.running.has(feed) ? feed.next() : undefined;
        if (batch) {
          const progress = { seq: batch.entries[0]!.seq - 1, page: batch.page };
          this.progress.set(feed, progress);
          this.rota.wake(feed);
          yield { entries: batch.entries, progress };
        } else if (feed.isDone && this.running.delete(feed)) {
          feed.close();
        }
      }
    } finally {
      this.close();
    }
  }
}

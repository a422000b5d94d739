/** The entries of one or more namespaces, each in its own order, and the cursor that resumes them. */

import { Feed, type Place, type Span } from "./feed.js";
import { toBytes } from "./format/codec.js";
import { toHex } from "./format/hash.js";
import type { Entry, OpenPage } from "./format/page.js";
import type { Access, Queries } from "./queries.js";
import type { Store } from "./store.js";

/** A cursor has a line for each namespace: `ID:NUMBER` or `ID:NUMBER:ROOT`. */
export function parseCursor(text: string, where: string): Map<string, Place> {
  const places = new Map<string, Place>();
  text.split("\n").forEach((line, at) => {
    if (line.trim() === "") return;
    const parts = /^([0-9a-f]{64}):(\d{1,15})(?::([0-9a-f]{64}))?$/.exec(line.trim().toLowerCase());
    if (!parts) throw new TypeError(`${where}, line ${at + 1}: give a reader's cursor as it was saved`);
    places.set(parts[1]!, { seq: Number(parts[2]), root: parts[3] });
  });
  return places;
}

/** Where the consumer has got to. With a page, the root is worked out from it when asked for. */
type Progress = Place & { page?: OpenPage };

export class Reader implements AsyncIterable<Entry> {
  private readonly progress = new Map<Feed, Progress>();
  private readonly running = new Set<Feed>();
  /** The feeds that may have entries, in the order in which they get a turn. */
  private readonly stirred = new Set<Feed>();
  private woken: (() => void) | undefined;
  private saving: Promise<unknown> = Promise.resolve();

  private constructor(private readonly keptIn: { store: Store; name: string } | undefined) {}

  /** @internal */
  static async open(
    queries: Queries,
    spans: Map<string, Span>,
    access: Access,
    keptIn: Reader["keptIn"],
  ): Promise<Reader> {
    const reader = new Reader(keptIn);
    for (const [ns, span] of spans) {
      const feed: Feed = new Feed(queries, ns, access, span, () => reader.stir(feed));
      reader.running.add(feed);
    }
    try {
      await Promise.all([...reader.running].map((feed) => feed.start()));
    } catch (error) {
      reader.close();
      throw error;
    }
    for (const feed of reader.running) reader.progress.set(feed, { ...feed.place });
    return reader;
  }

  /** Leaving the loop closes the reader. */
  async *[Symbol.asyncIterator](): AsyncGenerator<Entry, void> {
    for await (const { entries, page, progress } of this.turns()) {
      progress.page = page;
      for (const entry of entries) {
        if (this.running.size === 0) return;
        progress.seq = entry.seq;
        yield entry;
      }
    }
  }

  /** The same entries, as many at a time as have come from one namespace. */
  async *batches(): AsyncGenerator<Entry[], void> {
    for await (const { entries, page, progress } of this.turns()) {
      Object.assign(progress, { page, seq: entries.at(-1)!.seq });
      yield entries;
    }
  }

  /** Text for `resume`, which goes on after the last entry that this reader has given, on any node. */
  cursor(): string {
    const line = ([{ ns }, { seq, root, page }]: [Feed, Progress]) =>
      [ns, seq, page ? toHex(page.rootAt(seq)) : root].filter((part) => part !== undefined).join(":");
    return [...this.progress].map(line).join("\n");
  }

  /** Stores the cursor under the read's `savedAs`. Call it once the entries so far are dealt with. */
  save(): Promise<void> {
    if (!this.keptIn) throw new TypeError("this reader has no name to save under: read with `savedAs`");
    const { store, name } = this.keptIn;
    const cursor = toBytes(this.cursor());
    const set = () => store.set(name, cursor);
    return (this.saving = this.saving.then(set, set));
  }

  /** Ends the loop, even while it waits. */
  close(): void {
    for (const feed of this.running) feed.close();
    this.running.clear();
    this.woken?.();
  }

  private stir(feed: Feed): void {
    this.stirred.add(feed);
    this.woken?.();
  }

  private async *turns() {
    try {
      while (this.running.size > 0) {
        if (this.stirred.size === 0) await new Promise<void>((resolve) => (this.woken = resolve));
        for (const feed of this.stirred) {
          this.stirred.delete(feed);
          const batch = this.running.has(feed) ? feed.next() : undefined;
          if (batch) {
            this.stirred.add(feed);
            yield { ...batch, progress: this.progress.get(feed)! };
          } else if (feed.isDone && this.running.delete(feed)) {
            feed.close();
          }
        }
      }
    } finally {
      this.close();
    }
  }
}

/**
 * Which namespaces a consumer reads.
 *
 * The catalog has a place of the consumer's, its mark. A consumer with a mark has begun, and has a place in every
 * namespace that was listed up to there. A group keeps it under the catalog's ID, and any other consumer as a note.
 * It ends in `:listed`, so a catalog which comes to list itself is still read whole.
 */

import { Listers } from "./app-listers.js";
import { isError, markAt } from "./app-starts.js";
import type { Client, ReadOptions } from "./client.js";
import type { Place } from "./feed.js";
import type { Entry } from "./format/page.js";
import { lineageAfter, ORIGINAL, resumedEra, sharedEntries } from "./lineage.js";
import { ReadError } from "./outcome.js";
import { parseCursor, type Reader } from "./reader.js";

/** An app's catalog, or one namespace that stands for an app of just that. */
export interface Source {
  ns: string;
  isApp: boolean;
}

const closing = (reader: Reader) => (error: unknown) => {
  reader.close();
  throw error;
};

export class Catalog {
  /** Each once, in the order of their first listings. */
  readonly listed: string[] = [];
  private readonly isListed = new Set<string>();
  readonly listers: Listers;
  /** Those of the listers that it has read itself, in order. */
  readonly notes: [id: string, note: Place][] = [];
  /** The last entry read. */
  private seq = 0;
  /** The last entry that was trimmed before it was read. */
  private trimmed = 0;
  /** The last of those that was data, and so may have been a listing. */
  private trimmedData = 0;
  /** That in which the last entry was read, and those of the log if any of it is trimmed. */
  private era = 0;
  private lineage = ORIGINAL;
  /** Whether a trim or a recovery may have taken listings. */
  private hasGaps = false;
  private reader: Reader | undefined;
  private isClosed = false;
  /** Whether more listings may come. */
  isOpen = false;
  /** That of the first head. */
  time = 0;
  failure: Error | undefined;
  /** Is called when there are new listings, and at the end. */
  heard = () => {};

  private constructor(
    private readonly client: Client,
    readonly ns: string,
    private readonly options: ReadOptions,
  ) {
    this.listers = new Listers(ns);
  }

  /** Reads up to the present head. */
  static async open(
    client: Client,
    { ns, isApp }: Source,
    { key, timeoutMs, follow }: Pick<ReadOptions, "key" | "timeoutMs" | "follow">,
  ): Promise<Catalog> {
    const catalog = new Catalog(client, ns, { key, timeoutMs, follow });
    const { lastSeq, time } = await client.head(ns, { key, timeoutMs });
    if (lastSeq === 0) throw new ReadError("no_namespace", ns);
    catalog.time = time;
    if (isApp) await catalog.readFromFloor();
    else catalog.add(ns);
    return catalog;
  }

  /** Reads all that is kept, at first and once a trim has passed the read. It keeps the listings that it has had. */
  async readFromFloor(lastFloor = 0): Promise<void> {
    const [{ client, ns }, { key, timeoutMs, follow }] = [this, this.options];
    const reader = (this.reader = await client.read(ns, { key, timeoutMs, from: "earliest" }));
    const { seq, era } = parseCursor(reader.cursor(), "the cursor").get(ns)!;
    const policy = seq > 0 ? await client.policy(ns, { key, timeoutMs }).catch(closing(reader)) : [];
    const changes = policy.filter(({ kind }) => kind !== "data");
    const trimmedData = changes.reduceRight((last, change) => last - Number(change.seq === last), seq);
    if (this.seq === 0 || trimmedData > this.seq) [this.trimmed, this.trimmedData] = [seq, trimmedData];
    [this.seq, this.hasGaps, this.failure] = [seq, seq > 0 || era! > 0, undefined];
    [this.era, this.lineage] = [Math.max(this.era, era!), lineageAfter(ORIGINAL, policy)];
    this.listers.owners.skipTo(seq, policy);
    try {
      for await (const entries of reader.batches()) this.take(entries);
    } catch (error) {
      if (isError(error, "trimmed") && error.floor! > lastFloor) return this.readFromFloor(error.floor);
      throw error;
    }
    if (follow) await this.readOn();
  }

  /** Goes on in the background: to the present head, or as a follow. */
  async readOn(): Promise<void> {
    if (!this.reader) return;
    this.reader.close();
    const reader = await this.client
      .read(this.ns, { ...this.options, resume: this.reader.cursor() })
      .catch((error: unknown) => {
        if (!isError(error, "trimmed")) throw error;
        this.failure = error;
      });
    if (!reader) return this.heard();
    if (this.isClosed) return reader.close();
    [this.reader, this.isOpen] = [reader, true];
    void this.listen(reader);
  }

  close(): void {
    this.isClosed = true;
    this.reader?.close();
  }

  /** The mark of a consumer that gives up the listings which were trimmed. */
  get markAtFloor(): Place {
    return markAt(this.trimmed, this.era);
  }

  lists(ns: string): boolean {
    return this.isListed.has(ns);
  }

  /** Whether a place of this app's is in a namespace to be read. Its listing may be gone. */
  covers(ns: string, place: Place): boolean {
    return this.isListed.has(ns) || (this.hasGaps && !place.isMark && !this.isMark(ns, place));
  }

  isMark(ns: string, place: Place): boolean {
    return ns === this.ns && !this.isListed.has(ns) && place.root === undefined;
  }

  /** Whether one of a group's places is only a note. */
  isNote(ns: string, place: Place): boolean {
    return !!place.isMark && ns !== this.ns;
  }

  /** Whether a namespace that has failed so is no longer the app's. */
  hasLeft({ code, ns }: ReadError): boolean {
    return code === "deleted" || (code === "not_reader" && !this.lists(ns));
  }

  /** An error if a trim may have taken listings that a consumer never saw, which holds this place under `id`. */
  loss(held: Place | undefined, id = this.ns): ReadError | undefined {
    if (!held || (id === this.ns && !this.isMark(id, held)) || !this.isPassed(held)) return undefined;
    return new ReadError("trimmed", this.ns, { floor: this.trimmed + 1 });
  }

  /** The mark that replaces the place `held`, once all that is listed has a place. */
  nextMark(held: Place | undefined, id = this.ns): Place | undefined {
    const mark = markAt(this.seq, this.era);
    const isSame = held?.isMark && held.seq === this.seq && held.era === this.era;
    return (id !== this.ns || this.isMark(id, held ?? mark)) && !isSame && !this.loss(held, id)
      ? mark
      : undefined;
  }

  /** The mark, or if a trim has passed that, the bare number in the catalog that the consumer was told to store. */
  movedByHand(mark: Place, stored: Place | undefined): Place {
    const isBare = stored && stored.root === undefined && !stored.isAhead;
    return isBare && this.isPassed(mark) && !this.isPassed(stored) ? stored : mark;
  }

  /** A recovery may have given the mark's last numbers to other entries. */
  private isPassed({ seq, era, isMark }: Place): boolean {
    const isOfThisLog = !isMark || era! >= this.lineage.at(-1)!.era;
    return Math.min(seq, isOfThisLog ? seq : sharedEntries(this.lineage, era!)) < this.trimmedData;
  }

  private async listen(reader: Reader): Promise<void> {
    try {
      for await (const entries of reader.batches()) this.take(entries);
    } catch (error) {
      this.failure = error as Error;
    }
    if (this.reader === reader) this.isOpen = false;
    this.heard();
  }

  private take(entries: Entry[]): void {
    for (const entry of entries) {
      const listing = this.listers.owners.take(entry);
      if (!listing) continue;
      const note = this.listers.add(listing);
      if (note) this.notes.push(note);
      if (!this.isListed.has(listing.ns)) this.add(listing.ns);
    }
    this.seq = entries.at(-1)!.seq;
    this.era = entries.reduce((era, entry) => Math.max(era, resumedEra(entry)), this.era);
    this.heard();
  }

  private add(ns: string): void {
    this.isListed.add(ns);
    this.listed.push(ns);
  }
}

/** A group's namespace: reading it into a ledger, writing records, and keeping it short. */

import type { Source } from "../app-catalog.js";
import { History, RANK } from "../app-history.js";
import type { Client } from "../client.js";
import { toBytes } from "../format/codec.js";
import type { Entry } from "../format/page.js";
import type { Signer } from "../format/write.js";
import { ReadError, saved, type Written } from "../outcome.js";
import { parseCursor, type Reader } from "../reader.js";
import { Deaths, type Trying } from "./deaths.js";
import { Ledger } from "./ledger.js";
import { type Cause, causeIn } from "./memos.js";
import { type GroupRecord, parseRecord } from "./record.js";
import { type Patience, persist } from "./tries.js";

const NAME_BYTES = 128;
/** The log is cut back to a snapshot once it is this large, and twice as large as that. */
const SNAPSHOT_AFTER_BYTES = 1 << 20;
/** About what an entry takes beside its payload, and a place within one. */
const BYTES = { entry: 200, place: 140 };

const recordOf = (entry: Entry): GroupRecord | undefined => parseRecord(entry.data);

export class GroupLog {
  readonly ns: string;
  ledger = new Ledger();
  /** The latest log time that it has seen. */
  time = 0;
  /** The error for which the group last gave something up in each namespace. */
  readonly causes = new Map<string, string>();
  deaths = new Deaths();
  private readonly prefix: string;
  private bytesSinceSnapshot = 0;
  private reader: Reader | undefined;
  private isClosed = false;

  constructor(
    private readonly client: Client,
    private readonly name: string,
    source: Source,
    private readonly key: Signer,
  ) {
    if (!name || toBytes(name).length > NAME_BYTES) throw new RangeError("a group's name has 1 to 128 bytes");
    this.prefix = `group/${source.isApp ? "app" : "ns"}/${source.ns}/`;
    this.ns = /^[0-9a-f]{64}$/i.test(name)
      ? name.toLowerCase()
      : client.namespace(this.prefix + name, key.public);
  }

  /** Whether this worker should cut it back. The first may lack the right, so the others do when it has doubled. */
  isLongFor(worker: string): boolean {
    const times = [...this.ledger.workers.keys()].sort()[0] === worker ? 1 : 2;
    return (
      this.bytesSinceSnapshot >=
      times * Math.max(SNAPSHOT_AFTER_BYTES, 2 * BYTES.place * this.ledger.places.size)
    );
  }

  async create(): Promise<void> {
    const { client, key } = this;
    // A lost group of this name only costs its places, and a later era's fences are all higher.
    if (this.ns !== this.name.toLowerCase())
      return void (await client.createAny(this.prefix + this.name, { key, acceptEra: Infinity }));
    // A mistaken ID must not put claims into a namespace that has another use.
    const { action } = (await client.policy(this.ns, { key }))[0]!.write;
    if (action.kind !== "create" || !action.policy.name.startsWith(this.prefix))
      throw new TypeError("that ID is not of a group that reads this app or namespace");
  }

  /** A later run must not send it, since a dead worker's claim would hold its shares for a whole lease. */
  write(record: GroupRecord | Cause | Trying, earlier?: Uint8Array): Promise<Written> {
    return this.client.writeFleeting(this.ns, JSON.stringify(record), this.key, earlier);
  }

  /**
   * Sends the same bytes until they have a verdict, since a second copy could land after later records.
   * `check` may end the tries.
   */
  writeOnce(record: GroupRecord, patience: Patience, check: () => void): Promise<number> {
    let open: Uint8Array | undefined;
    return persist(patience, async () => {
      const written = await this.write(record, open);
      open = written.outcome === "refused" ? undefined : (written.write ?? open);
      if (written.outcome !== "saved") check();
      return saved(written);
    });
  }

  /** Reads to the present head or, given `heard`, until it is closed. */
  async read(heard?: () => void): Promise<void> {
    for (let lastFloor; !this.isClosed;) {
      const reader = (this.reader = await this.client.read(this.ns, {
        key: this.key,
        from: "earliest",
        follow: !!heard,
      }));
      const trimmed = parseCursor(reader.cursor(), "the cursor").get(this.ns)!.seq;
      try {
        const { lastSeq, time } = await this.client.head(this.ns, { key: this.key });
        this.time = time;
        if (this.isClosed || (await this.readKept(reader, trimmed, lastSeq, heard))) return;
        // A read's head can be older than the trim that moved its start, but not twice for one floor.
        if (lastFloor === trimmed)
          throw new Error(
            "the group's namespace was trimmed, and not by its workers, so its places are lost: use a new group",
          );
        lastFloor = trimmed;
      } catch (error) {
        if (!(error instanceof ReadError && error.code === "trimmed")) throw error;
      } finally {
        reader.close();
      }
    }
  }

  close(): void {
    this.isClosed = true;
    this.reader?.close();
  }

  async shorten(): Promise<void> {
    const policy = new History(await this.client.policy(this.ns, { key: this.key }));
    if (policy.rank(this.key.public) < RANK.admin)
      return console.warn(
        "the group's log is long, and only a worker whose key is its owner or admin can trim it",
      );
    const [floor, era] = [this.ledger.seq + 1, this.ledger.era];
    for (const part of this.ledger.snapshot()) saved(await this.write(part));
    saved(await this.client.change(this.ns, { kind: "trim", floor }, { key: this.key, era }));
  }

  /** Returns false if the log has no snapshot for its floor. */
  private async readKept(
    reader: Reader,
    trimmed: number,
    size: number,
    heard?: () => void,
  ): Promise<boolean> {
    let early: Entry[] | undefined = trimmed > 0 ? [] : undefined;
    this.deaths = new Deaths();
    if (!early) [this.ledger, this.bytesSinceSnapshot] = [new Ledger(), 0];
    for await (let entries of reader.batches()) {
      if (early) {
        // The snapshot lies between the floor and the trim that set it.
        const hasTrim = entries.some(({ kind }) => kind === "trim");
        entries = early = early.concat(entries);
        const ledger = hasTrim ? Ledger.restore(trimmed, entries.map(recordOf)) : undefined;
        if (!ledger && entries.at(-1)!.seq >= size) return false;
        if (!ledger) continue;
        [this.ledger, early] = [ledger, undefined];
      }
      for (const entry of entries) this.take(entry);
      if (this.ledger.seq >= size) heard?.();
    }
    return !early || this.isClosed;
  }

  private take(entry: Entry): void {
    const record = recordOf(entry);
    const cause = !record && causeIn(entry.data);
    if (cause) this.causes.set(cause.ns, cause.error);
    this.bytesSinceSnapshot =
      record?.op === "snapshot" ? 0 : this.bytesSinceSnapshot + BYTES.entry + entry.data.length;
    this.deaths.see(this.ledger, entry, record);
    if (entry.kind === "resume") {
      this.deaths = new Deaths();
      const { action } = entry.write;
      if (action.kind === "change" && action.change.kind === "resume")
        this.ledger.resume(entry.seq, action.change.era);
    }
    this.time = Math.max(this.time, entry.time);
    this.ledger.take(entry.seq, entry.time, record);
  }
}

/**
 * One worker of a group. It writes one record at a time and reads it back, so the ledger alone says what it holds.
 * It changes its claim only between batches, so workers that stay alive never get the same entry.
 */

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import type { AppBatch, AppReader } from "../app-reader.js";
import { printPlace } from "../feed.js";
import { saved } from "../outcome.js";
import { parseCursor } from "../reader.js";
import { type Claim, type GroupRecord, inRecords, shareOf } from "./ledger.js";
import type { GroupLog } from "./log.js";

const RENEWALS_PER_LEASE = 3;
const LEAST_PAUSE_MS = 50;
const LEASES_PER_SNAPSHOT = 6;

export interface WorkerBatch extends AppBatch {
  /** The claim under which the worker got it. */
  claim: Claim;
}

/** Gives the cursors that the caller has kept. Those of other shares are passed over. */
export type OwnPlaces = (claim: Claim) => Iterable<string> | Promise<Iterable<string>>;

export class Worker implements AsyncIterable<WorkerBatch> {
  private readonly worker = `w${bytesToHex(randomBytes(8)).slice(1)}`;
  /** The claim that the reader is set for, and whether its reads have all ended. */
  private serving: { claim: Claim; isDone: boolean } | undefined;
  /** The places that are committed, and not in the log yet. */
  private readonly unsaved = new Map<string, string>();
  /** Its first claim's entry. */
  private joined = Infinity;
  /** By `performance.now()`. */
  private renewAt = 0;
  private snapshotAt = 0;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private posting: Promise<unknown> = Promise.resolve();
  private shortening: Promise<unknown> | undefined;
  private hasHeard = false;
  private heard = () => {};
  private failure: Error | undefined;
  private isClosed = false;

  /** @internal */
  constructor(
    private readonly log: GroupLog,
    private readonly reader: AppReader,
    private readonly options: { follow: boolean; leaseMs: number; places: OwnPlaces | undefined },
  ) {}

  /** The namespace that holds the group's claims and places. */
  get group(): string {
    return this.log.ns;
  }

  /** Asking for the next batch commits the last. Leaving the loop does not, and leaves the group. */
  async *[Symbol.asyncIterator](): AsyncGenerator<WorkerBatch, void> {
    this.log.read(() => ((this.hasHeard = true), this.wake())).catch((error: Error) => this.wake(error));
    try {
      for (let batch; (batch = await this.next());) {
        const cursors = [...batch.cursors];
        yield batch;
        for (const [ns, cursor] of cursors) this.unsaved.set(ns, cursor);
        if (!this.options.places) await this.save();
      }
    } finally {
      await this.leave();
    }
  }

  /** Ends the loop when it next asks for a batch, or at once if it waits for one. */
  close(): void {
    this.isClosed = true;
    this.reader.close();
  }

  private wake(failure?: Error): void {
    this.failure ??= failure;
    this.heard();
    this.reader.rota.wake();
  }

  private async next(): Promise<WorkerBatch | undefined> {
    while (!this.isClosed) {
      if (this.failure) throw this.failure;
      const { ledger } = this.log;
      const [member, due] = [ledger.workers.get(this.worker), ledger.due(this.worker)];
      const serving = member?.fence === this.serving?.claim.fence ? this.serving : undefined;
      if (!this.hasHeard) await this.reader.rota.sleep();
      // A worker that was frozen past its renewal hands out nothing before it has renewed.
      else if (serving && performance.now() >= this.renewAt) await this.save();
      else if (!this.options.follow && ledger.doneAt.every((at) => at > this.joined)) break;
      else if (!member || String(member.shares) !== String(due)) await this.claim(due);
      else if (!serving) await this.takeUp({ fence: member.fence, shares: due });
      else {
        const batch = this.reader.take();
        if (batch) return { ...batch, claim: serving.claim };
        if (this.reader.isDone && !serving.isDone) [serving.isDone, this.renewAt] = [true, 0];
        else await this.reader.rota.sleep();
      }
    }
    return undefined;
  }

  private async claim(shares: number[]): Promise<void> {
    if (this.unsaved.size > 0) return this.save();
    const seq = await this.post({ op: "claim", worker: this.worker, lease_ms: this.options.leaseMs, shares });
    this.joined = Math.min(this.joined, seq);
  }

  private async takeUp(claim: Claim): Promise<void> {
    this.unsaved.clear();
    this.serving = { claim, isDone: false };
    const [own, shares] = [claim.shares.length > 0 && this.options.places, new Set(claim.shares)];
    const covers = (ns: string) => shares.has(shareOf(ns));
    const cursors = own ? await own(claim) : this.log.ledger.places.values();
    const places = parseCursor([...cursors].join("\n"), "the places");
    this.reader.seek(covers, places);
    for (const [ns, place] of places) {
      const cursor = printPlace(ns, place);
      if (covers(ns) && cursor !== this.log.ledger.places.get(ns)) this.unsaved.set(ns, cursor);
    }
  }

  /** Renews the lease, with the places that have moved. */
  private async save(): Promise<void> {
    const { worker, serving, log } = this;
    if (!serving) return;
    const lists = inRecords([...this.unsaved.values()]);
    const isDone = this.options.follow || serving.isDone;
    this.unsaved.clear();
    await Promise.all(
      lists.map((places) =>
        this.post({
          op: "save",
          worker,
          fence: serving.claim.fence,
          places,
          done: isDone && places === lists.at(-1),
        }),
      ),
    );
    if (
      log.isLong &&
      [...log.ledger.workers.keys()].sort()[0] === worker &&
      performance.now() >= this.snapshotAt
    ) {
      this.snapshotAt = performance.now() + LEASES_PER_SNAPSHOT * this.options.leaseMs;
      // If any of it fails, the log only stays longer.
      this.shortening = log.shorten().catch(() => undefined);
    }
  }

  /** Saves a record after those before it, and waits until the ledger has it. */
  private post(record: GroupRecord): Promise<number> {
    const posted = this.posting.then(() => this.postNow(record));
    this.posting = posted.catch(() => undefined);
    return posted;
  }

  private async postNow(record: GroupRecord): Promise<number> {
    clearTimeout(this.timer);
    const [sentAt, pauseMs] = [performance.now(), this.options.leaseMs / RENEWALS_PER_LEASE];
    const written = await this.log.write(record);
    // A follow waits out any outage.
    const waits = written.outcome === "unknown" && this.options.follow && !this.isClosed && !this.failure;
    if (waits)
      await new Promise((resolve) => setTimeout(resolve, Math.max(0, sentAt + pauseMs - performance.now())));
    if (waits || (written.outcome === "refused" && written.reason === "expired")) return this.postNow(record);
    const seq = saved(written);
    while (this.log.ledger.seq < seq) {
      if (this.failure) throw this.failure;
      await new Promise<void>((resolve) => (this.heard = resolve));
    }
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
      if (this.unsaved.size > 0) await this.save();
      if (this.log.ledger.workers.has(this.worker)) await this.post({ op: "leave", worker: this.worker });
    } catch {
      // Its lease runs out instead.
    }
    clearTimeout(this.timer);
    await this.shortening;
    this.log.close();
  }
}

/**
 * How an ordered writer comes to send many writes as one batch.
 *
 * A writer with a backlog asks whether its namespace takes batches, by a write that cannot land. From then on it
 * gathers what is written while earlier writes are open, until a timer's next turn at most.
 *
 * A batch may be turned away where single writes would not be, and a copy of it could still land. So its first
 * payload goes again alone, under the batch's ID, and the committee saves at most one of the two. The write behind
 * a batch waits for that very signing. If the lone payload is saved, all the old bytes are therefore dead, and the
 * rest is signed afresh.
 *
 * The signing's nonce marks the batch as gathered, so consumers take its entries singly.
 */

import { batchIn, dataOf, Payloads, payloadsOf } from "./format/batch.js";
import { type Action, LIMITS } from "./format/types.js";
import { parseId } from "./format/write.js";
import { asShare, type GatheredId, partOf } from "./gathered.js";
import { ASKS_FOR_BATCHES, type Lane, successorsOutcome } from "./lane.js";
import type { Written } from "./outcome.js";
import type { Writes } from "./writes.js";

/** With so many writes open, a writer asks whether it may gather them. */
const BACKLOG = 32;
/** A thin link carries this in a second or two, and a larger batch saves nothing more. */
const GATHERED_BYTES = 128 << 10;
/** How long a namespace that takes no batches is left before it is asked again. */
const ASK_EVERY_MS = 10_000;
/** After these, a batch's payloads might be saved one by one, or some of them. */
const ONLY_FOR_BATCHES = [
  "no_batches",
  "network_outdated",
  "over_quota",
  "over_burst",
  "over_size",
  "over_rate",
];

export interface Outlet {
  draft(action: Action, id: string | undefined, lane: Lane, isGathered?: boolean): Promise<Written>;
  submit(write: Uint8Array, lane: Lane): Promise<Written>;
  /** Takes note of a gathered batch that has its outcome. */
  remember(id: string, batch: Action): void;
  /** Writes a gathered payload again under its ID. */
  retry(action: Action, id: GatheredId): Promise<Written>;
  /** Sends empty data that expects this number. It is absent if the writer may not gather. */
  ask: ((expectSeq: number) => Promise<Written>) | undefined;
}

type Caller = (written: Written | Promise<Written>) => void;

/** One write, with a caller for each payload if it was gathered. */
interface Parcel {
  action: Action;
  id?: string | undefined;
  callers: Caller[];
  /** True if it was gathered, unless it is known to be saved. */
  mayScatter?: boolean;
  sending?: Promise<Written>;
}

export class Gatherer {
  isAllowed = false;
  private askAt = 0;
  private lane: Lane;
  /** The open writes since it began to gather, in order. Their outcomes are taken in that order. */
  private parcels: Parcel[] = [];
  /** The open writes from before that. */
  private readonly direct = new Set<Promise<Written>>();
  private hasFailed = false;
  /** What comes behind those. */
  private readonly waiting = new Payloads();
  private callers: Caller[] = [];
  private timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly writes: Writes,
    private readonly outlet: Outlet,
  ) {
    this.lane = writes.lane(true);
  }

  write(action: Action, id: string | undefined): Promise<Written> {
    if (this.parcels.length === 0 && (!this.isAllowed || this.lane.broken) && !this.timer) {
      const sending = this.outlet.draft(action, id, this.lane);
      const settle = (written?: Written) => {
        this.direct.delete(sending);
        this.hasFailed ||= written?.outcome !== "saved";
      };
      this.direct.add(sending);
      sending.then(settle, () => settle());
      this.askIfDue();
      return sending;
    }
    return new Promise((resolve) => {
      this.sendWaiting();
      this.add({ action, id, callers: [resolve] });
      this.askIfDue();
    });
  }

  /** Takes an unnamed payload for the next batch, if it may. The promises that it gives settle in their order. */
  gather(data: string | Uint8Array): Promise<Written> | undefined {
    const isLone = this.parcels.length === 0 && this.lane.open.size === 0 && !this.timer;
    if (!this.isAllowed || isLone || data.length > GATHERED_BYTES / 2 || this.writes.isClosed)
      return undefined;
    this.waiting.payload(data);
    const written = new Promise(this.addCaller);
    if (this.callers.length === LIMITS.batchEntries || this.waiting.at >= GATHERED_BYTES) this.sendWaiting();
    else if (!this.timer) {
      this.timer = setTimeout(this.sendWaiting);
      this.writes.beforeClosing.add(this.sendWaiting);
    }
    return written;
  }

  private readonly addCaller = (caller: Caller): void => void this.callers.push(caller);

  private readonly sendWaiting = (): void => {
    clearTimeout(this.timer);
    this.timer = undefined;
    this.writes.beforeClosing.delete(this.sendWaiting);
    const { callers } = this;
    if (callers.length === 0) return;
    this.callers = [];
    this.add({ action: this.waiting.action(callers.length), callers, mayScatter: callers.length > 1 });
  };

  private add(parcel: Parcel): void {
    this.send(parcel, this.draft(parcel));
    if (this.parcels.push(parcel) === 1) void this.report();
  }

  private draft({ action, id, callers }: Parcel): Promise<Written> {
    return this.outlet.draft(action, id, this.lane, callers.length > 1);
  }

  private send(parcel: Parcel, sending: Promise<Written>): void {
    // Its callers get the error in their turn.
    (parcel.sending = sending).catch(() => undefined);
  }

  private askIfDue(): void {
    if (this.isAllowed || this.lane.open.size <= BACKLOG || performance.now() < this.askAt) return;
    this.askAt = Infinity;
    const hear = (answer?: Written) => {
      this.askAt = performance.now() + ASK_EVERY_MS;
      this.isAllowed =
        answer?.outcome === "not_yet" && "lastSeq" in answer && answer.lastSeq === ASKS_FOR_BATCHES;
    };
    this.outlet.ask?.(ASKS_FOR_BATCHES).then(hear, () => hear());
  }

  private async report(): Promise<void> {
    for (let parcel; (parcel = this.parcels[0]);) {
      try {
        const written = await parcel.sending!;
        const isTurnedAway = written.outcome === "not_yet" && ONLY_FOR_BATCHES.includes(written.reason);
        if (!(isTurnedAway && parcel.mayScatter)) this.tell(parcel, written);
        else if (await this.sendRival(parcel, written)) continue;
      } catch (error) {
        this.hasFailed = true;
        for (const resolve of parcel.callers) resolve(Promise.reject(error as Error));
      }
      this.parcels.shift();
    }
    this.sendWaiting();
  }

  /** Gives each caller what it would have had of a write of its own. */
  private tell({ action, callers }: Parcel, written: Written, first = written): void {
    this.hasFailed ||= written.outcome !== "saved";
    if (callers.length === 1) return callers[0]!(written);
    if (written.id !== undefined) this.outlet.remember(written.id, action);
    if (written.outcome === "saved") return callers.forEach((resolve, at) => resolve(partOf(written, at)));
    const behind = { ...successorsOutcome(first, false), write: written.write };
    const payloads = payloadsOf(batchIn(action)!);
    callers.forEach((resolve, place) => {
      const [own, batch] = [place === 0 ? first : behind, written.id];
      if (batch === undefined) return resolve(own);
      const id = { batch, place };
      resolve(asShare(own, { id, retry: () => this.outlet.retry(dataOf(payloads[place]!), id) }));
    });
  }

  /**
   * Sends the first payload of the oldest parcel in place of its batch. Returns whether the parcels have all been
   * sent again. If not, that one's callers are told. Writes that come meanwhile join the broken lane, and the parcels.
   */
  private async sendRival(parcel: Parcel, batch: Written): Promise<boolean> {
    [this.isAllowed, this.askAt] = [false, performance.now() + ASK_EVERY_MS];
    await Promise.allSettled(this.direct);
    if (this.hasFailed || this.writes.isClosed) return (this.tell(parcel, batch), false);
    const alone = await this.outlet.draft(
      dataOf(payloadsOf(batchIn(parcel.action)!)[0]!),
      batch.id,
      this.nextLane(),
    );
    if (alone.outcome === "refused" && alone.reason === "conflict") await this.sendSameBytes();
    else if (alone.outcome === "saved") this.scatter(alone);
    else return (this.tell(parcel, batch, alone), false);
    return true;
  }

  private nextLane(): Lane {
    return Object.assign(this.writes.lane(true), { lastSaved: this.lane.lastSaved });
  }

  /** The first payload is saved alone. All behind it are signed afresh, a write for each payload. */
  private scatter(alone: Extract<Written, { outcome: "saved" }>): void {
    const singles = ({ action, callers }: Parcel) =>
      payloadsOf(batchIn(action)!).map((payload, at) => ({
        action: dataOf(payload),
        callers: [callers[at]!],
      }));
    this.parcels = this.parcels.flatMap((parcel) => (parcel.mayScatter ? singles(parcel) : parcel));
    this.tell(this.parcels.shift()!, alone);
    this.lane = this.nextLane();
    this.lane.lastSaved = { id: parseId(alone.id!, 0), seq: alone.seq };
    for (const parcel of this.parcels) this.send(parcel, this.draft(parcel));
  }

  /** A copy of the oldest batch has landed after all, and so may those behind it. */
  private async sendSameBytes(): Promise<void> {
    const sent: (Uint8Array | undefined)[] = [];
    for (const { sending } of this.parcels) sent.push((await sending!.catch(() => undefined))?.write);
    this.parcels[0]!.mayScatter = false;
    this.lane = this.nextLane();
    // Nothing can land behind a write that was never signed.
    const signed = sent.includes(undefined) ? sent.indexOf(undefined) : sent.length;
    for (const [at, parcel] of this.parcels.entries())
      this.send(parcel, at < signed ? this.outlet.submit(sent[at]!, this.lane) : this.draft(parcel));
  }
}

/** Pipelined writes that land in the order in which they were made. */

import { batchAction, checked, dataAction } from "./data.js";
import { batchIn } from "./format/batch.js";
import type { Action, Invitation } from "./format/types.js";
import { checkId, payloadOf } from "./format/write.js";
import { parseGathered } from "./gathered.js";
import type { Gatherer } from "./gathering.js";
import { only } from "./options.js";
import { saved, type Written } from "./outcome.js";

/** `ready` waits while this many writes are open, or while they fill the window. */
const WINDOW_WRITES = { signed: 4096, gathered: 32_768 };
const WINDOW_BYTES = { least: 256 << 10, most: 16 << 20 };
/** The window grows by each write that is saved within this time, and shrinks by each slower one. */
const PROMPT_MS = 2000;
/** About what a write takes on the link beside its payload. */
const OVERHEAD_BYTES = 192;

interface Open {
  pending: Promise<Written>;
  call: number;
  bytes: number;
  calledAt: number;
  next: Open | undefined;
}

/** The log gets a prefix of a writer's writes: once one is not saved, no later one is. */
export class Writer {
  /** The open writes. The gathered ones end in their order, so one handler serves them all. */
  private readonly alone = new Set<Promise<Written>>();
  private readonly gathered: { oldest?: Open | undefined; newest?: Open | undefined } = {};
  private openWrites = 0;
  private openBytes = 0;
  private windowBytes = WINDOW_BYTES.least;
  private waiting: (() => void)[] = [];
  private last: Promise<Written> | undefined;
  private calls = 0;
  /** The earliest call that has failed. */
  private failure: { call: number; pending: Promise<Written> } | undefined;

  /** @internal */
  constructor(
    private readonly take: (action: Action, id: string | undefined) => Promise<Written>,
    private invitation: Invitation | null,
    private readonly gatherer?: Gatherer,
  ) {}

  /** Starts a write at once. There is no need to await it before the next. */
  write(data: string | Uint8Array, options?: { id?: string }): Promise<Written> {
    if (options) only(options, "id");
    const pending = options?.id === undefined && !this.invitation && this.gatherer?.gather(checked(data));
    if (!pending) return this.send(dataAction(data, this.invitation), data.length, options ?? {});
    const [open, { gathered }] = [this.count((this.last = pending), data.length), this];
    if (gathered.newest) gathered.newest.next = open;
    gathered.oldest ??= open;
    gathered.newest = open;
    pending.then(this.settleOldest, this.failOldest);
    return pending;
  }

  /** As `write`, for entries that take consecutive numbers, all or none. It carries no invitation. */
  writeBatch(all: Iterable<string | Uint8Array>, options: { id?: string } = {}): Promise<Written> {
    const action = batchAction(all);
    return this.send(action, (batchIn(action)?.payloads ?? payloadOf(action)!).length, options);
  }

  /**
   * Resolves when there is room for another write. Await it before each: it bounds memory, and keeps writes
   * from outliving their lifetimes on a slow link. Once a write has failed, it throws that write's `WriteError`.
   */
  async ready(): Promise<void> {
    if (!this.hasRoom && !this.failure) await new Promise<void>((resolve) => this.waiting.push(resolve));
    if (this.failure) saved(await this.failure.pending);
  }

  /** Waits for every write so far. It gives the first outcome other than `saved`, or else the last write's. */
  async flush(): Promise<Written | undefined> {
    const { last, calls } = this;
    await Promise.allSettled([...this.alone, this.gathered.newest?.pending]);
    return this.failure && this.failure.call <= calls ? this.failure.pending : last;
  }

  private send(action: Action, payloadBytes: number, options: { id?: string }): Promise<Written> {
    only(options, "id");
    checkId(options.id);
    if (parseGathered(options.id))
      throw new TypeError("that is a gathered write's ID: retry it with `client.write`");
    const pending = (this.last = this.take(action, options.id));
    const open = this.count(pending, payloadBytes);
    this.alone.add(pending);
    const settle = (written?: Written) => {
      this.alone.delete(pending);
      this.settle(open, written);
    };
    pending.then(settle, () => settle());
    return pending;
  }

  private count(pending: Promise<Written>, payloadBytes: number): Open {
    const bytes = payloadBytes + OVERHEAD_BYTES;
    this.openWrites++;
    this.openBytes += bytes;
    return { pending, call: ++this.calls, bytes, calledAt: performance.now(), next: undefined };
  }

  private readonly settleOldest = (written?: Written): void => {
    const open = this.gathered.oldest!;
    this.gathered.oldest = open.next;
    if (!open.next) this.gathered.newest = undefined;
    this.settle(open, written);
  };

  private readonly failOldest = (): void => this.settleOldest();

  private settle({ pending, call, bytes, calledAt }: Open, written: Written | undefined): void {
    if (written?.outcome === "saved") {
      this.invitation = null;
      this.adapt(bytes, performance.now() - calledAt);
    } else if (call < (this.failure?.call ?? Infinity)) this.failure = { call, pending };
    this.openWrites--;
    this.openBytes -= bytes;
    if (this.waiting.length > 0 && (this.hasRoom || this.failure))
      for (const wake of this.waiting.splice(0)) wake();
  }

  private adapt(bytes: number, tookMs: number): void {
    // A window that is mostly empty says nothing about what a fuller one would take.
    if (tookMs < PROMPT_MS && 2 * this.openBytes < this.windowBytes) return;
    const wanted = this.windowBytes + (tookMs < PROMPT_MS ? bytes : -bytes);
    this.windowBytes = Math.min(WINDOW_BYTES.most, Math.max(WINDOW_BYTES.least, wanted));
  }

  private get hasRoom(): boolean {
    const most = this.gatherer?.isAllowed ? WINDOW_WRITES.gathered : WINDOW_WRITES.signed;
    return this.openWrites < most && this.openBytes < this.windowBytes;
  }
}

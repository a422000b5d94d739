/** Watching a namespace's closing time, and its close. */

import { settledBy } from "./clock.js";
import { Bounds, type ClosingState, type Stamp } from "./closing-bounds.js";
import type { Span } from "./feed.js";
import { toHex } from "./format/hash.js";
import type { Entry, OpenPage } from "./format/page.js";
import { ReadError } from "./outcome.js";
import { fetchPolicy, lineageOf } from "./policy.js";
import type { Access } from "./queries.js";
import { Reader } from "./reader.js";
import type { Session } from "./session.js";

export type { ClosingState };

/** The pause between two questions whether the closing time has come. */
const ASK_AFTER_MS = { least: 20, most: 5_000 };
/** The pause after a question that got no head. */
const RETRY_MS = 500;

export interface Target {
  session: Session;
  ns: string;
  access: Access;
  timeoutMs: number;
}

export const hasCode = (error: unknown, ...codes: ReadError["code"][]): boolean =>
  error instanceof ReadError && codes.includes(error.code);

export const ask = (
  { session, ns, access, timeoutMs }: Target,
  from: number,
  limit: number,
): Promise<OpenPage> => session.queries.ask(ns, { kind: "read", from, limit }, access, timeoutMs);

class Watch {
  private follow: { reader: Reader; batches: AsyncGenerator<Entry[], void> } | undefined;
  private next: Promise<IteratorResult<Entry[], void>> | undefined;
  /** By `performance.now()`. */
  private askFrom = 0;

  private constructor(
    private readonly target: Target,
    readonly bounds: Bounds,
    /** It starts after the first head. */
    private readonly span: Span,
    /** How far the log's time is ahead of `performance.now()`, at least. */
    private aheadMs: number,
  ) {}

  static async survey(target: Target, known?: Stamp): Promise<Watch> {
    const { session, ns, access, timeoutMs } = target;
    const policy = await fetchPolicy(session.queries, ns, access, timeoutMs);
    const { head, era, size } = policy;
    if (size === 0) throw new ReadError("no_namespace", ns);
    const [bounds, aheadMs] = [new Bounds(policy.entries, head, era, known), head.time - performance.now()];
    if (bounds.unread !== undefined) {
      const page = await ask(target, bounds.unread, 1).catch((error: unknown) => {
        if (!hasCode(error, "trimmed", "deleted")) throw error;
        return ask(target, 1, 0);
      });
      if (page.entries[0]) bounds.learn(page.entries[0].time, page.era);
      else bounds.learnDropped(page.head, page.era);
    }
    const from = { seq: size, root: toHex(head.root), era, lineage: lineageOf(policy) };
    const span = { from, floor: { era, size }, to: Infinity, follow: true, wait: false, timeoutMs };
    return new Watch(target, bounds, span, aheadMs);
  }

  /** Takes in the next entries, or a head if the closing time may have come. */
  async step(): Promise<void> {
    const [{ bounds, target }, now] = [this, performance.now()];
    if (!this.follow) return this.open();
    // The local clock only says when to ask. It is looked at now and then, since timers stop while the machine sleeps.
    const leftMs = bounds.leftMs(Math.max(now + this.aheadMs, Date.now()));
    const until = Math.max(this.askFrom, now + Math.min(leftMs, ASK_AFTER_MS.most));
    const batch = await settledBy((this.next ??= this.follow.batches.next()), until).catch(
      (error: unknown) => {
        this.close();
        throw error;
      },
    );
    if (batch?.done) throw new ReadError("stopped", target.ns);
    if (batch) {
      this.next = undefined;
      for (const entry of batch.value) bounds.see(entry);
      bounds.era = target.session.link.directory.era(target.ns);
    } else if (leftMs <= ASK_AFTER_MS.most) {
      // No entry marks the close. A later head with no new entry proves it.
      const { head, era } = await ask(target, 1, 0);
      bounds.seeHead(head, era);
      this.pause(bounds.leftMs(head.time) || RETRY_MS);
    }
    this.aheadMs = Math.max(this.aheadMs, bounds.now - performance.now());
  }

  pause(ms: number): void {
    this.askFrom = performance.now() + Math.min(ASK_AFTER_MS.most, Math.max(ASK_AFTER_MS.least, ms));
  }

  close(): void {
    this.follow?.reader.close();
    this.follow = this.next = undefined;
  }

  private async open(): Promise<void> {
    const { session, ns, access } = this.target;
    await new Promise((resolve) => setTimeout(resolve, Math.max(0, this.askFrom - performance.now())));
    const reader = await Reader.open(session, new Map([[ns, this.span]]), access, undefined);
    this.follow = { reader, batches: reader.batches() };
  }
}

export const closingBounds = async (target: Target, known?: Stamp): Promise<Bounds> =>
  (await Watch.survey(target, known)).bounds;

export async function* watchClosing(target: Target): AsyncGenerator<ClosingState, void> {
  let watch = await Watch.survey(target);
  let told = watch.bounds.state;
  try {
    yield told;
    while (!told.closed) {
      try {
        await watch.step();
      } catch (error) {
        // The policy still has the entry that explains a trim. A watch waits through an outage, and for the owners.
        if (hasCode(error, "trimmed", "deleted")) {
          watch.close();
          watch = await Watch.survey(target);
        } else if (hasCode(error, "frozen")) watch.bounds.era = Infinity;
        else if (!hasCode(error, "timeout", "busy", "unavailable")) throw error;
        watch.pause(RETRY_MS);
      }
      const { state } = watch.bounds;
      if (state.closesAt !== told.closesAt || state.closed !== told.closed) yield (told = state);
    }
  } finally {
    watch.close();
  }
}

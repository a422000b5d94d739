/** Watching a namespace's closing time, and its close. */

import type { AccessOptions, Client } from "./client.js";
import { settledBy } from "./clock.js";
import { Closing } from "./format/closing.js";
import type { Entry } from "./format/page.js";
import type { Settings } from "./format/settings.js";
import { ReadError } from "./outcome.js";

/** The shortest pause between two questions whether the closing time has come. */
const ASK_AFTER_MS = 20;
/** How far a head's stamp may be behind the time by which a retention has dropped entries. */
const RETENTION_LEAD_MS = 5_000;

export interface ClosingState {
  /** The closing time, with the extensions so far. `null` if there is none, or dropped data leaves it unknown. */
  closesAt: number | null;
  /** `null` if dropped data leaves it unknown. */
  closed: boolean | null;
  /** The last entry that this takes in. Once the namespace is closed, no later one is data. */
  lastSeq: number;
}

const dataAt = (time: number) => ({ kind: "data", time, settings: {} }) as const;

/** For `catch`: gives `undefined` for a read that failed in one of these ways. */
const excusing =
  (...codes: ReadError["code"][]) =>
  (error: unknown): undefined => {
    if (!(error instanceof ReadError && codes.includes(error.code))) throw error;
  };

/** The earliest and the latest close that the entries seen so far allow. */
class Bounds {
  readonly earliest = new Closing();
  readonly latest = new Closing();
  /** The last data entry, if it was skipped. */
  unread: number | undefined;
  lastSeq = 0;
  now = 0;

  see(entry: Entry): void {
    this.skipTo(entry.seq - 1, entry.time);
    this.earliest.see(entry);
    this.latest.see(entry);
    if (entry.kind === "data") this.unread = undefined;
    this.lastSeq = entry.seq;
  }

  /** Any entries up to `lastSeq` are data, and none is stamped after `time`. */
  skipTo(lastSeq: number, time: number): void {
    if (lastSeq > this.lastSeq) {
      this.earliest.see(dataAt(this.now));
      this.latest.see(dataAt(time));
      this.unread = this.lastSeq = lastSeq;
    }
    this.now = Math.max(this.now, time);
  }

  get state(): ClosingState {
    const { earliest, latest, now, lastSeq } = this;
    return {
      closesAt: earliest.closesAt === latest.closesAt ? latest.closesAt : null,
      closed: earliest.isClosed(now) && (latest.isClosed(now) || null),
      lastSeq,
    };
  }
}

async function survey(client: Client, ns: string, options: AccessOptions): Promise<Bounds> {
  const [bounds, head] = [new Bounds(), await client.head(ns, options)];
  const policy = await client.policy(ns, options);
  for (const entry of policy) bounds.see(entry);
  bounds.skipTo(head.lastSeq, head.time);
  const seq = bounds.unread;
  if (seq === undefined || !policy.some(({ settings }) => settings.extendMs)) return bounds;
  const read = async () => {
    for await (const entry of await client.read(ns, { ...options, from: seq, to: seq })) return entry;
    return undefined;
  };
  const entry = await read().catch(excusing("trimmed", "deleted"));
  const { maxAgeMs, maxBytes } = policy.reduce<Settings>((all, one) => Object.assign(all, one.settings), {});
  if (entry) {
    bounds.earliest.see(entry);
    bounds.latest.see(entry);
  } else if (maxAgeMs && typeof maxBytes !== "number" && seq === bounds.lastSeq) {
    // Only its age can have dropped it.
    bounds.latest.see(dataAt(bounds.now - Math.max(0, maxAgeMs - RETENTION_LEAD_MS)));
  }
  return bounds;
}

export async function* watchClosing(
  client: Client,
  ns: string,
  options: AccessOptions,
): AsyncGenerator<ClosingState, void> {
  const bounds = await survey(client, ns, options);
  let told = bounds.state;
  yield told;
  if (told.closed) return;
  const reader = await client.read(ns, { ...options, from: bounds.lastSeq + 1, follow: true });
  const batches = reader.batches();
  let next: ReturnType<typeof batches.next> | undefined;
  try {
    while (!told.closed) {
      const waitMs = Math.max(ASK_AFTER_MS, (bounds.latest.closesAt ?? Infinity) - bounds.now);
      const batch = await settledBy((next ??= batches.next()), performance.now() + waitMs);
      if (batch?.done) throw new ReadError("stopped", ns);
      if (batch) {
        next = undefined;
        for (const entry of batch.value) bounds.see(entry);
      } else {
        // No entry marks the close. A later head with no new entry proves it.
        const head = await client.head(ns, options).catch(excusing("timeout", "busy", "unavailable"));
        if (head?.lastSeq === bounds.lastSeq) bounds.skipTo(head.lastSeq, head.time);
      }
      const { state } = bounds;
      if (state.closesAt !== told.closesAt || state.closed !== told.closed) yield (told = state);
    }
  } finally {
    reader.close();
  }
}

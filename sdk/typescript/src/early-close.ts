/**
 * Sends a setting of the close again, with the `closeAt` that the leader names for it.
 *
 * A leader takes no setting that would close a namespace less than its extension after its last data. Every try has
 * the same ID, so at most one of them is ever saved. A try that adds a time names the reading that it was checked
 * against, so it overwrites no setting of the close that came meanwhile.
 */

import { encode } from "./format/codec.js";
import type { Entry } from "./format/page.js";
import { changeFor, type Settings, settingsOf } from "./format/settings.js";
import { Change } from "./format/types.js";
import type { Reading } from "./format/write.js";
import { ReadError, type Written } from "./outcome.js";
import type { Policy } from "./policy.js";

/** A try is lost to data that outruns it, and each has more slack than the last. */
const TRIES = 8;
/** The most that is added to the time that a leader names. */
const SLACK_MS = 10_000;

export function setsClosing(change: Change): boolean {
  const { closeAt, extendMs, closeBy } = settingsOf(change);
  return [closeAt, extendMs, closeBy].some((value) => value !== undefined);
}

/** The outcome of `asked`, whose first try came to `written`. */
export async function moveClose(
  asked: Change,
  written: Written,
  readPolicy: () => Promise<Policy>,
  send: (change: Change, reading?: Reading) => Promise<Written>,
): Promise<Written> {
  let first: number | undefined;
  let reading: Reading | undefined;
  for (let tries = 0; tries < TRIES; tries++) {
    let change: Change | undefined;
    const wasPlanned = reading !== undefined;
    reading = undefined;
    if (written.outcome === "not_yet" && written.reason === "closes_early") {
      const policy = await readPolicy().catch(() => undefined);
      if (!policy) break;
      const grownMs = Math.max(0, written.closeAt - (first ??= written.closeAt));
      const to = written.closeAt + Math.min(2 * grownMs, SLACK_MS);
      // The log may have changed since the leader answered.
      if (mayMove(policy.entries, policy.head, asked, to)) reading = { era: policy.era, seq: policy.size };
      change = reading ? closingAt(asked, to) : asked;
    } else if (written.outcome === "not_yet" && written.reason === "not_entitled" && wasPlanned) {
      // Its reading is out of date, so the leader is asked afresh.
      change = asked;
    } else if (written.outcome === "refused" && written.reason === "conflict") {
      try {
        change = savedAs((await readPolicy()).entries, written.at, asked);
      } catch (error) {
        if (error instanceof ReadError && ["not_reader", "frozen", "deleted"].includes(error.code)) break;
        return { outcome: "unknown", reason: "timeout", id: written.id, write: written.write };
      }
    }
    if (!change) break;
    written = await send(change, reading);
  }
  return written;
}

const same = (one: Change, other: Change): boolean =>
  String(encode(Change, one)) === String(encode(Change, other));

const closingAt = (asked: Change, closeAt: number): Change => changeFor({ ...settingsOf(asked), closeAt });

/**
 * Whether a leader can have a reason to move the close of `asked` to `to`, after a log of `size` entries at `time`.
 * Nobody certifies its answer, so it is held against the proved policy entries before anything is signed.
 */
function mayMove(
  entries: Entry[],
  { size, time }: { size: number; time: number },
  asked: Change,
  to: number,
) {
  const changes = entries.filter(({ seq, kind }) => seq <= size && kind !== "data");
  const settings: Settings = {};
  for (const change of changes) Object.assign(settings, change.settings);
  const { closeAt, extendMs, closeBy } = { ...settings, ...settingsOf(asked) };
  const firstExtension = changes.findIndex(({ settings }) => settings.extendMs);
  const data = size - changes.length;
  const uncounted = firstExtension < 0 ? data : changes[firstExtension]!.seq - 1 - firstExtension;
  if (data === 0 || uncounted < data || !extendMs || typeof closeAt !== "number") return false;
  return closeAt < Math.min(to, closeBy ?? Infinity) && to <= time + SLACK_MS + extendMs;
}

/** The change in entry `at`, if an earlier try of `asked` can have saved it. */
function savedAs(entries: Entry[], at: number, asked: Change): Change | undefined {
  const entry = entries.find(({ seq }) => seq === at);
  if (entry?.write.action.kind !== "change") return undefined;
  const [saved, to] = [entry.write.action.change, entry.settings.closeAt];
  const isMoved =
    typeof to === "number" &&
    same(saved, closingAt(asked, to)) &&
    mayMove(entries, { size: at - 1, time: entry.time }, asked, to);
  return isMoved || same(saved, asked) ? saved : undefined;
}

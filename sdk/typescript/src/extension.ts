/**
 * A first extension that is set after the last data.
 *
 * A committee counts only later data. That cannot change, since logs have been judged by it and older clients work
 * it out for themselves. So after each change of the extension or of `closeAt`, the client adjusts `closeAt` to where
 * that data would have moved it.
 */

import { adjustmentId, Bounds } from "./closing-bounds.js";
import { ask, hasCode, type Target } from "./closing.js";
import type { Written } from "./outcome.js";
import { fetchPolicy } from "./policy.js";

/** A try is lost if another entry takes its number. */
const TRIES = 16;

type Move = (closeAt: number, terms: { id?: string; expectSeq?: number; era?: number }) => Promise<Written>;

/** Gives `unknown` in place of `saved` if `closeAt` may still have to move. Repeating the call then moves it. */
export async function countEarlierData(written: Written, target: Target, move: Move): Promise<Written> {
  if (written.outcome !== "saved") return written;
  // A key that may not read repeats an old call, and can no longer change anything.
  const isSettled = await settle(target, move).catch((error: unknown) =>
    hasCode(error, "not_reader", "frozen", "deleted"),
  );
  return isSettled
    ? written
    : { outcome: "unknown", reason: "timeout", id: written.id, write: written.write };
}

async function settle(target: Target, move: Move): Promise<boolean> {
  const { session, ns, access, timeoutMs } = target;
  for (let tries = 0; tries < TRIES; tries++) {
    const { entries, head, era } = await fetchPolicy(session.queries, ns, access, timeoutMs);
    const bounds = new Bounds(entries, head, era);
    const last = bounds.uncounted;
    const matters = last && bounds.owedFor(last.time) !== bounds.owedFor();
    const page = matters ? await ask(target, last.seq, 1).catch(() => undefined) : undefined;
    const [owed, expectSeq] = [bounds.owedFor((page?.entries[0] ?? last)?.time), head.size + 1];
    if (!owed) return true;
    // With no uncounted data it only restores the time that was asked for, and bids must not crowd it out.
    const moved = await move(owed, last ? { id: adjustmentId(expectSeq), expectSeq, era } : {});
    if (moved.outcome !== "refused") return moved.outcome === "saved";
    if (!["seq_passed", "expired", "conflict"].includes(moved.reason)) return true;
  }
  return false;
}

/**
 * A first extension that is set after the last data.
 *
 * A committee counts only later data. That cannot change, since logs have been judged by it and older clients work
 * it out for themselves. So the client that sets the extension moves `closeAt` as far as that data would have.
 */

import { Bounds } from "./closing-bounds.js";
import { ask, hasCode, type Target } from "./closing.js";
import type { Written } from "./outcome.js";
import { fetchPolicy } from "./policy.js";

/** Each try is lost only to another change of policy, since new data settles the matter. */
const TRIES = 16;

type Move = (closeAt: number, expectSeq: number, era: number) => Promise<Written>;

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
    if (!last || !bounds.owedFor(last.time)) return true;
    const page = await ask(target, last.seq, 1).catch(() => undefined);
    const owed = bounds.owedFor((page?.entries[0] ?? last).time);
    if (!owed) return true;
    const moved = await move(owed, head.size + 1, era);
    if (moved.outcome !== "refused") return moved.outcome === "saved";
    if (moved.reason !== "seq_passed" && moved.reason !== "expired") return true;
  }
  return false;
}

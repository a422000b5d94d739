/**
 * A grant gives back a withdrawn role only if it names an entry since that withdrawal. A call that is told so signs its
 * grant again under the same ID, but only if the withdrawal came before the call. A client knows the order of its own
 * calls, and goes by the entry's proved time for those of others.
 */

import { parseKey } from "./format/printed.js";
import { type Change, LIMITS } from "./format/types.js";
import type { ReadError, Written } from "./outcome.js";
import type { Head } from "./points.js";

/** A try is lost only to a further withdrawal from one of its keys. */
const TRIES = 4;
/** A withdrawal that is stamped no more than this after a grant's call is taken to have come before it. */
const STAMP_SLACK_MS = 100;

export function longAgoIfTrimmed(error: ReadError): number {
  if (error.code !== "trimmed") throw error;
  return 0;
}

function rolesIn(ns: string, change: Change): string[] {
  const roles = "role" in change ? [change.role] : "roles" in change ? change.roles : [];
  return "keys" in change ? change.keys.flatMap((key) => roles.map((role) => ns + parseKey(key) + role)) : [];
}

/** The order of one client's grants and withdrawals, as far as its open grants need it. */
export class CallOrder {
  private lastGrant = 0;
  private readonly openGrants = new Set<number>();
  /** The last grant that was called before each role's last withdrawal, oldest first. */
  private readonly withdrawnAfter = new Map<string, number>();

  /** Keeps the open grants from giving back what this change withdraws. */
  note(ns: string, change: Change): void {
    if (change.kind !== "withdraw" || this.openGrants.size === 0) return;
    for (const role of rolesIn(ns, change)) {
      this.withdrawnAfter.delete(role);
      this.withdrawnAfter.set(role, this.lastGrant);
    }
  }

  /** The outcome of a grant. `look` gives the head and an entry's time, or nothing if the grant must stay as it is. */
  async giveBack(
    ns: string,
    grant: Change,
    calledAt: number,
    sending: Promise<Written>,
    look: (at: number) => Promise<{ head: Head; seq: number; time: number } | undefined>,
    send: (first: Written, era: number, since: number) => Promise<Written>,
  ): Promise<Written> {
    const number = ++this.lastGrant;
    this.openGrants.add(number);
    try {
      const first = await sending;
      let written = first;
      for (
        let tries = 0;
        tries < TRIES && written.outcome === "not_yet" && written.reason === "withdrawn";
        tries++
      ) {
        const ageMs = Math.max(0, performance.now() - calledAt - STAMP_SLACK_MS);
        const { head, seq = 0, time = Infinity } = (await look(written.at).catch(() => undefined)) ?? {};
        if (!head || Math.max(0, head.time - time) < ageMs) break;
        if (rolesIn(ns, grant).some((role) => (this.withdrawnAfter.get(role) ?? 0) >= number)) break;
        // Each entry of a long list may have met a withdrawal of its own.
        const isLong = "keys" in grant && grant.keys.length > LIMITS.keysPerChange;
        written = await send(first, head.era, isLong ? head.lastSeq : seq);
      }
      return written;
    } finally {
      this.openGrants.delete(number);
      const [oldest = Infinity] = this.openGrants;
      for (const [role, after] of this.withdrawnAfter) {
        if (after >= oldest) break;
        this.withdrawnAfter.delete(role);
      }
    }
  }
}

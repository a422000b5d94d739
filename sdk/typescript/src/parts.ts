/**
 * A change of policy that takes several entries.
 *
 * Its ID belongs to the last entry, and each entry names the one before it. So whoever finds the ID in
 * the log knows that the whole change is there. All entries are signed at the call and laid end to end, and
 * those bytes stand for the change in the outbox and in its outcome. They start with a copy of the last entry
 * that cannot land, which finds out whether the ID is taken before anything is added to the log.
 * Each earlier entry comes after a small question about its own ID, which is asked only if the last is saved.
 */

import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { settledBy } from "./clock.js";
import { decode } from "./format/codec.js";
import { type Change, Write } from "./format/types.js";
import { FREE, inEra, needsEra, parseId, printId, sign, split } from "./format/write.js";
import { type Draft, NEVER_REACHED, NO_ENTRY } from "./lane.js";
import type { Link } from "./link.js";
import type { Written } from "./outcome.js";
import type { Kept, Outbox } from "./store.js";
import { closedError, isTaken, isUnused, RESIGNINGS, type Writes } from "./writes.js";

type Terms = Omit<Draft, "action" | "expectSeq"> & { era?: number };

const UNKNOWN = { outcome: "unknown", reason: "timeout" } as const;

export class Parts {
  constructor(
    private readonly link: Link,
    private readonly writes: Writes,
    private readonly outbox: Outbox | undefined,
  ) {}

  /** Signs, stores and sends. Each entry has its own time-out, and a lifetime more than the one before it. */
  async draft(ns: string, changes: Change[], terms: Terms, timeoutMs: number): Promise<Written> {
    if (this.writes.isClosed) throw closedError();
    const name = terms.id ?? `change-${bytesToHex(crypto.getRandomValues(new Uint8Array(12)))}`;
    const id = printId(parseId(name, 0));
    const order = this.link.tag();
    const first = { action: { kind: "change", change: changes[0]! }, expectSeq: null } as const;
    const era = needsEra(first) || terms.since ? (terms.era ?? 0) : 0;
    let kept: Kept | undefined;
    const prepare = async () => {
      const whole = await this.sign(ns, changes, id, terms, era);
      kept = kept ? this.outbox?.replace(kept, whole) : this.outbox?.keep(order, 0, whole);
      await kept?.stored;
      return whole;
    };
    for (let resignings = RESIGNINGS; ; resignings--) {
      const whole = await settledBy(prepare(), performance.now() + timeoutMs);
      if (!whole) return { ...UNKNOWN, id };
      const written = await this.send(whole, timeoutMs);
      const isEarly = this.writes.isYoung(ns, terms);
      if (written.outcome === "refused" && written.reason === "expired" && isEarly && resignings > 0)
        continue;
      return this.settle(written, kept);
    }
  }

  /** Sends what `draft` signed. `left` is its place in the outbox, if it is from an earlier run. */
  async submit(given: Uint8Array, timeoutMs: number, left?: Kept): Promise<Written> {
    if (this.writes.isClosed) throw closedError();
    const whole = new Uint8Array(given);
    const kept = left ?? this.outbox?.reclaim(whole) ?? this.outbox?.keep(this.link.tag(), 0, whole);
    await kept?.stored;
    return this.settle(await this.send(whole, timeoutMs), kept);
  }

  private async sign(
    ns: string,
    changes: Change[],
    id: string,
    terms: Terms,
    era: number,
  ): Promise<Uint8Array> {
    const last = changes.length - 1;
    const signPart = (part: number, expectSeq: number | null, change = changes[part]!) => {
      const deadline = this.writes.deadline(ns, { ...terms, lifetimeMs: terms.lifetimeMs * (part + 1) });
      const own = parseId(part === last ? id : `${id}/${part + 1}`, deadline);
      const order =
        expectSeq === null
          ? inEra(era, part > 0 ? parseId(`${id}/${part}`, 0) : undefined, terms.since)
          : FREE;
      return sign({ ns, id: own, order, expectSeq, action: { kind: "change", change } }, terms.key);
    };
    const earlier = changes
      .slice(0, last)
      .flatMap((_, part) => [signPart(part, NO_ENTRY, { kind: "trim", floor: 0 }), signPart(part, null)]);
    const parts = [signPart(last, NEVER_REACHED), ...earlier, signPart(last, null)];
    return concatBytes(...(await Promise.all(parts)).map(({ bytes }) => bytes));
  }

  private async send(whole: Uint8Array, timeoutMs: number): Promise<Written> {
    const parts = split(whole);
    const id = printId(decode(Write, parts.at(-1)!).id);
    const written = await this.sendInOrder(parts, timeoutMs);
    // An earlier entry's receipt says nothing of the whole.
    return { ...written, id, write: whole, receipt: written.id === id ? written.receipt : undefined };
  }

  private async sendInOrder(parts: Uint8Array[], timeoutMs: number): Promise<Written> {
    const send = async (at: number): Promise<Written> =>
      this.writes.isClosed ? UNKNOWN : this.writes.submitPart(parts[at]!, timeoutMs);
    const last = await send(0);
    if (last.outcome !== "saved" && last.outcome !== "not_yet") return last;
    for (let at = 1; at < parts.length - 1; at += 2) {
      if (last.outcome === "saved") {
        // Nothing may land after the last entry, so an earlier one is sent only if its ID is taken.
        const asked = await send(at);
        if (isUnused(asked)) return { outcome: "refused", reason: "conflict", at: last.seq };
        if (!isTaken(asked)) return asked;
      }
      const written = await send(at + 1);
      if (written.outcome !== "saved") return written;
    }
    return send(parts.length - 1);
  }

  private settle(written: Written, kept: Kept | undefined): Written {
    if (kept) this.outbox?.told(written.outcome, written.write!, kept);
    if (kept && written.outcome === "saved")
      this.outbox?.dropChange(decode(Write, split(written.write!)[0]!).ns, kept);
    else if (kept && written.outcome !== "unknown") this.outbox?.drop([kept]);
    return written;
  }
}

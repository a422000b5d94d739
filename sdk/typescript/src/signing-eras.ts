/**
 * For which era a namespace's numbers are signed, unless the caller names one: that of the call which it repeats, or
 * else that in which this client gave them.
 */

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { settledBy } from "./clock.js";
import { parseId, payloadOf, printId } from "./format/write.js";
import type { Draft } from "./lane.js";
import { PRESENT_ERA, type Queries, TIME } from "./queries.js";
import { heightOf, type View } from "./view.js";

/** The longest that a draft waits to hear its era. */
const ERA_WITHIN_MS = 10_000;
/** How many of the latest calls' eras are remembered. */
const CALLS = 65_536;

type Numbers = Pick<Draft, "action" | "expectSeq">;
type Call = Pick<Draft, "action" | "expectSeq" | "id" | "era">;

/** What a call shares with its repeats under `id`. */
function nameOf(ns: string, { action, expectSeq }: Call, id: string): string {
  const content = sha256(payloadOf(action) ?? utf8ToBytes(JSON.stringify(action)));
  return [ns, printId(parseId(id, 0)), bytesToHex(content), expectSeq].join();
}

const isTakeover = ({ action }: Call): boolean =>
  action.kind === "change" && action.change.kind === "recover";

export class SigningEras {
  private readonly asking = new Map<string, Promise<unknown>>();
  private readonly signed = new Map<string, number | Promise<number>>();

  constructor(
    private readonly queries: Queries,
    private readonly view: View,
  ) {}

  of(ns: string, call: Call, timeoutMs: number): number | Promise<number> {
    // A takeover is for the present era, which its signers may have no right to read.
    if (isTakeover(call)) return call.era ?? this.present(ns, timeoutMs);
    const repeated = call.id === undefined ? undefined : this.signed.get(nameOf(ns, call, call.id));
    const seen = this.view.era(ns);
    const era =
      call.era ??
      repeated ??
      (seen === undefined
        ? this.present(ns, timeoutMs).then((era) => this.asShown(ns, call, era))
        : this.asShown(ns, call, seen));
    this.keep(ns, { ...call, era });
    return era;
  }

  /** What a call is stored for while the present era is asked for. */
  known(ns: string, call: Numbers): number {
    return this.asShown(ns, call, this.queries.link.directory.era(ns));
  }

  private asShown(ns: string, call: Numbers, latest: number): number {
    const era = this.view.shown(ns).eraFor(call, latest);
    // The next write may count on this one's number before it is answered.
    if (era > 0 && call.expectSeq !== null) this.view.show(ns, "head", era, call.expectSeq);
    return era;
  }

  /** Has the repeats of a call signed for its era. */
  keep(ns: string, call: Call): void {
    if (call.id === undefined || call.era === undefined) return;
    this.signed.set(nameOf(ns, call, call.id), call.era);
    if (this.signed.size > CALLS) this.signed.delete(this.signed.keys().next().value!);
  }

  /** If no answer comes, it is the latest that is known. An era that is too old only holds a write back. */
  private present(ns: string, timeoutMs: number): Promise<number> {
    const known = () => this.queries.link.directory.era(ns);
    return settledBy(this.ask(ns), performance.now() + timeoutMs / 2).then(known);
  }

  /** Asks for the decree that the namespace is under, which a node answers with no committee. It never fails. */
  ask(ns: string): Promise<unknown> {
    const question = {
      ns,
      query: { kind: "decree", era: PRESENT_ERA },
      access: {},
      timeoutMs: ERA_WITHIN_MS,
    } as const;
    const asking =
      this.asking.get(ns) ??
      new Promise((end) =>
        this.queries.start({ ...question, endsAtDecree: true, answer: end, fail: end }),
      ).then(async () => {
        const era = this.queries.link.directory.era(ns);
        if (era > 0 && this.view.era(ns) === undefined) await this.showEnd(ns).catch(() => {});
        this.view.raise(ns, { era, size: 0 });
        this.asking.delete(ns);
      });
    this.asking.set(ns, asking);
    return asking;
  }

  /** A new client takes a number at the log's very end for one that its caller has just read. */
  private async showEnd(ns: string): Promise<void> {
    const { era, size } = heightOf((await this.queries.ask(ns, TIME, {}, ERA_WITHIN_MS)).head);
    this.view.show(ns, "head", era, size - 1, size);
  }
}

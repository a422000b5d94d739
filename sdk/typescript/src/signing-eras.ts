/**
 * For which era a namespace's numbers are signed, unless the caller names one: that of the call which it repeats, or
 * else that in which this client last saw the namespace.
 */

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { settledBy } from "./clock.js";
import { parseId, payloadOf, printId } from "./format/write.js";
import type { Draft } from "./lane.js";
import { PRESENT_ERA, type Queries } from "./queries.js";
import type { View } from "./view.js";

/** The longest that a draft waits to hear its era. */
const ERA_WITHIN_MS = 10_000;
/** How many of the latest calls' eras are remembered. */
const CALLS = 65_536;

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
    const era = call.era ?? repeated ?? this.view.era(ns) ?? this.present(ns, timeoutMs);
    this.keep(ns, { ...call, era });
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
      ).then(() => {
        this.view.raise(ns, { era: this.queries.link.directory.era(ns), size: 0 });
        this.asking.delete(ns);
      });
    this.asking.set(ns, asking);
    return asking;
  }
}

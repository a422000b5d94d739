/** A namespace's policy entries: fetching them all, and what their `resume` entries say. */

import { eraOf } from "./format/decree.js";
import { type Entry, policyEntries, provesPolicy } from "./format/page.js";
import type { Head } from "./format/types.js";
import { type Lineage, lineageAfter, ORIGINAL, resumedEra, thawsIn } from "./lineage.js";
import { ReadError } from "./outcome.js";
import type { Access, Queries } from "./queries.js";

/** The most that is fetched before it is proved. */
const POLICY_BYTES = 256 << 20;

export interface Policy {
  entries: Entry[];
  /** The era and size of the head that proves them. The size is 0 if the namespace does not exist. */
  era: number;
  size: number;
  head: Head;
}

/** Each page has its own time-out. Nodes that keep lying get one in all, from the first lie. */
export const fetchPolicy = (
  queries: Queries,
  ns: string,
  access: Access,
  timeoutMs: number,
): Promise<Policy> =>
  queries.policyTurns.run(timeoutMs, (heard) => fetchPages(queries, ns, access, timeoutMs, heard));

async function fetchPages(
  queries: Queries,
  ns: string,
  access: Access,
  timeoutMs: number,
  heard: (bytes: number) => void,
): Promise<Policy> {
  let giveUpAt = Infinity;
  while (performance.now() < giveUpAt) {
    let entries: Entry[] = [];
    for (let bytes = 0; bytes < POLICY_BYTES;) {
      const query = { kind: "policy", from: (entries.at(-1)?.seq ?? 0) + 1 } as const;
      const page = await queries.ask(ns, query, access, timeoutMs);
      const [era, head, { size }] = [eraOf(page.head.certificate.statement), page.head.item, page.head.item];
      if (size === 0) return { entries: [], era, size, head };
      entries = entries.concat(policyEntries(page));
      bytes = page.entries.reduce((sum, { write }) => sum + write.length, bytes);
      heard(bytes);
      if (page.more && page.entries.length > 0) continue;
      if (provesPolicy(entries, page.head.item)) return { entries, era, size, head };
      break;
    }
    queries.link.blame("its policy entries do not match the head");
    giveUpAt = Math.min(giveUpAt, performance.now() + timeoutMs);
  }
  throw new ReadError("timeout", ns);
}

export const lineageOf = ({ entries }: Pick<Policy, "entries">): Lineage => lineageAfter(ORIGINAL, entries);

/** A takeover that thaws a namespace counts as a shut `resume`. */
export function resumesOf(policy: Policy): { era: number; open: boolean }[] {
  const firsts = new Set(thawsIn(policy.entries).map(({ seq }) => seq));
  return policy.entries.flatMap((entry) => {
    const { action } = entry.write;
    if (action.kind === "change" && action.change.kind === "resume") return action.change;
    return entry.kind === "recover" && firsts.has(entry.seq) ? { era: resumedEra(entry), open: false } : [];
  });
}

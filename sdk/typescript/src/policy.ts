/** A namespace's policy entries: fetching them all, and what their `resume` entries say. */

import { eraOf } from "./format/decree.js";
import { settingsOf } from "./format/settings.js";
import { arePolicyEntries, type Entry, policyEntries, policyHash, provesPolicy } from "./format/page.js";
import type { Head } from "./format/types.js";
import { type Lineage, lineageAfter, ORIGINAL, resumedEra, thawsIn } from "./lineage.js";
import { ReadError } from "./outcome.js";
import type { Access, Queries } from "./queries.js";

/** The most that is kept before it is proved. */
const POLICY_BYTES = 256 << 20;
/** A brief policy has all of its first so many entries. */
const WHOLE_ENTRIES = 1024;

export interface Policy {
  entries: Entry[];
  /** The era and size of the head that proves them. The size is 0 if the namespace does not exist. */
  era: number;
  size: number;
  head: Head;
}

const changesOf = ({ write: { action } }: Entry) =>
  action.kind === "change" ? [action.change] : action.kind === "create" ? action.policy.changes : [];

function floorOf({ seq, write: { action } }: Entry): number {
  return action.kind === "change" && action.change.kind === "trim" ? Math.min(seq, action.change.floor) : NaN;
}

/**
 * The entries so far. Unless it is to be whole, a long one leaves out each trim that the next entry, a trim too, goes as
 * far as. None is left out after an extension, where it would pass for data.
 */
class Kept {
  readonly entries: Entry[] = [];
  bytes = 0;

  constructor(private isWhole: boolean) {}

  add(entry: Entry, bytes: number): void {
    this.isWhole ||= changesOf(entry).some((change) => settingsOf(change).extendMs !== undefined);
    const mayThin = !this.isWhole && this.entries.length > WHOLE_ENTRIES;
    if (mayThin && floorOf(this.entries.at(-1)!) <= floorOf(entry)) this.entries.pop();
    else this.bytes += bytes;
    this.entries.push(entry);
  }
}

/** Each page has its own time-out. Nodes that keep lying get one in all, from the first lie. */
export const fetchPolicy = (
  queries: Queries,
  ns: string,
  access: Access,
  timeoutMs: number,
  isWhole = false,
): Promise<Policy> =>
  queries.policyTurns.run(timeoutMs, (heard) => fetchPages(queries, ns, access, timeoutMs, isWhole, heard));

async function fetchPages(
  queries: Queries,
  ns: string,
  access: Access,
  timeoutMs: number,
  isWhole: boolean,
  heard: (bytes: number) => void,
): Promise<Policy> {
  let giveUpAt = Infinity;
  while (performance.now() < giveUpAt) {
    const kept = new Kept(isWhole);
    for (let hash = policyHash([]), bytes = 0, { entries } = kept; kept.bytes < POLICY_BYTES;) {
      const query = { kind: "policy", from: (entries.at(-1)?.seq ?? 0) + 1 } as const;
      const page = await queries.ask(ns, query, access, timeoutMs);
      const [era, head, { size }] = [eraOf(page.head.certificate.statement), page.head.item, page.head.item];
      if (size === 0) return { entries: [], era, size, head };
      const more = policyEntries(page);
      heard((bytes = page.entries.reduce((sum, { write }) => sum + write.length, bytes)));
      // Spent trims take no room, so only their numbers keep a liar from sending them for ever.
      if (more.some(({ seq }, at) => seq > size || seq < (at > 0 ? more[at - 1]!.seq + 1 : query.from)))
        break;
      more.forEach((entry, at) => kept.add(entry, page.entries[at]!.write.length));
      if (!page.more || more.length === 0) {
        if (provesPolicy(more, head, hash)) return { entries, era, size, head };
        break;
      }
      if (!arePolicyEntries(more, head)) break;
      hash = policyHash(more, hash);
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

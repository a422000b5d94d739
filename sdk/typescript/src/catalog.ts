/**
 * Reading a catalog. A listing counts if its signer created that namespace under that name, or owned the catalog at
 * the time, so that a mere writer of the catalog cannot bring the app's grants to somebody else's namespace.
 */

import type { Client } from "./client.js";
import type { Entry } from "./format/page.js";
import type { Signer } from "./format/write.js";
import { parseCursor } from "./reader.js";

export interface Catalog {
  ns: string;
  /** Its last entry that has been trimmed, or 0. */
  trimmed: number;
  /** Its era when the read started. */
  era: number;
  listings: AsyncIterable<{ ns: string; seq: number }>;
  close(): void;
}

/** The owners that an entry names, if it does. */
export function ownersIn({ write: { action } }: Entry): string[] | undefined {
  if (action.kind === "create") return action.policy.owners.keys;
  return action.kind === "change" && "owners" in action.change ? action.change.owners.keys : undefined;
}

export async function readCatalog(
  client: Client,
  catalog: string,
  options: { key?: Signer; timeoutMs?: number; follow?: boolean },
): Promise<Catalog> {
  const reader = await client.read(catalog, { ...options, from: "earliest" });
  const { seq: trimmed, era = 0 } = parseCursor(reader.cursor(), "the cursor").get(catalog)!;
  async function* listings(): Catalog["listings"] {
    let owners: string[] = [];
    try {
      for (const entry of trimmed > 0 ? await client.policy(catalog, options) : [])
        if (entry.seq <= trimmed) owners = ownersIn(entry) ?? owners;
      for await (const entry of reader) {
        owners = ownersIn(entry) ?? owners;
        const { ns, name } = listingIn(entry) ?? {};
        if (ns && (owners.includes(entry.signer) || client.namespace(name!, entry.signer) === ns))
          yield { ns, seq: entry.seq };
      }
    } finally {
      reader.close();
    }
  }
  return { ns: catalog, trimmed, era, listings: listings(), close: () => reader.close() };
}

function listingIn(entry: Entry): { ns: string; name: string } | undefined {
  try {
    const { ns, name = "" } = JSON.parse(entry.text) as { ns: unknown; name: unknown };
    const isListing = typeof ns === "string" && /^[0-9a-f]{64}$/i.test(ns) && typeof name === "string";
    return isListing && !/\p{Surrogate}/u.test(name) ? { ns: ns.toLowerCase(), name } : undefined;
  } catch {
    return undefined;
  }
}

/** What a call for a whole app needs in order to go through its namespaces. */

import pLimit from "p-limit";
import { History } from "./app-history.js";
import { CatalogOwners, type Listing } from "./app-listing.js";
import type { Client } from "./client.js";
import type { Signer } from "./format/write.js";
import { ReadError, WriteError, type Written } from "./outcome.js";
import type { Reader } from "./reader.js";

/** One policy may be tens of megabytes. */
const IN_FLIGHT = 64;

export const NOT_ENTITLED = { outcome: "not_yet", reason: "not_entitled" } as const;

/** The last entry that has been trimmed, or 0, for a reader that has just begun at the earliest. */
export const trimmedOf = (reader: Reader): number => parseInt(reader.cursor().split(":")[1]!);

/** As `saved`, with the namespace in the error and its message. */
export function savedIn(ns: string, written: Written): number {
  if (written.outcome === "saved") return written.seq;
  const error = new WriteError(written);
  error.ns = ns;
  error.message += ` (in ${ns})`;
  throw error;
}

/** A namespace that fails holds up no other. The first failure is thrown at the end, unless the namespace is absent. */
export async function inEach(listings: Listing[], work: (listing: Listing) => Promise<void>): Promise<void> {
  const inTurn = pLimit(IN_FLIGHT);
  for (const result of await Promise.allSettled(listings.map((listing) => inTurn(work, listing))))
    if (result.status === "rejected" && (result.reason as ReadError).code !== "no_namespace")
      throw result.reason;
}

/** One key's reads of an app. */
export class Sweeper {
  constructor(
    readonly client: Client,
    readonly catalog: string,
    readonly as: { key: Signer; timeoutMs?: number },
  ) {}

  kept(): Promise<Reader> {
    return this.client.read(this.catalog, { ...this.as, from: "earliest" });
  }

  async history(ns: string): Promise<History> {
    return new History(await this.client.policy(ns, this.as));
  }

  /** It is undefined if this key may not read the namespace. */
  historyIfAny(ns: string): Promise<History | undefined> {
    return this.history(ns).catch((error: ReadError) => {
      if (error.code !== "not_reader") throw error;
      return undefined;
    });
  }

  /** Each namespace's first listing that counts, or else a foreign one, and an error if others may have been trimmed. */
  async listings(): Promise<{ listings: Listing[]; trimmed: ReadError | undefined }> {
    const [reader, entries] = [await this.kept(), new Map<string, Listing>()];
    try {
      const last = trimmedOf(reader);
      const policy = last > 0 ? await this.client.policy(this.catalog, this.as) : [];
      const owners = new CatalogOwners().skipTo(last, policy);
      for await (const entry of reader) {
        const listing = owners.take(entry);
        if (listing && listing.ns !== this.catalog && entries.get(listing.ns)?.isForeign !== false)
          entries.set(listing.ns, listing);
      }
      const isWhole = policy.filter(({ seq, kind }) => seq <= last && kind !== "data").length === last;
      const trimmed = isWhole ? undefined : new ReadError("trimmed", this.catalog, { floor: last + 1 });
      return { listings: [...entries.values()], trimmed };
    } finally {
      reader.close();
    }
  }

  /**
   * Whether no owner of the catalog has listed a namespace, or none has owned it. If its policy cannot be read, an
   * owner takes it for the app's only if its lister created it.
   */
  isForeign(catalog: History, { ns, entry, isForeign }: Listing, lot: History | undefined): boolean {
    if (isForeign || lot)
      return isForeign || ![...lot!.everOwners].some((key) => catalog.everOwners.has(key));
    const { name } = JSON.parse(entry.text) as { name?: unknown };
    const isCreated = typeof name === "string" && ns === this.client.namespace(name, entry.signer);
    return catalog.isOwner(this.as.key.public) && !isCreated;
  }
}

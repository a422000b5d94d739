/** What a call for a whole app needs in order to go through its namespaces. */

import pLimit from "p-limit";
import { History, type Place, RANK } from "./app-history.js";
import { CatalogOwners, type Listing, replacedBy } from "./app-listing.js";
import { Rights } from "./app-rights.js";
import type { Client } from "./client.js";
import { isGrant } from "./format/settings.js";
import type { Change } from "./format/types.js";
import type { Signer } from "./format/write.js";
import { ReadError, WriteError, type Written } from "./outcome.js";
import type { Reader } from "./reader.js";

/** One policy may be tens of megabytes. */
const IN_FLIGHT = 64;

/** How often one namespace is planned again, if other entries keep overtaking the plan. */
export const PLANS = 16;

/** One write of a plan. */
export interface Step {
  change: Change;
  id?: string | undefined;
  expectSeq?: number | undefined;
}

/** Whether an entry that came after its plan can be why a write is not saved. */
export const mayBeOvertaken = (written: Written): boolean =>
  "reason" in written && ["names_revoked_key", "withdrawn", "not_entitled"].includes(written.reason);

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
  private known: { rights: Rights; hash: string } | undefined;
  /** The reading of the catalog that is under way, and the one that waits for it. */
  private reading: Promise<unknown> = Promise.resolve();
  private next: Promise<Rights> | undefined;
  private marking: Promise<Written> | undefined;

  constructor(
    readonly client: Client,
    readonly catalog: string,
    readonly as: { key: Signer; timeoutMs?: number },
  ) {}

  kept(): Promise<Reader> {
    return this.client.read(this.catalog, { ...this.as, from: "earliest" });
  }

  async history(ns: string): Promise<History> {
    return new History((await this.client.wholePolicy(ns, this.as)).entries);
  }

  /** As of now, or later. Calls that run together share a reading, and an unchanged catalog gives the same object. */
  rights(): Promise<Rights> {
    return (this.next ??= this.reading.then(() => {
      const read = this.readRights();
      [this.next, this.reading] = [undefined, read.catch(() => undefined)];
      return read;
    }));
  }

  private async readRights(): Promise<Rights> {
    const { client, catalog, as, known } = this;
    if (known && known.hash === (await client.policyHash(catalog, as))) return known.rights;
    const { entries, head } = await client.wholePolicy(catalog, as);
    this.known = { rights: new Rights(new History(entries)), hash: head.policyHash };
    return this.known.rights;
  }

  /** Has the catalog name itself as its app, unless it is marked or this key is below an admin there. */
  async mark(catalog: History): Promise<void> {
    const takesGuests = catalog.appGiven.size === 0 && catalog.app && catalog.app !== catalog.ns;
    if ((catalog.isCatalog && !takesGuests) || catalog.rank(this.as.key.public) < RANK.admin) return;
    const mark: Change = { kind: "set", settings: [{ kind: "app", value: catalog.ns }] };
    this.marking ??= this.client
      .changeAlone(catalog.ns, mark, this.as)
      .finally(() => (this.marking = undefined));
    savedIn(catalog.ns, await this.marking);
  }

  /**
   * Sends each once the one before is saved, and gives the first that is not, or else the last. All but grants and
   * bans name the reading of `lot`, which they were planned from. One whose name is taken goes without.
   */
  async sendAll(ns: string, steps: Step[], lot: History | undefined): Promise<Written | undefined> {
    let [last, reading]: [Written | undefined, Place | undefined] = [undefined, lot?.place];
    for (const { change, id, expectSeq } of steps) {
      const named = isGrant(change) || change.kind === "revoke" ? undefined : reading;
      const since = isGrant(change) ? lot?.lastWithdrawal : undefined;
      const send = (id?: string) =>
        this.client.copy(ns, change, { ...this.as, id, expectSeq, since, reading: named });
      last = await send(id);
      const isTaken = last.outcome === "saved" ? last.seq <= (named?.seq ?? 0) : last.reason === "conflict";
      if (id && isTaken) last = await send();
      if (last.outcome !== "saved") break;
      if (named) reading = { era: named.era, seq: last.seq };
    }
    return last;
  }

  /** It is undefined if this key may not read the namespace. */
  historyIfAny(ns: string): Promise<History | undefined> {
    return this.history(ns).catch((error: ReadError) => {
      if (error.code !== "not_reader" && error.code !== "frozen") throw error;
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
      const changes = policy.filter(({ kind }) => kind !== "data").map(({ seq }) => seq);
      const known = last > 0 ? [...changes, ...[...entries.values()].flatMap(replacedBy)] : [];
      const isWhole = new Set(known.filter((seq) => seq >= 1 && seq <= last)).size === last;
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
  isForeign(catalog: History, listing: Listing, lot: History | undefined): boolean {
    if (listing.isForeign) return true;
    if (lot) return ![...lot.everOwners].some((key) => catalog.everOwners.has(key));
    return catalog.isOwner(this.as.key.public) && !this.isCreatedByLister(listing);
  }

  isCreatedByLister({ ns, entry }: Listing): boolean {
    const { name } = JSON.parse(entry.text) as { name?: unknown };
    return typeof name === "string" && ns === this.client.namespace(name, entry.signer);
  }
}

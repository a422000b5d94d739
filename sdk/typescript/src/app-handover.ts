/** Giving a whole app to other owners: its catalog, and each namespace that it lists. */

import { type History, RANK } from "./app-history.js";
import type { Listing } from "./app-listing.js";
import { inEach, NOT_ENTITLED, savedIn, type Sweeper } from "./app-sweep.js";
import { same } from "./format/decree.js";
import { Domain, hashing, toHex } from "./format/hash.js";
import { Owners } from "./format/types.js";
import type { Written } from "./outcome.js";

/** A rotation reads the catalog again if that has grown meanwhile, up to this often. */
const ROUNDS = 16;

/**
 * The entry that ends a whole rotation is named by its number, so a repeat finds it only while it is the catalog's last.
 * After that the app may have come back, and got further namespaces.
 */
const endingAt = (seq: number): string => `at-${seq}`;

export class Handover {
  private readonly seen = new Set<string>();
  private foreign: string | undefined;

  constructor(
    private readonly app: Sweeper,
    private readonly change: { kind: "set_owners" | "recover"; owners: Owners },
  ) {}

  /** The catalog goes first, since the keys of the recovery commitment may not read it before. */
  async takeOver(): Promise<void> {
    const { app } = this;
    await this.catalogGoes(await app.historyIfAny(app.catalog));
    this.end(await this.lotsGo(await app.history(app.catalog)));
  }

  /** The catalog goes last, since a former owner may not read it. While a namespace fails, it stays. */
  async rotate(): Promise<void> {
    const { app, change } = this;
    for (let round = 0; round < ROUNDS; round++) {
      const catalog = await app.historyIfAny(app.catalog);
      // This is the repeat of a rotation that has reached its end, or else it is refused.
      if (!catalog) return this.catalogGoes(undefined, endingAt(await app.client.size(app.catalog, app.as)));
      const isDue = !same(catalog.owners, change.owners);
      if (isDue && catalog.rank(app.as.key.public) < RANK.owner) savedIn(app.catalog, NOT_ENTITLED);
      const { lastSeq } = await app.client.head(app.catalog, app.as);
      const trimmed = await this.lotsGo(catalog);
      // A repeat must not take it for a whole rotation, if it is none.
      const occasion = trimmed || this.foreign ? undefined : endingAt(lastSeq + 1);
      // A namespace that is listed meanwhile must not stay behind.
      const written = await this.send(app.catalog, catalog, occasion, lastSeq + 1);
      if (written?.outcome === "refused" && written.reason === "seq_passed") continue;
      if (written) savedIn(app.catalog, written);
      return this.end(trimmed);
    }
    savedIn(app.catalog, { outcome: "unknown", reason: "busy" });
  }

  /** No repeat would cure a foreign namespace or a trimmed listing, so they fail the call only at its end. */
  private end(trimmed: Error | undefined): void {
    if (this.foreign) savedIn(this.foreign, NOT_ENTITLED);
    if (trimmed) throw trimmed;
  }

  private async catalogGoes(catalog: History | undefined, occasion?: string): Promise<void> {
    const written = await this.send(this.app.catalog, catalog, occasion);
    if (written) savedIn(this.app.catalog, written);
  }

  private async lotsGo(catalog: History): Promise<Error | undefined> {
    const { listings, trimmed } = await this.app.listings();
    const unseen = listings.filter(({ ns }) => !this.seen.has(ns));
    for (const { ns } of unseen) this.seen.add(ns);
    await inEach(unseen, (listing) => this.lotGoes(catalog, listing));
    return trimmed;
  }

  /** A former owner must not stay on as an overseer. Only an owner can end that. */
  private async lotGoes(catalog: History, listing: Listing): Promise<void> {
    const [{ app }, { ns }] = [this, listing];
    const lot = await app.historyIfAny(ns);
    if (lot?.isDeleted) return;
    // A key that may not read a namespace may yet take it over, or have rotated it.
    if (lot ? app.isForeign(catalog, listing, lot) : listing.isForeign) return void (this.foreign ??= ns);
    const endOversight = async (now: History | undefined) => {
      for (const end of now?.isOwner(app.as.key.public) ? now.endOfOversight(app.catalog) : [])
        savedIn(ns, await app.client.change(ns, end, app.as));
    };
    if (this.change.kind === "set_owners") await endOversight(lot);
    const written = await this.send(ns, lot, String(catalog.ownedSince));
    if (written && !(written.outcome === "refused" && written.reason === "deleted")) savedIn(ns, written);
    if (this.change.kind === "recover") await endOversight(await app.historyIfAny(ns));
  }

  /**
   * A rotation has a name, so a former owner that may no longer read the namespace still learns that it is saved.
   * `occasion` keeps that name apart from those of the app's earlier rotations. Whoever has taken over may read.
   */
  private async send(
    ns: string,
    lot: History | undefined,
    occasion: string | undefined,
    expectSeq?: number,
  ): Promise<Written | undefined> {
    const [{ client, as }, { change }] = [this.app, this];
    if (lot && same(lot.owners, change.owners)) return undefined;
    const options = expectSeq ? { ...as, expectSeq, era: client.knownEra(ns) } : as;
    if (change.kind === "recover" || occasion === undefined) return client.change(ns, change, options);
    const commitment = toHex(hashing(Domain.Recovery).put(Owners, change.owners).digest());
    const written = await client.change(ns, change, {
      ...options,
      id: `app/owners/${occasion}/${commitment}`,
    });
    // The policy shows that it has come back since, or data has taken the name.
    const isUsedUp =
      written.outcome === "saved"
        ? lot !== undefined && written.seq <= lot.ownedSince
        : written.outcome === "refused" && written.reason === "conflict";
    return isUsedUp ? client.change(ns, change, options) : written;
  }
}

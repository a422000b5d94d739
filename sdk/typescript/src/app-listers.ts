/**
 * Which of a consumer's namespaces an owner of the catalog has listed.
 *
 * Any writer of a catalog can list any ID, and a reader reads with its own key, so no other listing lets it in. A
 * listing may be trimmed, so a consumer keeps a note of it from the moment that it has a place there.
 */

import { CatalogOwners, type Listing } from "./app-listing.js";
import { listerStem } from "./app-notes.js";
import { bare, type Looks, markAt } from "./app-starts.js";
import type { Place } from "./feed.js";
import { ReadError } from "./outcome.js";

/** A note's ID is a stem, and then the second half of the lister's key. */
const HALF = 32;

export class Listers {
  readonly owners = new CatalogOwners();
  /** The second halves of the notes' IDs, by their stems. */
  private readonly notes = new Map<string, Set<string>>();

  constructor(private readonly catalog: string) {}

  /** Returns the listing's note, if that is new. A foreign one names no key. */
  add({ ns, entry, isForeign }: Listing): [string, Place] | undefined {
    const id = listerStem(this.catalog, ns) + (isForeign ? "0".repeat(HALF) : entry.signer.slice(HALF));
    return this.keep(id) ? [id, markAt(entry.time)] : undefined;
  }

  /** Takes up the notes among a consumer's cursors. */
  recall(places: Map<string, Place>): void {
    for (const [id, { isMark }] of places) if (isMark) this.keep(id);
  }

  has(ns: string): boolean {
    return this.notes.has(listerStem(this.catalog, ns));
  }

  /**
   * Throws for a foreign namespace, as a read would if it is deleted or absent. A place from before there were notes
   * has none left to judge. One that is no longer listed, and of which nothing was read, fails as a private one does.
   */
  async admit(looks: Looks, ns: string, place: Place, isListed: boolean): Promise<void> {
    const keys = this.notes.get(listerStem(this.catalog, ns));
    if (!keys || [...this.owners.ever].some((key) => keys.has(key.slice(HALF)))) return;
    await looks.check(ns, bare(0)).catch((error: unknown) => {
      if (!(error instanceof ReadError) || ["no_namespace", "deleted", "stopped"].includes(error.code))
        throw error;
    });
    throw new ReadError(isListed || place.root ? "foreign" : "not_reader", ns);
  }

  private keep(id: string): boolean {
    const [stem, key] = [id.slice(0, HALF), id.slice(HALF)];
    const keys = this.notes.get(stem) ?? new Set<string>();
    const isNew = !keys.has(key);
    this.notes.set(stem, keys.add(key));
    return isNew;
  }
}

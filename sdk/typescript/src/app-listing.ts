/** The entries of a catalog. Only its owners' listings put a namespace into the app. */

import { listedBy } from "./app-reader.js";
import type { Entry } from "./format/page.js";
import { ownersIn } from "./lost.js";

export interface Listing {
  ns: string;
  entry: Entry;
  /** No owner of the catalog signed it. */
  isForeign: boolean;
}

/** The earlier entries that listed the same namespace. Only an owner's word on that counts. */
export function replacedBy({ entry, isForeign }: Listing): number[] {
  const { replaces } = JSON.parse(entry.text) as { replaces?: unknown };
  return !isForeign && Array.isArray(replaces) && replaces.every(Number.isInteger)
    ? (replaces as number[])
    : [];
}

/** A catalog's owners as of the last entry that was taken. */
export class CatalogOwners {
  private now: string[] = [];
  readonly ever = new Set<string>();

  /** Takes the policy entries up to `seq`. */
  skipTo(seq: number, policy: Entry[]): this {
    for (const entry of policy) if (entry.seq <= seq) this.follow(entry);
    return this;
  }

  /** Takes the catalog's next entry. */
  take(entry: Entry): Listing | undefined {
    this.follow(entry);
    const ns = listedBy(entry);
    return ns === undefined ? undefined : { ns, entry, isForeign: !this.now.includes(entry.signer) };
  }

  private follow(entry: Entry): void {
    for (const { keys } of entry.kind === "data" ? [] : ownersIn(entry)) {
      this.now = keys;
      for (const key of keys) this.ever.add(key);
    }
  }
}

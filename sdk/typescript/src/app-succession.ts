/** Handing an app to new owners. No node reads a catalog, so the outgoing key tells each namespace that it oversees. */

import pLimit from "p-limit";
import { History, RANK } from "./app-history.js";
import { listedBy } from "./app-reader.js";
import { isError } from "./app-starts.js";
import type { Client } from "./client.js";
import type { Signer } from "./format/write.js";
import { ReadError, saved } from "./outcome.js";
import type { Reader } from "./reader.js";

/** One policy may be tens of megabytes. */
export const IN_FLIGHT = 64;

/** The last entry that has been trimmed, or 0, for a reader that has just begun at the earliest. */
export const trimmedOf = (reader: Reader): number => parseInt(reader.cursor().split(":")[1]!);

/** One rotation of a catalog. */
export class Succession {
  private readonly lots = new Set<string>();
  private overseers: string[] = [];
  /** The other keys that may have been overseers. */
  private former: string[] = [];
  /** The last trimmed entry, if other keys' listings may be among those. */
  private trimmed = 0;
  private readTo = 0;

  constructor(
    private readonly client: Client,
    private readonly catalog: string,
    private readonly as: { key: Signer; timeoutMs?: number },
    private readonly owners: History["owners"],
  ) {}

  async run(): Promise<void> {
    const { client, catalog, as, owners } = this;
    // A former owner may not read the catalog.
    const [before, failures] = [await this.read(), [] as unknown[]];
    const keep = (error: unknown) => failures.push(error);
    if (owners.threshold !== before.threshold || String(owners.keys) !== String(before.keys)) {
      const at = saved(await client.change(catalog, { kind: "set_owners", owners }, as));
      if (this.readTo + 1 < at) await this.read().catch(keep);
    }
    const inTurn = pLimit(IN_FLIGHT);
    await Promise.all([...this.lots].map((ns) => inTurn(() => this.handOn(ns)).catch(keep)));
    if (failures.length > 0) throw failures[0];
    if (this.trimmed > 0) throw new ReadError("trimmed", catalog, { floor: this.trimmed + 1 });
  }

  /** Returns the catalog's present owners. */
  private async read(): Promise<History["owners"]> {
    const catalog = new History(await this.client.policy(this.catalog, this.as));
    const reader = await this.client.read(this.catalog, { ...this.as, from: "earliest" });
    const trimmed = (this.readTo = trimmedOf(reader));
    for await (const entry of reader) {
      const ns = listedBy(entry);
      if (ns) this.lots.add(ns);
      this.readTo = entry.seq;
    }
    const isWhole =
      catalog.entries.filter(({ seq, kind }) => seq <= trimmed && kind !== "data").length === trimmed;
    this.trimmed = isWhole || catalog.hasHadOneKey() ? 0 : trimmed;
    this.overseers = catalog.overseersUnder(this.owners);
    const ever = catalog.wasJoint ? catalog.governors : catalog.everOwners;
    this.former = [...ever].filter((key) => !this.overseers.includes(key));
    return catalog.owners;
  }

  private async handOn(ns: string): Promise<void> {
    const [{ client, catalog, as, former }, me] = [this, this.as.key.public];
    const entries = await client.policy(ns, as).catch((error: unknown) => {
      // An overseer may read, so that clears this key, but no other.
      const isClear = isError(error, "not_reader") && former.every((key) => key === me);
      if (isClear || isError(error, "no_namespace", "deleted")) return [];
      throw error;
    });
    const lot = new History(entries);
    if (lot.isDeleted) return;
    const held = lot.overseers(catalog);
    const may = lot.rank(me) >= RANK.overseer && held.some((key) => key === me || lot.isOwner(me));
    const [change] = lot.lacksOverseers(catalog, this.overseers);
    if (change && may) saved(await client.change(ns, change, as));
    else if (held.some((key) => former.includes(key) && lot.rank(key) === RANK.overseer))
      saved({ outcome: "not_yet", reason: "not_entitled" });
  }
}

/**
 * Brings a plain ban, withdrawal or change of recovery keys in a catalog to all that it lists.
 *
 * A catalog names itself as its app. A listing is followed by that mark and then by a reading of the rights, and a
 * change by a look for the mark. So one of the two sees the other.
 * An owner that cannot sign alone cannot set the mark, so there the listing itself is looked for.
 */

import { bytesToHex } from "@noble/hashes/utils.js";
import { History, RANK } from "./app-history.js";
import { CatalogOwners } from "./app-listing.js";
import { Rights } from "./app-rights.js";
import { NOT_ENTITLED, Sweeper } from "./app-sweep.js";
import type { Client } from "./client.js";
import { decode } from "./format/codec.js";
import { settingsOf } from "./format/settings.js";
import { type Change, Write } from "./format/types.js";
import { type Signer, split } from "./format/write.js";
import { type Outcome, ReadError, WriteError, type Written } from "./outcome.js";

/** A write that expects this number is told that it is the last if its namespace is no catalog. */
const ASKS_FOR_CATALOG = 2 ** 54;

/** How many data entries are searched for a listing, so that a ban does not read the whole of a long log. */
const SEARCHED_FOR_A_LISTING = 1000;

/** How many calls that had no final outcome a client can still sweep for. */
const OWED_SWEEPS = 1024;

/** Whether a change would need a sweep if its namespace were a catalog. A key that leaves needs none. */
export function mayNeedSweep(change: Change, me: string): boolean {
  if (change.kind === "withdraw") return change.keys.some((key) => key !== me);
  return change.kind === "revoke" || settingsOf(change).recovery !== undefined;
}

/** The keys of the calls that had no final outcome, so that a `submit` of their bytes can still sweep. */
export class OwedSweeps {
  private readonly keys = new Map<string, Signer>();

  note(written: Written, key: Signer): Written {
    const name = written.write && bytesToHex(written.write);
    if (name) this.keys.delete(name);
    if (name && ["unknown", "not_yet"].includes(written.outcome)) this.keys.set(name, key);
    if (this.keys.size > OWED_SWEEPS) this.keys.delete(this.keys.keys().next().value!);
    return written;
  }

  /** The change in these bytes, if it may need a sweep and there is a key for that. */
  of(bytes: Uint8Array, own: Signer | undefined): { ns: string; change: Change; key: Signer } | undefined {
    const { ns, action, signers } = decode(Write, split(bytes).at(-1)!);
    if (action.kind !== "change") return undefined;
    const isOwn =
      signers.kind === "key"
        ? signers.key === own?.public
        : signers.shares.some(({ key }) => key === own?.public);
    const key = this.keys.get(bytesToHex(bytes)) ?? (isOwn ? own : undefined);
    return key && mayNeedSweep(action.change, key.public) ? { ns, change: action.change, key } : undefined;
  }
}

/** Whether a change that has just been saved in the catalog is one that its namespaces copy. */
function isForTheApp(catalog: History, change: Change): boolean {
  const rights = new Rights(catalog);
  if (change.kind === "revoke") return change.keys.some((key) => rights.isBanned(key));
  if (change.kind !== "withdraw") return true;
  return catalog.withdrawals(change.keys[0], change.roles[0]!).at(-1)?.rank === RANK.owner;
}

/** Whether it is marked, or its owners sign together and one of them has listed a namespace that it created. */
async function isCatalog(sweeper: Sweeper, catalog: History): Promise<boolean> {
  if (catalog.isCatalog || catalog.owners.threshold === 1) return catalog.isCatalog;
  const reader = await sweeper.kept();
  try {
    let searched = 0;
    let owners: CatalogOwners | undefined;
    for await (const entry of reader) {
      owners ??= new CatalogOwners().skipTo(entry.seq, catalog.entries);
      const listing = owners.take(entry);
      if (listing && !listing.isForeign && sweeper.isCreatedByLister(listing)) return true;
      if (entry.kind === "data" && ++searched === SEARCHED_FOR_A_LISTING) break;
    }
    return false;
  } finally {
    reader.close();
  }
}

/** A refusal would say that the change itself is not in the log, so none is passed on. */
export function outcomeOf(error: unknown): Outcome {
  if (error instanceof WriteError) return error.written.outcome === "refused" ? NOT_ENTITLED : error.written;
  const code = error instanceof ReadError ? error.code : "stopped";
  if (code === "timeout" || code === "busy" || code === "unavailable")
    return { outcome: "unknown", reason: code };
  return code === "stopped" ? { outcome: "unknown", reason: "timeout" } : NOT_ENTITLED;
}

/** The outcome of a change, once it has also reached the namespaces that `ns` lists, if any. */
export async function sweepAfter(
  client: Client,
  ns: string,
  change: Change,
  as: { key: Signer; timeoutMs?: number | undefined },
  written: Written,
): Promise<Written> {
  if (written.outcome !== "saved") return written;
  try {
    // The leader's word spares a read of the whole policy.
    const answer = await client.question(
      ns,
      { kind: "change", change: { kind: "trim", floor: 0 } },
      as,
      ASKS_FOR_CATALOG,
    );
    if (answer.outcome === "not_yet" && "lastSeq" in answer && answer.lastSeq === ASKS_FOR_CATALOG)
      return written;
    if (answer.outcome === "unknown") throw new WriteError(answer);
    const entries = await client.policy(ns, as).catch((error: ReadError) => {
      // This is the repeat of a change by a key that has lost its rank since.
      if (!["not_reader", "frozen", "deleted"].includes(error.code)) throw error;
      return [];
    });
    const catalog = new History(entries);
    const isDue = entries.length > 0 && isForTheApp(catalog, change);
    if (isDue && (await isCatalog(new Sweeper(client, ns, as), catalog))) await client.app(ns, as).sync();
    return written;
  } catch (error) {
    console.warn(`a change is saved in ${ns}, but may not have reached all of its app: ${String(error)}`);
    return { ...outcomeOf(error), id: written.id, write: written.write, receipt: undefined };
  }
}

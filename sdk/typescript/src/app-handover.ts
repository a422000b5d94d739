/** Giving a whole app to other owners: its catalog, and each namespace that it lists. */

import { type History, RANK } from "./app-history.js";
import type { Listing } from "./app-listing.js";
import { Rights } from "./app-rights.js";
import {
  inEach,
  mayBeOvertaken,
  NOT_ENTITLED,
  PLANS,
  savedIn,
  type Step,
  type Sweeper,
} from "./app-sweep.js";
import { withdrawals } from "./app-withdrawals.js";
import { same } from "./format/decree.js";
import { Domain, hashing, toHex } from "./format/hash.js";
import { grantOf, withdrawalOf } from "./format/settings.js";
import { type Change, Owners } from "./format/types.js";
import { ownersFit } from "./format/write.js";

/** A rotation reads the catalog again if that has grown meanwhile, up to this often. */
const ROUNDS = 16;
const NO_RECOVERY: Change = { kind: "set_recovery", commitment: null };

/**
 * A whole rotation is named by the number of its last entry, so a repeat finds it only while that is the catalog's last.
 * After that the app may have come back, and got further namespaces.
 */
const endingAt = (seq: number): string => `at-${seq}`;

/**
 * The changes by which `me` gives the catalog or a listed namespace to the new `owners`, and leaves the former ones
 * nothing there. They are none once that is done. `vectors/apps.json` holds it to the Rust client's answers.
 */
export function handingOver(
  rights: Rights,
  lot: History,
  me: string,
  owners: Owners,
  keepsRecovery: boolean,
): Change[] {
  const [{ catalog }, rank, changes] = [rights, lot.rank(me), [] as Change[]];
  const leaves = (key: string) => !owners.keys.includes(key);
  const leavers = [...lot.owners.keys, ...catalog.owners.keys].filter(leaves);
  const ended = lot.rolesOf(leavers, (key, role) => catalog.isOwner(key) || !rights.hasRole(key, role));
  const roles = new Map([...rights.leftovers(lot), ...ended].filter(([key]) => leaves(key)));
  // A shut namespace takes nothing from a former owner. The sweep that opens it withdraws these.
  const own = rank >= RANK.admin && !lot.isShut ? roles.get(me) : undefined;
  roles.delete(me);
  if (rank === RANK.owner) {
    changes.push(...lot.endOfOversight(catalog.ns));
    const staysInApp =
      catalog.isOwner(me) && !catalog.owners.keys.some(leaves) && lot.recovery === catalog.recovery;
    if (!keepsRecovery && leavers.length > 0 && lot.recovery && !staysInApp) changes.push(NO_RECOVERY);
    // No role can be withdrawn from an owner.
    const keys = lot.owners.keys.filter((key) => !roles.has(key));
    if (keys.length < lot.owners.keys.length)
      changes.push({ kind: "set_owners", owners: { threshold: 1, keys } });
    changes.push(...withdrawals([...roles]));
    // Only an admin can give up its roles wherever it is.
    if (own && !own.includes("admin") && own.push("admin")) changes.push(grantOf(["admin"], [me]));
  }
  // A sweep may be about to add the catalog's other owners to a namespace that has only had its creator.
  const mayGetOthers =
    lot.ownedSince === 1 &&
    catalog.everOwners.size > 1 &&
    (rank === RANK.owner || !same(catalog.owners, owners));
  const isHanded = changes.some((one) => one.kind === "set_owners" && same(one.owners, owners));
  if ((!same(lot.owners, owners) || mayGetOthers) && !isHanded) changes.push({ kind: "set_owners", owners });
  return own ? [...changes, withdrawalOf(own, [me])] : changes;
}

export class Handover {
  private readonly seen = new Set<string>();
  private foreign: string | undefined;
  private hasWritten = false;
  private readonly isTakeover: boolean;

  constructor(
    private readonly app: Sweeper,
    private readonly change: { kind: "set_owners" | "recover"; owners: Owners },
    private readonly keepsRecovery: boolean,
  ) {
    this.isTakeover = change.kind === "recover";
  }

  /**
   * A takeover goes to the catalog first, since its keys may not read it before. A rotation goes there last, since a
   * former owner may not read it, and not while a namespace fails.
   */
  async run(): Promise<void> {
    const [{ app, change, isTakeover }, { client, catalog: ns, as }] = [this, this.app];
    if (isTakeover) await this.hand(ns, await app.historyIfAny(ns));
    for (let round = 0, seenAt = 0; round < ROUNDS; round++) {
      // The size is read first, so that the policy and the listings are no older.
      const size = await client.head(ns, as).then(
        ({ lastSeq }) => lastSeq,
        (error: { code?: string }) =>
          error.code === "not_reader" && !isTakeover ? undefined : Promise.reject(error as Error),
      );
      // This is the repeat of a rotation that has reached its end, or else it is refused.
      if (size === undefined) return this.hand(ns, undefined, this.name(endingAt(await client.size(ns, as))));
      const catalog = await app.history(ns);
      const [rights, isOwner] = [new Rights(catalog), catalog.rank(as.key.public) === RANK.owner];
      if (!isOwner && !same(catalog.owners, change.owners)) savedIn(ns, NOT_ENTITLED);
      if (isOwner) this.checkOwners(catalog);
      const changes = this.changes(rights, catalog);
      // This comes first, or another sweep would give the namespaces the commitment again.
      if (changes.includes(NO_RECOVERY)) {
        await inEach((await app.listings()).listings, (listing) => this.foresee(rights, listing));
        savedIn(ns, await client.changeAlone(ns, NO_RECOVERY, as));
        continue;
      }
      // Another handover or a sweep may have been through those that this one has seen.
      if (seenAt !== catalog.lastByOwners) this.seen.clear();
      seenAt = catalog.lastByOwners;
      const trimmed = await this.lotsGo(rights);
      // An entry in the catalog is what sends a rotation that overlaps this one through the namespaces again.
      if (changes.length === 0 && this.hasWritten && isOwner && !isTakeover) changes.push(change);
      // A repeat must not take it for a whole rotation, if it is none. A key that stays can read what is done,
      // and must not take another rotation's entry for its own.
      const name =
        trimmed || this.foreign || change.owners.keys.includes(as.key.public)
          ? undefined
          : this.name(endingAt(size + changes.length));
      // A namespace that is listed meanwhile must not stay behind, so all up to the new owners expect a number.
      const handing = this.handingIn(changes);
      const steps = this.steps(changes, name).map((step, at) =>
        at > handing ? step : { ...step, expectSeq: size + 1 + at },
      );
      const written = await app.sendAll(ns, steps, catalog);
      if (written?.outcome === "refused" && written.reason === "seq_passed") continue;
      if (written) savedIn(ns, written);
      // No repeat would cure a foreign namespace or a trimmed listing, so they fail the call only at its end.
      if (this.foreign) savedIn(this.foreign, NOT_ENTITLED);
      if (trimmed) throw trimmed;
      return;
    }
    savedIn(ns, { outcome: "unknown", reason: "busy" });
  }

  /** Throws if a namespace will refuse the new owners. By its turn, the recovery keys are gone. */
  private checkOwners({ ns, revoked }: History): void {
    const { owners } = this.change;
    if (!ownersFit(owners)) savedIn(ns, { outcome: "refused", reason: "malformed" });
    const [ban] = owners.keys.flatMap((key) => revoked.of(key));
    if (ban) savedIn(ns, { outcome: "refused", reason: "names_revoked_key", at: ban.seq });
  }

  /** Throws if a namespace is sure to fail a rotation. Where this key can give nothing away, it may as well try. */
  private async foresee(rights: Rights, listing: Listing): Promise<void> {
    const lot = await this.app.historyIfAny(listing.ns);
    if (lot?.rank(this.app.as.key.public) !== RANK.owner) return this.lotGoes(rights, listing);
    if (!lot.isDeleted && !this.app.isForeign(rights.catalog, listing, lot)) this.checkOwners(lot);
  }

  private async lotsGo(rights: Rights): Promise<Error | undefined> {
    const { listings, trimmed } = await this.app.listings();
    const unseen = listings.filter(({ ns }) => !this.seen.has(ns));
    for (const { ns } of unseen) this.seen.add(ns);
    await inEach(unseen, (listing) => this.lotGoes(rights, listing));
    return trimmed;
  }

  private async lotGoes(rights: Rights, listing: Listing): Promise<void> {
    const [{ app }, { ns }] = [this, listing];
    const lot = await app.historyIfAny(ns);
    if (lot?.isDeleted) return;
    // A key that may not read a namespace may yet take it over, or have rotated it.
    if (lot ? app.isForeign(rights.catalog, listing, lot) : listing.isForeign)
      return void (this.foreign ??= ns);
    await this.hand(ns, lot, this.name(String(rights.catalog.lastJoining(app.as.key.public))));
  }

  /** In the catalog, it changes only the owners. */
  private async hand(ns: string, lot: History | undefined, name?: string): Promise<void> {
    const [{ app, change, isTakeover }, isListed] = [this, ns !== this.app.catalog];
    for (let plansLeft = PLANS; ; plansLeft--) {
      const isTaken = lot !== undefined && same(lot.owners, change.owners);
      const changes =
        lot && isListed && (isTaken || !isTakeover)
          ? this.changes(await app.rights(), lot)
          : isTaken
            ? []
            : [change];
      const written = await app.sendAll(ns, this.steps(changes, name), lot);
      if (!written || (isListed && written.outcome === "refused" && written.reason === "deleted")) return;
      this.hasWritten = true;
      if (!mayBeOvertaken(written) || plansLeft <= 0) savedIn(ns, written);
      // Only once it has taken over can a key see what the former owners hold, and take that.
      if (written.outcome === "saved" && !(isTakeover && !isTaken && isListed)) return;
      const before = lot?.place.seq;
      lot = await app.historyIfAny(ns);
      if (lot?.place.seq === before) return void savedIn(ns, written);
    }
  }

  private changes(rights: Rights, lot: History): Change[] {
    return handingOver(rights, lot, this.app.as.key.public, this.change.owners, this.keepsRecovery);
  }

  /** Which of the changes gives the namespace to its new owners, or -1. */
  private handingIn(changes: Change[]): number {
    return changes.findLastIndex(
      (one) => one.kind === this.change.kind && same(one.owners, this.change.owners),
    );
  }

  private steps(changes: Change[], name: string | undefined): Step[] {
    const handing = this.handingIn(changes);
    return changes.map((change, at) => ({ change, id: at === handing ? name : undefined }));
  }

  /**
   * A rotation has a name, so a former owner that may no longer read a namespace still learns that it is saved.
   * `occasion` keeps that name apart from those of the app's earlier rotations. Whoever has taken over may read.
   */
  private name(occasion: string): string | undefined {
    const commitment = toHex(hashing(Domain.Recovery).put(Owners, this.change.owners).digest());
    return this.isTakeover ? undefined : `app/owners/${occasion}/${commitment}`;
  }
}

/**
 * An app's roles and bans, and the changes that one of its namespaces lacks.
 * `vectors/apps.json` holds it to the Rust client's answers.
 */

import { type Given, type History, least, type Place, RANK, type Revoked } from "./app-history.js";
import { copiesIn, inLists, isLater, withdrawalIn, withdrawals } from "./app-withdrawals.js";
import { grantOf, inOrder, withdrawalOf } from "./format/settings.js";
import { type Change, type Grants, type Role, ROLES } from "./format/types.js";

/** One grant, withdrawal or ban, as a caller asks for it. A ban has no roles. */
export interface Asked {
  keys: Set<string>;
  roles?: Role[];
  grantsFall?: boolean;
  /** Whether it asks for all that the catalog has taken away: its bans and withdrawals, and the end of its former recovery commitments. */
  isSync?: boolean;
  /** A withdrawal has only this. */
  withdrawn?: { keys: Set<string>; roles: Role[] };
  /** How far the catalog had come when its sweep began. A grant gives nothing that a later entry has withdrawn. */
  began?: Place;
}

export const NOTHING_NEW: Asked = { keys: new Set() };

/** A key, with the last entry whose grants by it may stand. */
type Ban = [key: string, trusted: number];

/** The keys that lose something go first and apart, since no quota or block stops such a list. */
function revocations(lot: History, bans: Ban[]): Change[] {
  const grantsOf = (seq: number): Grants =>
    seq === 0 ? { kind: "fall" } : seq === Infinity ? { kind: "stand" } : { kind: "fall_after", seq };
  const lists = (loses: boolean) =>
    inLists(bans.filter(([key, seq]) => lot.canLose(key, seq === 0) === loses));
  return [true, false]
    .flatMap((loses) => [...lists(loses)].sort(([a], [b]) => a - b || 0))
    .map(([trusted, keys]) => ({ kind: "revoke", keys, grants: grantsOf(trusted) }));
}

export const makesGrantsFall = (change: Change): boolean =>
  change.kind === "revoke" && change.grants.kind !== "stand";

/** Whether a namespace can come to lack something by this change. */
export const needsNewPlan = (change: Change): boolean =>
  makesGrantsFall(change) || change.kind === "withdraw";

const tighten = (bans: Map<string, number>, [key, trusted]: Ban) =>
  bans.set(key, Math.min(trusted, bans.get(key) ?? Infinity));

export class Rights {
  constructor(readonly catalog: History) {}

  /** The ban of the first key that a grant names in vain. */
  bars({ keys, roles }: Asked): number | undefined {
    return roles && [...keys].sort().flatMap((key) => this.bans(key))[0]?.seq;
  }

  /** Whether the catalog might take this change from `me`, though it would not count for the app. */
  isBeyond(me: string, asked: Asked): boolean {
    if (asked.withdrawn) return this.catalog.rank(me) < RANK.owner;
    const ban = { seq: Infinity, trusted: 0, issuer: me, rank: this.catalog.rank(me) };
    return ban.rank > 0 && !asked.roles && this.unbanned(me, asked).some(([key]) => !this.counts(key, ban));
  }

  /** What `me` must add to the catalog. After a change that `makesGrantsFall`, more may be missing. */
  unrecorded(me: string, asked: Asked): Change[] {
    const { keys, roles, withdrawn } = asked;
    // A withdrawal is always new, since a namespace may have granted the key after the last.
    if (withdrawn) {
      const lists = inLists([...withdrawn.keys].map((key) => [key, withdrawn.roles]));
      return [...lists].map(([roles, keys]) => withdrawalOf(roles, keys));
    }
    if (!roles)
      return [...revocations(this.catalog, this.unbanned(me, asked)), ...this.sparedRoles(me, asked)];
    const lacks = (key: string) =>
      roles.some((role) => !this.standing(key).some((given) => given.role === role && given.issuer === me));
    const lists = inLists([...keys].filter(lacks).map((key) => [key, roles]));
    return [...lists].map(([roles, keys]) => ({ kind: "app_grant", roles, keys }));
  }

  /**
   * The changes that a namespace lacks, in the order in which they must land: the bans, the withdrawals, the roles,
   * the setting that lets guests in, and what only its owner can give. Of those that `me` may not make, it gives only what is `asked`,
   * and gives that last. After a change that `needsNewPlan`, other things may be missing.
   */
  missing(lot: History, me: string, asked: Asked): Change[] {
    const [{ catalog }, rank, banned] = [this, lot.rank(me), this.banned(asked)];
    const mayBan = ([key, trusted]: Ban) =>
      rank === RANK.owner
        ? !lot.isOwner(key)
        : rank === RANK.admin && !lot.governors.has(key) && (trusted === Infinity || !lot.demoted.has(key));
    const bans = this.missingBans(lot, banned).filter(
      (ban) => mayBan(ban) || asked.isSync || banned.has(ban[0]),
    );
    const allowed = new Map(bans.filter(mayBan));

    const copies = rank === RANK.owner || (rank >= RANK.admin && catalog.isOwner(me));
    const roles = new Map<string, Role[]>();
    const give = (key: string, role: Role) => {
      const lasts = ({ issuer }: Given) => issuer === undefined || issuer === me || lot.isOwner(issuer);
      const isBarred = allowed.has(key) || lot.revoked.has(key) || this.isBanned(key);
      if (!isBarred && !lot.given(key, role).some((given) => lasts(given) && lot.stands(key, given)))
        roles.set(key, inOrder([...(roles.get(key) ?? []), role]));
    };
    const isTrusted = ({ issuer }: Given) =>
      lot.felledAt(issuer) === Infinity || catalog.felledAt(issuer) < Infinity;
    for (const key of copies ? catalog.appGiven.keys() : [])
      for (const { role } of this.standing(key).filter(isTrusted))
        if (rank > RANK[role] && !this.hasHad(lot, me, key, role)) give(key, role);
    // An owner's grant is in the catalog, where a withdrawal may have followed it.
    const isRecorded = catalog.rank(me) === RANK.owner;
    const isOvertaken = (key: string, role: Role) => {
      const last = withdrawalIn(catalog, key, role);
      return (
        (isRecorded || (last && asked.began && isLater(last, asked.began))) && this.hasWithdrawn(key, role)
      );
    };
    for (const key of asked.keys)
      for (const role of asked.roles ?? []) if (!isOvertaken(key, role)) give(key, role);

    const invites = () => [...catalog.appGiven.values()].flat().some(({ role }) => RANK[role] > 0);
    const takesGuests = copies && lot.app === undefined && lot.appGiven.size === 0 && invites();
    const app = catalog.entries[0]!.ns;
    const setting: Change = { kind: "set", settings: [{ kind: "app", value: app }] };
    const isStale =
      lot.recovery && lot.recovery !== catalog.recovery && catalog.commitments.has(lot.recovery);
    const recovery: Change = { kind: "set_recovery", commitment: catalog.recovery };
    const grants = inLists([...roles].map(([key, lacked]) => [key, lacked.join()]));
    const [withdrawn, beyond] = this.missingWithdrawals(lot, me, asked, (key) => mayBan([key, Infinity]));
    return [
      ...revocations(lot, [...allowed]),
      ...withdrawn,
      ...[...grants].map(([names, keys]) => grantOf(names.split(",") as Role[], keys)),
      ...(takesGuests ? [setting] : []),
      ...(rank === RANK.owner ? this.missingOwnership(lot, me) : []),
      ...revocations(
        lot,
        bans.filter((ban) => !mayBan(ban)),
      ),
      ...beyond,
      ...(asked.isSync && rank < RANK.owner && isStale ? [recovery] : []),
    ];
  }

  /** The withdrawals that a namespace lacks: first those that `me` may make, and then those of the others that are asked for. */
  private missingWithdrawals(
    lot: History,
    me: string,
    asked: Asked,
    mayWithdraw: (key: string) => boolean,
  ): [Change[], Change[]] {
    const [{ catalog }, { withdrawn, isSync }] = [this, asked];
    const lacks = (key: string, role: Role) => {
      const last = withdrawalIn(catalog, key, role);
      const isAsked = (isSync || withdrawn?.keys.has(key)) && this.hasWithdrawn(key, role);
      if (!last || !(mayWithdraw(key) || isAsked)) return false;
      return copiesIn(lot, catalog, me, key, role).every(({ upTo }) => isLater(last, upTo));
    };
    const isLeft = (key: string) => !lot.revoked.has(key) && !catalog.isOwner(key);
    const leftovers = this.leftovers(lot);
    for (const [key, roles] of this.sparedIn(lot, asked))
      leftovers.set(key, [...(leftovers.get(key) ?? []), ...roles]);
    const isLeftOver = (key: string, role: Role) =>
      leftovers.get(key)?.includes(role) && (mayWithdraw(key) || isSync);
    const all = [...new Set([...catalog.withdrawn.keys(), ...leftovers.keys()])]
      .filter(isLeft)
      .map((key): [string, Role[]] => [
        key,
        ROLES.filter((role) => lacks(key, role) || isLeftOver(key, role)),
      ])
      .filter(([, roles]) => roles.length > 0);
    const copyOf = { kind: "app", app: catalog.ns, ...catalog.place } as const;
    // The keys that lose something go first and apart, since no quota or block stops such a list.
    const changes = (may: boolean) =>
      [true, false].flatMap((loses) => {
        const some = all.filter(
          ([key, roles]) =>
            mayWithdraw(key) === may && roles.some((role) => lot.hasRole(key, role)) === loses,
        );
        return withdrawals(some, copyOf);
      });
    return [changes(true), changes(false)];
  }

  /** The roles that the catalog's owners, past or present, have kept in a namespace from their time as owners. A role that was given afterwards stays. */
  leftovers(lot: History): Map<string, Role[]> {
    const { catalog } = this;
    const former = [...catalog.everOwners].filter((key) => !lot.isOwner(key));
    return lot.rolesOf(former, (key, role) => {
      const left =
        catalog.leftAt.has(key) && catalog.entries.find(({ seq }) => seq === catalog.leftAt.get(key));
      if (left && this.hasRole(key, role)) return false;
      const isCopy =
        left &&
        lot.entries[0]!.time <= left.time &&
        this.hasLapsed(key, role) &&
        lot.withdrawals(key, role).length === 0;
      return (
        isCopy || lot.rights(key).every((right) => right.role !== role || lot.hasLeftSince(key, right.seq))
      );
    });
  }

  /**
   * The name for a namespace's copy of the catalog's last change of recovery keys, if it lacks that copy.
   * A paused sweep may still be about to write an earlier commitment. So once there has been one, a namespace
   * gets the copy even if its commitment is right, which holds back that write.
   */
  missingRecoveryCopy(lot: History): string | undefined {
    const last = this.catalog.recoveryChanges.slice(1).at(-1);
    const name = last && `app/recovery/${this.catalog.ns}/${last.era}/${last.seq}`;
    return name && !lot.hasNamed(name) ? name : undefined;
  }

  hasRole(key: string, role: Role): boolean {
    return this.standing(key).some((given) => given.role === role);
  }

  isBanned(key: string): boolean {
    return this.bans(key).length > 0;
  }

  /** Whether the app gave a key this role before the key gave up the catalog, which ended it. */
  private hasLapsed(key: string, role: Role): boolean {
    const { catalog } = this;
    return catalog.appGiven
      .of(key)
      .some((given) => given.role === role && catalog.hasLeftSince(key, given.seq));
  }

  /** Whether the app's last word on a role is a withdrawal, or its holder's end as an owner. */
  private hasWithdrawn(key: string, role: Role): boolean {
    const hasEnded = !!withdrawalIn(this.catalog, key, role) || this.hasLapsed(key, role);
    return hasEnded && !this.hasRole(key, role);
  }

  private unwithdrawn(key: string): Given[] {
    const { catalog } = this;
    return catalog.appGiven
      .of(key)
      .filter(({ role, seq }) => seq > (withdrawalIn(catalog, key, role)?.seq ?? 0));
  }

  /**
   * The end of an oversight, the catalog's recovery commitment, and its other owners if each of them signs alone.
   * A namespace keeps the owners that it was given by hand, and a commitment of its own while the catalog has none.
   */
  private missingOwnership(lot: History, me: string): Change[] {
    const { catalog } = this;
    const [{ owners }, changes] = [catalog, lot.endOfOversight(catalog.entries[0]!.ns)];
    const commitment = catalog.recovery ?? (catalog.commitments.has(lot.recovery) ? null : lot.recovery);
    if (commitment !== lot.recovery || this.missingRecoveryCopy(lot))
      changes.push({ kind: "set_recovery", commitment });
    const lacksOwners =
      catalog.rank(me) === RANK.owner &&
      lot.everOwners.size === 1 &&
      lot.ownedSince === 1 &&
      owners.keys.length > 1 &&
      !owners.keys.some((key) => lot.revoked.has(key));
    return lacksOwners ? [...changes, { kind: "set_owners", owners }] : changes;
  }

  /**
   * The keys that `asked` bans. A namespace's copy of a role has its copier as issuer, and so does not fall with the
   * original. So the holders of fallen roles are banned by name, but only once the catalog has taken the fall.
   * A sync bans them all, since it finishes the catalog's plain revocations. It leaves out a fall that a resumption has
   * repeated, since the grants that spared those keys may be lost too.
   */
  private banned({ keys, roles, grantsFall, isSync }: Asked): Map<string, number> {
    const banned = new Map<string, number>();
    if (roles) return banned;
    for (const key of keys) banned.set(key, grantsFall ? 0 : Infinity);
    const isAsked = (one: Given) =>
      (isSync && !this.catalog.repeats.has(this.fellAt(one))) || keys.has(one.issuer!);
    for (const key of this.catalog.appGiven.keys()) {
      const lost = this.unwithdrawn(key).filter(
        (one) => this.hasFallen(one) && isAsked(one) && !this.isSpared(key, one),
      );
      if (lost.length > 0) tighten(banned, [key, lost.some(({ role }) => RANK[role] > 0) ? 0 : Infinity]);
    }
    return banned;
  }

  /** The fallen roles of the keys that `asked` does not ban for them. Only a withdrawal ends the namespaces' copies. */
  private spared(asked: Asked): Map<string, Role[]> {
    const [{ catalog }, banned] = [this, this.banned(asked)];
    const left = (key: string) =>
      this.unwithdrawn(key).filter(
        (one) =>
          (asked.isSync || asked.keys.has(one.issuer!)) &&
          this.hasFallen(one) &&
          !catalog.hasLeftSince(key, one.seq) &&
          !this.hasRole(key, one.role),
      );
    const all = [...(asked.roles ? [] : catalog.appGiven.keys())]
      .filter((key) => !(banned.has(key) || this.isBanned(key) || catalog.isOwner(key)))
      .map((key): [string, Role[]] => [key, inOrder(left(key).map(({ role }) => role))]);
    return new Map(all.filter(([, roles]) => roles.length > 0));
  }

  /** Only an owner's withdrawal counts for the app. */
  private sparedRoles(me: string, asked: Asked): Change[] {
    const all = this.catalog.rank(me) < RANK.owner ? [] : [...this.spared(asked)];
    const lists = inLists(all.map(([key, roles]) => [key, roles.join()]));
    return [...lists].map(([roles, keys]) => withdrawalOf(roles.split(",") as Role[], keys));
  }

  /** Those that a namespace has had since before they fell. They remain only if no sweep could tell the catalog. */
  private sparedIn(lot: History, asked: Asked): Map<string, Role[]> {
    const [{ catalog }, spared] = [this, this.spared(asked)];
    return lot.rolesOf([...spared.keys()], (key, role) => {
      if (!spared.get(key)!.includes(role)) return false;
      const fallen = catalog.appGiven.of(key).filter((one) => one.role === role && this.hasFallen(one));
      const at = Math.max(...fallen.map((one) => this.fellAt(one)));
      const { time } = catalog.entries.find(({ seq }) => seq === at)!;
      const until = lot.entries.findLast((entry) => entry.time <= time)?.seq ?? 0;
      return lot.rights(key).every((right) => right.role !== role || right.seq <= until);
    });
  }

  /**
   * Whether a key has been an owner, or has had this role or a higher one by another grant, at any time since the role
   * fell. A ban is for ever, so no later handover or withdrawal may bring one about.
   */
  private isSpared(key: string, fallen: Given): boolean {
    const { catalog } = this;
    const at = this.fellAt(fallen);
    const covers = (one: Given) =>
      (one.role === fallen.role || RANK[one.role] >= Math.max(RANK.inviter, RANK[fallen.role])) &&
      !this.hasFallen(one) &&
      !catalog.hasLeftSince(key, one.seq) &&
      !this.wasWithdrawnBefore(key, one, at);
    return catalog.isOwner(key) || catalog.hasLeftSince(key, at) || catalog.appGiven.of(key).some(covers);
  }

  private wasWithdrawnBefore(key: string | undefined, { role, seq }: Given, at: number): boolean {
    return this.catalog
      .withdrawals(key, role)
      .some((one) => one.rank === RANK.owner && seq < one.seq && one.seq < at);
  }

  /** The bans that are asked for, and that no signer with the rank of `me` or more has put in the catalog. */
  private unbanned(me: string, asked: Asked): Ban[] {
    const rank = this.catalog.rank(me);
    return [...this.banned(asked)].filter(([key, trusted]) =>
      this.bans(key, rank).every((ban) => trusted < ban.trusted),
    );
  }

  /** The catalog's revocations of a key that ban it, by signers of this rank or more. */
  private bans(key: string | undefined, rank = 0): Revoked[] {
    return this.catalog.revoked.of(key).filter((ban) => ban.rank >= rank && this.counts(key, ban));
  }

  /** Whoever copies a revocation lends it its own rank. So it is a ban only if its signer outranks the key in the app. */
  private counts(key: string | undefined, { rank, seq, issuer }: Revoked): boolean {
    if (rank >= RANK.admin) return rank === RANK.owner || !this.rolesBefore(key, seq).includes("admin");
    const hasInvited = this.catalog.appGiven
      .of(issuer)
      .some((given) => given.seq < seq && RANK[given.role] > 0);
    // A repeat has only a rank.
    return (
      (issuer === undefined ? rank === RANK.inviter : hasInvited) && this.rolesBefore(key, seq).length === 0
    );
  }

  /** A key's roles in the app just before the catalog's entry `at`. */
  private rolesBefore(key: string | undefined, at: number): Role[] {
    const { catalog } = this;
    const stood = (given: Given) =>
      given.seq < at &&
      !catalog.revoked.of(given.issuer).some((ban) => ban.seq < at && ban.trusted < given.seq) &&
      !this.wasWithdrawnBefore(key, given, at);
    return catalog.appGiven
      .of(key)
      .filter(stood)
      .map(({ role }) => role);
  }

  private fellAt({ issuer, seq }: Given): number {
    return this.bans(issuer).find(({ trusted }) => trusted < seq)!.seq;
  }

  private hasFallen({ issuer, seq }: Given): boolean {
    return least(this.bans(issuer)) < seq;
  }

  /** An owner's roles end with its ownership. */
  private standing(key: string): Given[] {
    return this.unwithdrawn(key).filter(
      (given) => !this.hasFallen(given) && !this.catalog.hasLeftSince(key, given.seq),
    );
  }

  /** Time stamps join the two logs' numbers. */
  private missingBans(lot: History, asked: Map<string, number>): Ban[] {
    const missing = new Map<string, number>();
    const ban = (key: string, trusted: number) =>
      lot.revoked.of(key).every((soFar) => trusted < soFar.trusted) && tighten(missing, [key, trusted]);
    const inLot = (trusted: number) => {
      if (trusted === 0 || trusted === Infinity) return trusted;
      const until = this.catalog.entries.findLast(({ seq }) => seq <= trusted)!.time;
      return lot.entries.findLast(({ time }) => time <= until)?.seq ?? 0;
    };
    for (const key of this.catalog.revoked.keys()) {
      const wasInviter = lot.withdrawals(key, "inviter").length > 0 && lot.given(key, "inviter").length > 0;
      const isGuest =
        !wasInviter &&
        lot.rights(key).every(({ issuer }) => this.bans(key).some((ban) => ban.issuer === issuer));
      const bans = this.bans(key, lot.governors.has(key) ? RANK.owner : isGuest ? RANK.inviter : RANK.admin);
      // What a demoted admin has granted is as safe from other admins as it was.
      if (bans.length > 0) ban(key, inLot(least(lot.demoted.has(key) ? this.bans(key, RANK.owner) : bans)));
    }
    for (const [key, trusted] of asked) ban(key, trusted);
    return [...missing];
  }

  /**
   * A copy is not made again once the namespace has had it, so that no later change there is undone. That does not
   * hold if the app's own ban of the copier makes it fall, or the app has withdrawn the role since.
   */
  private hasHad(lot: History, me: string, key: string, role: Role): boolean {
    const copiedAt = copiesIn(lot, this.catalog, me, key, role).at(-1)?.seq ?? 0;
    return lot
      .given(key, role)
      .filter(({ seq, rank, issuer }) => seq > copiedAt && (rank === RANK.owner || issuer === me))
      .some((given) => least(this.bans(given.issuer)) === Infinity || lot.hasEnded(key, given));
  }
}

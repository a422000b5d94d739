/** A namespace's policy, as far as an app's rights depend on it. `crates/log/README.md` has the rules. */

import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Entry } from "./format/page.js";
import { settingsOf } from "./format/settings.js";
import { type Change, type Role, ROLES, type Write } from "./format/types.js";
import { parseId } from "./format/write.js";
import { resumedEra } from "./lineage.js";
import { MARKS, rankOfRevocation } from "./revokers.js";

export const RANK = { reader: 0, writer: 0, inviter: 1, admin: 2, owner: 3 };
const GRANTS_PER_ROLE = 4;
/** No list of keys may be empty, so an oversight ends by passing to this key, whose secret nobody can know. */
const NOBODY = bytesToHex(utf8ToBytes("Keelway's key that nobody holds."));

/** Who made an entry, and with which rank. There is no issuer if several owners signed together. */
interface Act {
  seq: number;
  issuer: string | undefined;
  rank: number;
  /** That which the issuer held, if it was an overseer. */
  appointment?: Given | undefined;
}
export type Given = Act & { role: Role };
type Recorded = Given & { isInvited?: boolean };
/** An entry's era and number, which still rise after a recovery. */
export type Place = { era: number; seq: number };
/** One withdrawal of one role. */
export type Withdrawn = Given & Place & Pick<Change & { kind: "withdraw" }, "copyOf">;
/** The key's grants at numbers above `trusted` fall. */
export type Revoked = Act & { trusted: number };

/** One app's last appointment of overseers, who holds it, and when each key last handed it on. */
interface Office {
  appointment: Given;
  keys: Set<string>;
  handedOn: Map<string, number>;
}

/** It ends the hash of a lost withdrawal that no owner signed, so that the owner who repeats it lends it no rank. */
export const LESSER = "0".repeat(16);

class Lists<T> extends Map<string, T[]> {
  of(key: string | undefined): T[] {
    return this.get(key ?? "") ?? [];
  }

  add(key: string, item: T): void {
    if (!this.get(key)?.push(item)) this.set(key, [item]);
  }
}

export const least = (all: Revoked[]): number =>
  all.reduce((until, { trusted }) => Math.min(until, trusted), Infinity);

export class History {
  owners = { threshold: 1, keys: [] as string[] };
  /** The app whose invitations count here. It is undefined until an entry says. */
  app: string | null | undefined;
  /** Whether it has ever named itself as its app. */
  private isMarked = false;
  /** Whether it admits only its owners, after a recovery. */
  isShut = false;
  /** The numbers of the revocations since then, and of those in each such time that has ended. Owners repeat lost ones there. */
  private readonly whileShut: number[] = [];
  readonly repeats = new Set<number>();
  isDeleted = false;
  recovery: string | null = null;
  /** Every recovery commitment that it has had. */
  readonly commitments = new Set<string | null>();
  /** Each entry that has changed it. */
  readonly recoveryChanges: Place[] = [];
  /** The number of the entry that gave it its present owners. */
  ownedSince = 1;
  readonly appGiven = new Lists<Given>();
  readonly revoked = new Lists<Revoked>();
  readonly withdrawn = new Lists<Withdrawn>();
  /** The number of the last withdrawal, or 0. */
  lastWithdrawal = 0;
  /** The number of the owners' last change. */
  lastByOwners = 1;
  /** That of its last policy entry. */
  readonly place: Place = { era: 0, seq: 0 };
  /** Every key that has ever been an owner, or has been an admin with no withdrawal of that since. */
  readonly governors = new Set<string>();
  /** The admins whose rank a withdrawal has ended. */
  readonly demoted = new Set<string>();
  readonly everOwners = new Set<string>();
  /** The entry by which each key last ceased to be an owner. */
  readonly leftAt = new Map<string, number>();
  /** The entries that made a key an owner. */
  private readonly joinings: number[] = [];
  private readonly offices = new Map<string, Office>();
  /** Every grant that was no invitation, and those grants of either kind that the policy has recorded. */
  private readonly granted = new Lists<Given>();
  private readonly recorded = new Lists<Recorded>();
  private readonly spares = new Lists<Recorded>();
  private readonly renewals = new Lists<Recorded>();

  constructor(readonly entries: Entry[]) {
    for (const entry of entries) {
      const [era, { recovery }] = [resumedEra(entry), this];
      this.isShut ||= era > this.place.era;
      Object.assign(this.place, { era: Math.max(this.place.era, era), seq: entry.seq });
      this.fold(entry.seq, entry.write);
      if (this.recovery !== recovery) this.recoveryChanges.push({ ...this.place });
    }
  }

  get ns(): string {
    return this.entries[0]!.ns;
  }

  /** Whether it is known to be an app's catalog: it holds an app's roles, or has once named itself as its app. */
  get isCatalog(): boolean {
    return this.isMarked || this.appGiven.size > 0;
  }

  /** Whether a key has ceased to be an owner after entry `seq`. */
  hasLeftSince(key: string | undefined, seq: number): boolean {
    return seq < (this.leftAt.get(key!) ?? 0);
  }

  /** The last entry that made a key an owner while this key was one, or before. */
  lastJoining(key: string): number {
    return this.joinings.findLast((seq) => this.isOwner(key) || seq < (this.leftAt.get(key) ?? Infinity))!;
  }

  /** Those of these keys' roles that are `wanted`. */
  rolesOf(keys: string[], wanted: (key: string, role: Role) => boolean): Map<string, Role[]> {
    const roles = (key: string) => ROLES.filter((role) => this.hasRole(key, role) && wanted(key, role));
    return new Map(keys.map((key) => [key, roles(key)] as const).filter(([, held]) => held.length > 0));
  }

  /** Whether some key's policy entry has this name. */
  hasNamed(text: string): boolean {
    const wanted = parseId(text, 0);
    return this.entries.some(
      ({ write: { id } }) => id.kind === "named" && wanted.kind === "named" && id.name === wanted.name,
    );
  }

  /**
   * Whether a catalog's entries after `place` may have undone these planned changes. Those about other keys are left
   * to their own sweeps, or no sweep would end while the app goes on changing.
   */
  overtakes(place: Place, planned: Change[]): boolean {
    const keysOf = (change: Change) => ("keys" in change ? change.keys : []);
    const keys = new Set(planned.flatMap(keysOf));
    const undoes = ({ write: { action }, settings }: Entry) =>
      action.kind === "change" &&
      ("owners" in action.change ||
        settings.recovery !== undefined ||
        keysOf(action.change).some((key) => keys.has(key)));
    const later = this.entries.slice(this.entries.findLastIndex(({ seq }) => seq <= place.seq) + 1);
    return this.place.era !== place.era || later.some(undoes);
  }

  isOwner(key: string): boolean {
    return this.owners.keys.includes(key);
  }

  /** That of a key which signs alone. */
  rank(key: string): number {
    if (this.owners.threshold === 1 && this.isOwner(key)) return RANK.owner;
    return Math.max(0, ...this.rights(key).map(({ role }) => RANK[role]));
  }

  /** The change that ends an app's oversight, if a key still holds it. Only stored logs have overseers. */
  endOfOversight(app: string): Change[] {
    const office = this.offices.get(app);
    const holders = office && this.lasts(office.appointment) ? [...office.keys] : [];
    const isHeld = holders.some((key) => key !== NOBODY && !this.revoked.has(key));
    return isHeld ? [{ kind: "set_overseers", app, keys: [NOBODY] }] : [];
  }

  /** The oldest that this key holds and that stands, be the key revoked or not. */
  private appointment(key: string | undefined): Given | undefined {
    const held = [...this.offices.values()]
      .filter(({ keys }) => keys.has(key!))
      .map((office) => office.appointment);
    return held.filter((one) => this.lasts(one)).sort((a, b) => a.seq - b.seq)[0];
  }

  given(key: string, role: Role): Given[] {
    return this.granted.of(key).filter((given) => given.role === role);
  }

  withdrawals(key: string | undefined, role: Role): Withdrawn[] {
    return this.withdrawn.of(key).filter((one) => one.role === role);
  }

  /** Whether a grant to this key was withdrawn before entry `by`. */
  hasEnded(key: string | undefined, { role, seq }: Given, by = Infinity): boolean {
    return this.withdrawals(key, role).some((one) => seq < one.seq && one.seq < by);
  }

  hasRole(key: string, role: Role): boolean {
    return this.rights(key).some((right) => right.role === role);
  }

  /** The first revocation that made some of this key's grants fall, or infinity. */
  felledAt(key: string | undefined): number {
    return this.revoked.of(key).find(({ trusted }) => trusted < Infinity)?.seq ?? Infinity;
  }

  stands(key: string, { role, issuer, seq }: Given): boolean {
    return this.rights(key).some(
      (right) => right.role === role && right.issuer === issuer && right.seq <= seq,
    );
  }

  /** Whether a revocation would take anything from this key. `falls` says that its grants would all fall. */
  canLose(key: string, falls: boolean): boolean {
    const hasAny =
      this.recorded.has(key) ||
      this.appGiven.has(key) ||
      this.demoted.has(key) ||
      (this.governors.has(key) && !this.isOwner(key));
    return hasAny && (!this.revoked.has(key) || (falls && least(this.revoked.of(key)) > 0));
  }

  rights(key: string): Given[] {
    if (this.revoked.has(key)) return [];
    const recorded = this.standing(this.recorded, key);
    const lesser = [this.spares, this.renewals].flatMap((list) => this.standing(list, key));
    const needed = lesser.filter(({ role }) => recorded.every((one) => one.role !== role));
    return [...recorded, ...needed].concat(this.appointment(key) ?? []);
  }

  private standing(list: Lists<Recorded>, key: string): Recorded[] {
    return list.of(key).filter((given) => this.lasts(given) && !this.hasEnded(key, given));
  }

  private lasts({ seq, issuer, rank, role, appointment }: Given): boolean {
    const entitles = (basis: Given) =>
      basis.seq < seq &&
      RANK[basis.role] > RANK[role] &&
      this.lasts(basis) &&
      !this.hasEnded(issuer, basis, seq);
    return (
      seq <= least(this.revoked.of(issuer)) &&
      (rank === RANK.owner ||
        (appointment ? this.lasts(appointment) : this.recorded.of(issuer).some(entitles)))
    );
  }

  private fold(seq: number, { action, signers }: Write): void {
    const keys = signers.kind === "key" ? [signers.key] : signers.shares.map(({ key }) => key);
    const rank = signers.kind === "key" && action.kind !== "create" ? this.rank(signers.key) : RANK.owner;
    const issuer = keys.length === 1 ? keys[0] : undefined;
    const act = { seq, issuer, rank, appointment: this.appointment(issuer) };
    if (action.kind === "create") {
      this.rotate(action.policy.owners, seq);
      for (const change of action.policy.changes) this.change(change, act);
    } else if (action.kind === "change") {
      if (rank === RANK.owner) this.lastByOwners = seq;
      this.change(action.change, act);
    } else if (action.invitation) {
      const { issuer, mayRead } = action.invitation;
      const roles: Role[] = mayRead ? ["writer", "reader"] : ["writer"];
      for (const role of roles.filter((role) => this.withdrawals(keys[0], role).length === 0))
        this.record(keys[0]!, {
          seq,
          issuer,
          rank: this.rank(issuer),
          role,
          appointment: this.appointment(issuer),
          isInvited: true,
        });
    }
  }

  private change(change: Change, act: Act): void {
    if ("owners" in change) this.rotate(change.owners, act.seq);
    if (change.kind === "recover") this.recovery = null;
    if (change.kind === "resume") this.isShut = !change.open;
    if (!this.isShut) for (const seq of this.whileShut.splice(0)) this.repeats.add(seq);
    if (change.kind === "revoke") {
      if (this.isShut) this.whileShut.push(act.seq);
      const { grants } = change;
      const trusted = grants.kind === "fall_after" ? grants.seq : grants.kind === "fall" ? 0 : Infinity;
      const keys = change.keys.filter((key) => !MARKS.includes(key));
      const first = { issuer: undefined, rank: rankOfRevocation(change.keys, act.rank) };
      for (const key of keys)
        this.revoked.add(key, { ...act, ...(keys.length < change.keys.length && first), trusted });
      // The owners' revocation of an overseer must not be outrun by handing on.
      for (const { keys, handedOn } of act.rank === RANK.owner ? this.offices.values() : [])
        if (change.keys.some((key) => (handedOn.get(key) ?? 0) > trusted)) keys.clear();
    } else if (change.kind === "set_overseers") {
      const { appointment = { ...act, role: "admin" as const }, handedOn = new Map<string, number>() } =
        act.rank === RANK.owner ? {} : this.offices.get(change.app)!;
      if (act.rank < RANK.owner) handedOn.set(act.issuer!, act.seq);
      this.offices.set(change.app, { appointment, handedOn, keys: new Set(change.keys) });
      for (const key of change.keys) this.governors.add(key);
    } else if (change.kind === "withdraw") {
      this.lastWithdrawal = act.seq;
      const rank = change.copyOf?.kind === "lost" && change.copyOf.write.endsWith(LESSER) ? 0 : act.rank;
      for (const key of change.keys) {
        for (const role of change.roles)
          this.withdrawn.add(key, { ...act, ...this.place, rank, role, copyOf: change.copyOf });
        if (!change.roles.includes("admin")) continue;
        for (const { keys } of this.offices.values()) keys.delete(key);
        if (!this.everOwners.has(key) && this.governors.delete(key)) this.demoted.add(key);
      }
    } else if ("keys" in change) {
      for (const role of "role" in change ? [change.role] : change.roles) {
        const given = { ...act, role };
        for (const key of change.keys) {
          (change.kind === "app_grant" ? this.appGiven : this.granted).add(key, given);
          if (change.kind === "app_grant") continue;
          this.record(key, given);
          if (role === "admin") this.governors.add(key);
        }
      }
    }
    const { app = this.app, recovery = this.recovery } = settingsOf(change);
    [this.app, this.recovery] = [app, recovery];
    this.isMarked ||= app === this.ns;
    this.commitments.add(recovery);
    this.isDeleted ||= change.kind === "delete";
  }

  private rotate(owners: History["owners"], seq: number): void {
    for (const key of this.owners.keys) if (!owners.keys.includes(key)) this.leftAt.set(key, seq);
    if (owners.keys.some((key) => !this.isOwner(key))) this.joinings.push(seq);
    [this.owners, this.ownedSince] = [owners, seq];
    for (const key of owners.keys) for (const all of [this.governors, this.everOwners]) all.add(key);
  }

  private record(key: string, given: Recorded): void {
    const held = (list: Lists<Recorded>) =>
      this.standing(list, key).filter(({ role }) => role === given.role);
    const isSameIssuer = ({ issuer }: Given) => issuer === given.issuer;
    const fits = (list: Lists<Recorded>) =>
      held(list).length < GRANTS_PER_ROLE && !held(list).some(isSameIssuer);
    const earlier = (list: Lists<Recorded>) =>
      held(list).filter((one) => isSameIssuer(one) && !one.isInvited);
    const keep = (list: Lists<Recorded>) =>
      void list.set(key, [...list.of(key).filter((one) => this.lasts(one)), given]);
    if (fits(this.recorded)) return keep(this.recorded);
    if (given.isInvited || RANK[given.role] > 0) return;
    if (earlier(this.recorded).length === 0 && fits(this.spares)) return keep(this.spares);
    const all = [this.recorded, this.spares, this.renewals].flatMap(earlier);
    const isNews = all.length > 0 && all.every((old) => this.mayOutlast(given, old));
    if (isNews && held(this.renewals).length < GRANTS_PER_ROLE) keep(this.renewals);
  }

  /** Whether a grant rests on a right that its issuer lacked when it made `old`. */
  private mayOutlast({ issuer, rank, appointment }: Given, old: Given): boolean {
    if (old.rank === RANK.owner) return false;
    if (rank === RANK.owner || appointment !== old.appointment) return true;
    const isLater = ({ seq, role }: Given) => old.seq < seq && RANK[role] > 0;
    return !appointment && this.standing(this.recorded, issuer!).some(isLater);
  }
}

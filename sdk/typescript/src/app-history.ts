/** A namespace's policy, as far as an app's rights depend on it. `docs/rights.md` has the rules. */

import type { Entry } from "./format/page.js";
import { settingsOf } from "./format/settings.js";
import { type Change, LIMITS, type Role, type Write } from "./format/types.js";

export const RANK = { reader: 0, writer: 0, inviter: 1, admin: 2, overseer: 3, owner: 4 };
const GRANTS_PER_ROLE = 4;
/** Marks the ID of a copied grant, which may land after a ban that makes its original fall. */
export const COPY = "636f7079";

/** Who made an entry, and with which rank. There is no issuer if several owners signed together. */
interface Act {
  seq: number;
  issuer: string | undefined;
  rank: number;
  /** That which the issuer held, if it was an overseer. */
  appointment?: Given | undefined;
}
export type Given = Act & { role: Role };
/** The key's grants at numbers above `trusted` fall. */
export type Revoked = Act & { trusted: number };

/** One app's last appointment of overseers, who holds it, and when each key last handed it on. */
interface Office {
  appointment: Given;
  keys: Set<string>;
  handedOn: Map<string, number>;
}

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
  isDeleted = false;
  /** Whether its owners have ever had to sign together. */
  wasJoint = false;
  private wasOpen = false;
  private isPublic = false;
  /** Tells the last revocation that made grants fall from any other. */
  lastFall = "";
  readonly times = new Map<number, number>();
  /** The entries whose IDs start with `COPY`. */
  readonly copies = new Set<number>();
  readonly appGiven = new Lists<Given>();
  readonly revoked = new Lists<Revoked>();
  /** Every key that has ever been an owner or an admin. */
  readonly governors = new Set<string>();
  /** Those of them that have been owners. */
  readonly everOwners = new Set<string>();
  readonly offices = new Map<string, Office>();
  /** Every grant that was no invitation, and those grants of either kind that the policy has recorded. */
  private readonly granted = new Lists<Given>();
  private readonly recorded = new Lists<Given>();

  constructor(readonly entries: Entry[]) {
    for (const { seq, time, write } of entries) this.fold(seq, time, write);
  }

  isOwner(key: string): boolean {
    return this.owners.keys.includes(key);
  }

  /** Whether nobody but its first owner can ever have written to it. */
  hasHadOneKey(): boolean {
    return !this.wasOpen && new Set([...this.governors, ...this.recorded.keys()]).size === 1;
  }

  /** That of a key which signs alone. */
  rank(key: string): number {
    if (this.owners.threshold === 1 && this.isOwner(key)) return RANK.owner;
    if (this.appointment(key) && !this.revoked.has(key)) return RANK.overseer;
    return Math.max(0, ...this.rights(key).map(({ role }) => RANK[role]));
  }

  /** The keys that stand for this app, be they revoked or not. */
  overseers(app: string): string[] {
    const office = this.offices.get(app);
    return office && this.lasts(office.appointment) ? [...office.keys].sort() : [];
  }

  /** The oldest that this key holds and that stands, be the key revoked or not. */
  appointment(key: string | undefined): Given | undefined {
    const held = [...this.offices.values()]
      .filter(({ keys }) => keys.has(key!))
      .map((office) => office.appointment);
    return held.filter((one) => this.lasts(one)).sort((a, b) => a.seq - b.seq)[0];
  }

  /**
   * If this is a catalog with these owners, the keys that carry its bans into other keys' namespaces. Owners who must
   * sign together do that through their admins.
   */
  overseersUnder({ threshold, keys } = this.owners): string[] {
    const isAdmin = (key: string) => this.rights(key).some(({ role }) => role === "admin");
    return (threshold === 1 ? [...keys] : [...this.governors].filter(isAdmin)).sort();
  }

  /** The change that makes these the app's overseers, unless they are, or they own the namespace and it has none. */
  lacksOverseers(app: string, due: string[]): Change[] {
    const keys = due.filter((key) => !this.revoked.has(key)).slice(0, LIMITS.keysPerChange);
    const held = this.overseers(app);
    const isNeedless = keys.length === 0 || (held.length === 0 && keys.every((key) => this.isOwner(key)));
    return isNeedless || String(keys) === String(held) ? [] : [{ kind: "set_overseers", app, keys }];
  }

  given(key: string, role: Role): Given[] {
    return this.granted.of(key).filter((given) => given.role === role);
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
      this.recorded.has(key) || this.appGiven.has(key) || (this.governors.has(key) && !this.isOwner(key));
    return hasAny && (!this.revoked.has(key) || (falls && least(this.revoked.of(key)) > 0));
  }

  /**
   * The rank with which a listing speaks for this namespace, if at all. Any writer of a catalog can list any ID.
   * A former owner or admin speaks with none, which still lets in a ban that the caller asks for.
   */
  voucher(catalog: string, { signer, time }: Pick<Entry, "signer" | "time">): number | undefined {
    const then = () => new History(this.entries.filter((entry) => entry.seq === 1 || entry.time <= time));
    if (this.isOwner(signer) || (this.governors.has(signer) && then().isOwner(signer))) return RANK.owner;
    if (this.overseers(catalog).some((key) => !this.revoked.has(key))) return RANK.overseer;
    if (this.rank(signer) >= RANK.admin || (this.app === catalog && this.appGiven.size === 0))
      return RANK.admin;
    return this.governors.has(signer) ? 0 : undefined;
  }

  /**
   * An app's readers may give its entries if a listing speaks for it, or if a lister may read them itself.
   * Returns whether that is for good, as an owner's listing is.
   */
  letsReadersIn(catalog: string, listedAt: (key: string) => number | undefined): boolean | undefined {
    const known = this.listers(listedAt);
    // All the listers that the policy does not name have the same say.
    const ranks = [...known, ""].map(
      (signer) => this.voucher(catalog, { signer, time: listedAt(signer) ?? 0 }) ?? 0,
    );
    const counts = ranks.some((rank) => rank > 0) || this.isPublic || known.some((key) => this.reads(key));
    return counts ? ranks.includes(RANK.owner) : undefined;
  }

  /** Whether a listing let them in at entry `seq`, or at any later one. */
  hasLetReadersIn(catalog: string, listedAt: (key: string) => number | undefined, seq: number): boolean {
    const [listers, then] = [this.listers(listedAt), new History([])];
    const counts = () =>
      then.isPublic ||
      (then.app === catalog && then.appGiven.size === 0) ||
      then.overseers(catalog).some((key) => !then.revoked.has(key)) ||
      listers.some((key) => then.reads(key));
    return this.entries.some((entry) => {
      const counted = entry.seq > seq && counts();
      then.fold(entry.seq, entry.time, entry.write);
      return counted;
    });
  }

  rights(key: string): Given[] {
    if (this.revoked.has(key)) return [];
    return this.recorded
      .of(key)
      .filter((given) => this.lasts(given))
      .concat(this.appointment(key) ?? []);
  }

  private listers(listedAt: (key: string) => number | undefined): string[] {
    return [...this.governors, ...this.recorded.keys()].filter((key) => listedAt(key) !== undefined);
  }

  private reads(key: string): boolean {
    return this.isOwner(key) || this.rights(key).some(({ role }) => role !== "writer");
  }

  private lasts({ seq, issuer, rank, role, appointment }: Given): boolean {
    const entitles = (basis: Given) => basis.seq < seq && RANK[basis.role] > RANK[role] && this.lasts(basis);
    return (
      seq <= least(this.revoked.of(issuer)) &&
      (rank === RANK.owner ||
        (appointment ? this.lasts(appointment) : this.recorded.of(issuer).some(entitles)))
    );
  }

  fold(seq: number, time: number, { id, action, signers }: Write): void {
    if (id.kind === "named" && id.name.startsWith(COPY)) this.copies.add(seq);
    this.times.set(seq, time);
    const keys = signers.kind === "key" ? [signers.key] : signers.shares.map(({ key }) => key);
    const rank = signers.kind === "key" && action.kind !== "create" ? this.rank(signers.key) : RANK.owner;
    const issuer = keys.length === 1 ? keys[0] : undefined;
    const act = { seq, issuer, rank, appointment: this.appointment(issuer) };
    if (action.kind === "create") {
      this.rotate(action.policy.owners);
      for (const change of action.policy.changes) this.change(change, act);
    } else if (action.kind === "change") {
      this.change(action.change, act);
      if (action.change.kind === "revoke" && action.change.grants.kind !== "stand")
        this.lastFall = `${seq}@${time}`;
    } else if (action.invitation) {
      const { issuer, mayRead } = action.invitation;
      const roles: Role[] = mayRead ? ["writer", "reader"] : ["writer"];
      for (const role of roles)
        this.record(keys[0]!, {
          seq,
          issuer,
          rank: this.rank(issuer),
          role,
          appointment: this.appointment(issuer),
        });
    }
  }

  private change(change: Change, act: Act): void {
    if ("owners" in change) this.rotate(change.owners);
    if (change.kind === "revoke") {
      const { grants } = change;
      const trusted = grants.kind === "fall_after" ? grants.seq : grants.kind === "fall" ? 0 : Infinity;
      for (const key of change.keys) this.revoked.add(key, { ...act, trusted });
      // The owners' revocation of an overseer must not be outrun by handing on.
      for (const { keys, handedOn } of act.rank === RANK.owner ? this.offices.values() : [])
        if (change.keys.some((key) => (handedOn.get(key) ?? 0) > trusted)) keys.clear();
    } else if (change.kind === "set_overseers") {
      const { appointment = { ...act, role: "admin" as const }, handedOn = new Map<string, number>() } =
        act.rank === RANK.owner ? {} : this.offices.get(change.app)!;
      if (act.rank < RANK.owner) handedOn.set(act.issuer!, act.seq);
      this.offices.set(change.app, { appointment, handedOn, keys: new Set(change.keys) });
      for (const key of change.keys) this.governors.add(key);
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
    const { app = this.app, public: isPublic = this.isPublic, open = false } = settingsOf(change);
    this.wasOpen ||= open;
    [this.app, this.isPublic] = [app, isPublic];
    this.isDeleted ||= change.kind === "delete";
  }

  private rotate(owners: History["owners"]): void {
    this.owners = owners;
    this.wasJoint ||= owners.threshold > 1;
    for (const key of owners.keys) for (const all of [this.governors, this.everOwners]) all.add(key);
  }

  private record(key: string, given: Given): void {
    const standing = this.recorded.of(key).filter((one) => this.lasts(one));
    const held = standing.filter(({ role }) => role === given.role);
    if (held.length < GRANTS_PER_ROLE && held.every(({ issuer }) => issuer !== given.issuer))
      this.recorded.set(key, [...standing, given]);
  }
}

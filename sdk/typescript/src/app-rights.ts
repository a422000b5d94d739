/** An app's roles and bans, and the entries that bring them to one of its namespaces. */

import type { Entry } from "./format/page.js";
import { grantOf, settingsOf } from "./format/settings.js";
import { type Change, LIMITS, type Role } from "./format/types.js";

const changesOf = ({ write: { action } }: Entry): Change[] =>
  action.kind === "data" ? [] : action.kind === "create" ? action.policy.changes : [action.change];

/** The keys of each kind, in lists that fit one entry. */
function* inLists(all: [key: string, kind: string][]): Generator<[kind: string, keys: string[]]> {
  const kinds = new Map(all.map(([, kind]) => [kind, [] as string[]]));
  for (const [key, kind] of all) kinds.get(kind)!.push(key);
  for (const [kind, keys] of kinds)
    while (keys.length > 0) yield [kind, keys.splice(0, LIMITS.keysPerChange)];
}

export class Rights {
  /** Every key that the catalog has revoked, and the last entry whose grants by that key stand. */
  private readonly bans = new Map<string, number>();
  private readonly roles = new Map<string, Role[]>();
  /** Whether the app has ever had an inviter or an admin, and so its namespaces take its invitations. */
  private invites = false;

  constructor(
    private readonly catalog: string,
    policy: Entry[],
  ) {
    for (const change of policy.flatMap(changesOf)) {
      if (change.kind !== "revoke") continue;
      const { grants } = change;
      const trusted = grants.kind === "fall_after" ? grants.seq : grants.kind === "fall" ? 0 : Infinity;
      for (const key of change.keys) this.bans.set(key, Math.min(trusted, this.bans.get(key) ?? Infinity));
    }
    for (const entry of policy) for (const change of changesOf(entry)) this.takeGrant(entry, change);
  }

  private takeGrant({ seq, signer, write: { signers } }: Entry, change: Change): void {
    if (change.kind !== "app_grant") return;
    this.invites ||= change.roles.includes("inviter") || change.roles.includes("admin");
    const isByOne = signers.kind === "key" || signers.shares.length === 1;
    if (isByOne && (this.bans.get(signer) ?? Infinity) < seq) return;
    for (const key of change.keys.filter((key) => !this.bans.has(key)))
      this.roles.set(key, [...new Set([...(this.roles.get(key) ?? []), ...change.roles])].sort());
  }

  /**
   * The changes that a namespace with these policy entries lacks, in the order in which they must land.
   * What it has had once is not given again, so that a repeat undoes no later change.
   */
  missing(policy: Entry[]): Change[] {
    const [bans, roles] = [new Map(this.bans), new Map(this.roles)];
    const { action } = policy[0]!.write;
    let [owners, invites] = [action.kind === "create" ? action.policy.owners.keys : [], this.invites];
    for (const change of policy.flatMap(changesOf)) {
      if ("owners" in change) owners = change.owners.keys;
      if (change.kind === "revoke")
        for (const key of change.keys) [bans, roles].forEach((all) => all.delete(key));
      if (change.kind === "grant" || change.kind === "grant_roles") {
        const given = change.kind === "grant" ? [change.role] : change.roles;
        for (const key of change.keys.filter((key) => roles.has(key)))
          roles.set(
            key,
            roles.get(key)!.filter((role) => !given.includes(role)),
          );
      }
      invites &&= settingsOf(change).app === undefined;
    }
    for (const key of owners) bans.delete(key);
    const missing: Change[] = [];
    for (const [kind, keys] of inLists([...bans].map(([key, trusted]) => [key, trusted ? "stand" : "fall"])))
      missing.push({ kind: "revoke", keys, grants: { kind: kind as "stand" | "fall" } });
    for (const [names, keys] of inLists([...roles].map(([key, lacked]) => [key, lacked.join()])))
      if (names) missing.push(grantOf(names.split(",") as Role[], keys));
    if (invites) missing.push({ kind: "set", settings: [{ kind: "app", value: this.catalog }] });
    return missing;
  }
}

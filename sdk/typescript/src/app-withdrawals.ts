/**
 * The roles that an app has taken back, and which of its namespaces have yet to hear of that.
 *
 * A role can come and go many times, and sweeps may overlap. So each namespace gets each withdrawal, even one that a
 * grant has undone, and its copy says how far the catalog had come. That copy also holds back an earlier sweep's writes.
 */

import { type History, type Place, RANK, type Withdrawn } from "./app-history.js";
import { type Change, LIMITS, type Role, ROLES } from "./format/types.js";

export const isLater = (one: Place, other: Place): boolean =>
  (one.era - other.era || one.seq - other.seq) > 0;

/** The catalog's last withdrawal of a role in the app. Only owners give those, so only theirs count. */
export const withdrawalIn = (catalog: History, key: string, role: Role): Withdrawn | undefined =>
  catalog.withdrawals(key, role).findLast(({ rank }) => rank === RANK.owner);

/**
 * A namespace's copies of the app's withdrawals of a role: the number of each, and how far the catalog had come.
 * Any key could claim that, so only the word of present owners counts, and of the catalog's for their own time.
 */
export function copiesIn(lot: History, catalog: History, me: string, key: string, role: Role) {
  return lot.withdrawals(key, role).flatMap(({ seq, rank, issuer, copyOf }) => {
    if (copyOf?.kind !== "app" || copyOf.app !== catalog.ns || isLater(copyOf, catalog.place)) return [];
    const isTrusted =
      (rank === RANK.owner && seq > lot.ownedSince) ||
      issuer === me ||
      catalog.isOwner(issuer!) ||
      catalog.hasLeftSince(issuer, copyOf.seq);
    return isTrusted ? [{ seq, upTo: copyOf }] : [];
  });
}

/** The keys of each kind, in lists that fit one entry. */
export function* inLists<K>(all: [key: string, kind: K][]): Generator<[kind: K, keys: string[]]> {
  const kinds = new Map(all.map(([, kind]) => [kind, [] as string[]]));
  for (const [key, kind] of all) kinds.get(kind)!.push(key);
  for (const [kind, keys] of kinds)
    for (keys.sort(); keys.length > 0;) yield [kind, keys.splice(0, LIMITS.keysPerChange)];
}

/** The changes that take each key's roles, in the order of those roles. */
export function withdrawals(
  all: [key: string, roles: Role[]][],
  copyOf: Withdrawn["copyOf"] = null,
): Change[] {
  const placesOf = (roles: Role[]) => roles.map((role) => ROLES.indexOf(role)).join("");
  return [...inLists(all.map(([key, roles]) => [key, placesOf(roles)]))]
    .sort(([a], [b]) => Number(a > b) - Number(a < b))
    .map(([places, keys]) => ({
      kind: "withdraw",
      roles: [...places].map((at) => ROLES[Number(at)]!),
      keys,
      copyOf,
    }));
}

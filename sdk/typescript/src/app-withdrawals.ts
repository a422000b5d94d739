/**
 * The roles that an app has taken back, and which of its namespaces have yet to hear of that.
 *
 * A role can come and go many times, and sweeps may overlap. So each namespace gets each withdrawal, even one that a
 * grant has undone, and its copy says how far the catalog had come. A sweep that knows less leaves that role alone.
 */

import { type History, type Place, RANK, type Withdrawn } from "./app-history.js";
import type { Role } from "./format/types.js";

export const isLater = (one: Place, other: Place): boolean =>
  (one.era - other.era || one.seq - other.seq) > 0;

/** The catalog's last withdrawal of a role in the app. Only owners give those, so only theirs count. */
export const withdrawalIn = (catalog: History, key: string, role: Role): Withdrawn | undefined =>
  catalog.withdrawals(key, role).findLast(({ rank }) => rank === RANK.owner);

/**
 * A namespace's copies of the app's withdrawals of a role: the number of each, and how far the catalog had come.
 * Any key could claim that as it leaves, so only the word of owners counts.
 */
export function copiesIn(lot: History, catalog: History, me: string, key: string, role: Role) {
  return lot.withdrawals(key, role).flatMap(({ seq, rank, issuer, copyOf }) => {
    const isTrusted = rank === RANK.owner || issuer === me || catalog.isOwner(issuer!);
    const isOurs = copyOf?.kind === "app" && copyOf.app === catalog.entries[0]!.ns;
    return isTrusted && isOurs ? [{ seq, upTo: copyOf }] : [];
  });
}

/** Whether a namespace claims to have heard from a later catalog than this. */
export const knowsLess = (catalog: History, lot: History): boolean =>
  [...lot.withdrawn.values()]
    .flat()
    .some(
      ({ copyOf }) =>
        copyOf?.kind === "app" && copyOf.app === catalog.entries[0]!.ns && isLater(copyOf, catalog.place),
    );

/** The single fields of a policy, as programs give and read them. */

import { type Change, type Role, ROLES, type Setting, SETTING_NAMES } from "./types.js";

/** Fields of a policy with their new values. `null` clears a field, and one that is left out stays as it is. */
export type Settings = { [One in Setting as One["kind"]]?: One["value"] };

/** The one change that sets these fields. A lone one that has a variant of its own takes that, as in every client. */
export function changeFor(given: Settings): Change {
  const stranger = Object.keys(given).find((name) => !(SETTING_NAMES as string[]).includes(name));
  const settings = SETTING_NAMES.filter((kind) => given[kind] !== undefined).map(
    (kind) => ({ kind, value: given[kind] }) as Setting,
  );
  if (stranger !== undefined || settings.length === 0) {
    const fault = stranger === undefined ? "no setting is given" : `there is no setting ${stranger}`;
    throw new TypeError(`${fault}: give some of ${SETTING_NAMES.join(", ")}`);
  }
  const only = settings.length === 1 ? settings[0] : undefined;
  switch (only?.kind) {
    case "public":
      return { kind: "set_public", public: only.value };
    case "open":
      return { kind: "set_open", open: only.value };
    case "closeAt":
      return { kind: "close_at", time: only.value };
    case "recovery":
      return { kind: "set_recovery", commitment: only.value };
    default:
      return { kind: "set", settings };
  }
}

/** The fields that a change sets, whichever variant spells it. */
export function settingsOf(change: Change): Settings {
  switch (change.kind) {
    case "set":
      return Object.fromEntries(change.settings.map(({ kind, value }) => [kind, value]));
    case "set_public":
      return { public: change.public };
    case "set_open":
      return { open: change.open };
    case "close_at":
      return { closeAt: change.time };
    case "set_recovery":
      return { recovery: change.commitment };
    case "set_retention":
      return { maxAgeMs: change.maxAgeMs, maxBytes: change.maxBytes };
    case "set_placement":
      return { ownCommittee: change.ownCommittee, members: change.members, sites: change.sites };
    default:
      return {};
  }
}

/** Each role once, as a change lists them. */
export const inOrder = (roles: Role[]): Role[] =>
  [...new Set(roles)].sort((a, b) => ROLES.indexOf(a) - ROLES.indexOf(b));

/** The one change that gives each key all these roles. */
export function grantOf(given: Role[], keys: string[]): Change {
  const roles = inOrder(given);
  return roles.length === 1 ? { kind: "grant", role: roles[0]!, keys } : { kind: "grant_roles", roles, keys };
}

/** Be it for this namespace or for an app's. */
export const isGrant = ({ kind }: Change): boolean => ["grant", "grant_roles", "app_grant"].includes(kind);

/** Whether it may let a frozen namespace go on. */
export const thaws = ({ kind }: Change): boolean => kind === "resume" || kind === "recover";

/** The one change that takes these roles from each key. */
export const withdrawalOf = (roles: Role[], keys: string[]): Change => ({
  kind: "withdraw",
  roles: inOrder(roles),
  keys,
  copyOf: null,
});

// The namespaces that this page has seen, busy or opened, so that they can be found once they are quiet.

const KEPT = 1000;

/** Names by ID, the least recently seen first. @type {Map<string, string>} */
export const seen = new Map();

/** @type {(id: string, name: string) => void} */
export function remember(id, name) {
  seen.delete(id);
  seen.set(id, name);
  if (seen.size > KEPT) seen.delete(seen.keys().next().value ?? "");
}

/** Forgets a namespace that is private now. @param {string} start The start of its ID. */
export function forget(start) {
  for (const id of seen.keys()) if (id.startsWith(start)) seen.delete(id);
}

/** The IDs that a whole ID, a name or the start of an ID may stand for. @param {string} text */
export function find(text) {
  const digits = text.toLowerCase();
  if (/^[0-9a-f]{64}$/.test(digits)) return [digits];
  const named = [...seen].filter(([, name]) => name === text).map(([id]) => id);
  return named.length ? named : [...seen.keys()].filter((id) => digits && id.startsWith(digits));
}

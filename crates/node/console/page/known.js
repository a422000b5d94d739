// The namespaces that this page has seen, busy or opened, so that they can be found once they are quiet.

const KEPT = 1000;

/** Names by ID, the least recently seen first. @type {Map<string, string>} */
const names = new Map();

/** @type {(id: string, name: string) => void} */
export function remember(id, name) {
  names.delete(id);
  names.set(id, name);
  if (names.size > KEPT) names.delete(names.keys().next().value ?? "");
}

/** The IDs that a whole ID, a name or the start of an ID may stand for. @param {string} text */
export function find(text) {
  const digits = text.toLowerCase();
  if (/^[0-9a-f]{64}$/.test(digits)) return [digits];
  const named = [...names].filter(([, name]) => name === text).map(([id]) => id);
  return named.length ? named : [...names.keys()].filter((id) => digits && id.startsWith(digits));
}

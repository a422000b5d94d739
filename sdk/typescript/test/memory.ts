/** A store in memory, whose contents a test can see and copy. */

import type { Store } from "keelway";

export const memoryStore = (values = new Map<string, Uint8Array>()): Store => ({
  get: (name) => Promise.resolve(values.get(name)),
  set: (name, value) => Promise.resolve(void values.set(name, value)),
  delete: (name) => Promise.resolve(void values.delete(name)),
  names: () => Promise.resolve([...values.keys()]),
});

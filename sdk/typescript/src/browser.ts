/** Keys and a store in IndexedDB, which the page's origin alone can use. */

import { createStore, del, get, keys, set, update, type UseStore } from "idb-keyval";
import { Key } from "./key.js";
import type { Store } from "./store.js";

interface Kept {
  secret: CryptoKey;
  public: string;
  /** Keys from before 0.7.0 get one when they are next used. */
  salter?: CryptoKey | undefined;
}

/** A table whose transactions complete only once they are on disk. Chromium's default does not wait. */
function durableTable(database: string, name: string): UseStore {
  const open = createStore(database, name);
  return (mode, work) =>
    open("readonly", ({ transaction }) =>
      work(transaction.db.transaction(name, mode, { durability: "strict" }).objectStore(name)),
    );
}

/**
 * This browser's key of that name, made at first use. Not even the page can read its secret.
 * It asks the browser not to evict the site's data, and `navigator.storage.persisted()` gives the answer.
 */
export async function browserKey(name = "default"): Promise<Key> {
  // The answer is not awaited, since a browser may ask the person first. Workers cannot ask at all.
  if ("persist" in navigator.storage) navigator.storage.persist().catch(() => false);
  const [table, fresh] = [durableTable("keelway-keys", "keys"), await Key.generate()];
  let kept: Kept = { secret: fresh.secret, public: fresh.public, salter: fresh.salter };
  // One transaction, so two tabs that start together agree on the key.
  await update<Kept>(name, (old) => (kept = { ...kept, ...old }), table);
  return new Key(kept.secret, kept.public, kept.salter);
}

export function browserStore(name = "default"): Store {
  const table = durableTable(`keelway-store-${name}`, "values");
  return {
    get: (name) => get<Uint8Array>(name, table),
    set: (name, value) => set(name, value, table),
    delete: (name) => del(name, table),
    names: () => keys<string>(table),
    lock: async (key, work) => void (await navigator.locks.request(`keelway-store-${name}/${key}`, work)),
  };
}

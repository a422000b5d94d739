/** Keys and a store in IndexedDB, which the page's origin alone can use. */

import { createStore, del, get, keys, set, update } from "idb-keyval";
import { Key } from "./key.js";
import type { Store } from "./store.js";

interface Kept {
  secret: CryptoKey;
  public: string;
}

/** This browser's key of that name, made at first use. Not even the page can read its secret. */
export async function browserKey(name = "default"): Promise<Key> {
  const [table, fresh] = [createStore("keelway-keys", "keys"), await Key.generate()];
  let kept: Kept = { secret: fresh.secret, public: fresh.public };
  // One transaction, so two tabs that start together agree on the key.
  await update<Kept>(name, (old) => (kept = old ?? kept), table);
  return new Key(kept.secret, kept.public);
}

export function browserStore(name = "default"): Store {
  const table = createStore(`keelway-store-${name}`, "values");
  return {
    get: (name) => get<Uint8Array>(name, table),
    set: (name, value) => set(name, value, table),
    delete: (name) => del(name, table),
    names: () => keys<string>(table),
  };
}

/** What `keelway fate` says of the writes that only this client can make, and after a trim. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { saved } from "keelway";
import { homeKey } from "keelway/node";
import { cli, client, home, owner } from "./network.js";

const [UNKNOWN, NOT_SO_FAR] = ["exit 4", "exit 5"];
cli("key", "new", "ben");
const ben = await homeKey("ben", home);

function fate(ns: string, id: string, ...flags: string[]): string {
  try {
    return cli("fate", ns, "--id", id, ...flags).trim();
  } catch (error) {
    return `exit ${(error as { status: number }).status}`;
  }
}

test("a write that the owners signed is found by each of them", async (t) => {
  const bus = await client(t);
  const ns = await bus.create(t.name);
  assert.equal(saved(await bus.write(ns, "alone", { key: [owner], id: "alone" })), 2);
  assert.equal(fate(ns, "alone"), "saved at 2");
  const owners = { threshold: 2, keys: [owner.public, ben.public].sort() };
  saved(await bus.change(ns, { kind: "set_owners", owners }));
  assert.equal(saved(await bus.write(ns, "together", { key: [owner, ben], id: "together" })), 4);
  for (const flags of [[], ["--key", "ben"], ["--signer", "ben"]]) {
    assert.equal(fate(ns, "together", ...flags), "saved at 4");
    assert.equal(fate(ns, "other", ...flags), NOT_SO_FAR);
  }
});

test("a search passes a trim, and does not guess at what is gone", async (t) => {
  const bus = await client(t);
  const ns = await bus.create(t.name);
  saved(await bus.grant(ns, ben.public, { id: "grant" }));
  saved(await bus.write(ns, "bid", { key: ben, id: "old" }));
  saved(await bus.change(ns, { kind: "trim", floor: 4 }));
  saved(await bus.write(ns, "bid", { key: ben, id: "new" }));
  assert.equal(fate(ns, "new", "--signer", "ben"), "saved at 5");
  assert.equal(fate(ns, "grant", "--signer", owner.public), "saved at 2");
  assert.equal(fate(ns, "old", "--signer", "ben"), UNKNOWN);
  saved(await bus.change(ns, { kind: "delete" }));
  assert.equal(fate(ns, "new", "--signer", "ben"), UNKNOWN);
});

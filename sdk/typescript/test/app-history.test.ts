import assert from "node:assert/strict";
import { test } from "node:test";
import { History } from "../src/app-history.js";
import type { Entry } from "../src/format/page.js";
import type { Change, Role } from "../src/format/types.js";

type Step = [signer: string, change: Change];

const grant = (role: Role, ...keys: string[]): Change => ({ kind: "grant", role, keys });
const fell = (...keys: string[]): Change => ({ kind: "revoke", keys, grants: { kind: "fall" } });

/** The policy of a namespace in which "owner" has an admin, whose inviter "desk" has granted two bidders. */
function after(...later: Step[]): History {
  const steps: Step[] = [
    ["owner", grant("admin", "admin")],
    ["admin", grant("inviter", "desk")],
    ["desk", grant("writer", "ann", "bob")],
    ...later,
  ];
  const creation = { kind: "create", policy: { owners: { threshold: 1, keys: ["owner"] }, changes: [] } };
  const writes = [
    { signers: { kind: "key", key: "owner" }, action: creation },
    ...steps.map(([key, change]) => ({ signers: { kind: "key", key }, action: { kind: "change", change } })),
  ];
  return new History(writes.map((write, at) => ({ ns: "lot", seq: at + 1, write }) as unknown as Entry));
}

const writers = (history: History) => ["ann", "bob"].filter((key) => history.hasRole(key, "writer"));

test("a second grant stands on the right that its issuer has gained since the first", () => {
  const coOwner: Change = { kind: "set_owners", owners: { threshold: 1, keys: ["desk", "owner"] } };
  for (const promotion of [grant("inviter", "desk"), coOwner]) {
    const history = after(["owner", promotion], ["desk", grant("writer", "ann")], ["owner", fell("admin")]);
    assert.deepEqual(writers(history), ["ann"]);
  }
});

test("a spare grant outlasts the four that fill its key's record", () => {
  const others = ["a", "b", "c"];
  const history = after(
    ["admin", grant("inviter", ...others)],
    ...[...others, "owner"].map((issuer): Step => [issuer, grant("writer", "ann")]),
    ["owner", fell("admin")],
  );
  assert.deepEqual(writers(history), ["ann"]);
});

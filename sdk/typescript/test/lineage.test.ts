import assert from "node:assert/strict";
import { test } from "node:test";
import { printPlace } from "../src/feed.js";
import { parseCursor } from "../src/reader.js";

test("a cursor is read back after any number of recoveries", () => {
  const ns = "0".repeat(64);
  for (let era = 1; era < 40; era++) {
    const lineage = Array.from({ length: era + 1 }, (_, era) => ({ era, first: era + 1 }));
    const text = printPlace(ns, { seq: 99, root: undefined, era, lineage });
    assert.equal(printPlace(ns, parseCursor(text, "the cursor").get(ns)!), text);
  }
});

/** When the nodes' word against the client's own is more than one node's fault. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Agreement } from "../src/agreement.js";

test("one node is not enough, however often it answers, unless the client knows no other", () => {
  const reachedAt = (urls: string, known: number) => {
    const agreement = new Agreement();
    return [...urls].findIndex((url) => agreement.isReachedWith(url, known)) + 1;
  };
  assert.deepEqual([reachedAt("aaaaa", 2), reachedAt("aaaaa", 4), reachedAt("aaaab", 4)], [0, 0, 5]);
  assert.deepEqual([reachedAt("aaa", 1), reachedAt("aba", 2), reachedAt("aba", 9)], [2, 2, 3]);
});

/** When the nodes' word against the client's own is more than one node's fault. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Agreement } from "../src/agreement.js";
import { Urls } from "../src/urls.js";

test("one node is not enough, however often it answers, unless the client knows no other", () => {
  const reachedAt = (urls: string, known: number) => {
    const agreement = new Agreement();
    const given = new Urls([..."abcdefghi".slice(0, known)].map((host) => `http://${host}`));
    return [...urls].findIndex((host) => agreement.isReachedWith(`http://${host}`, given)) + 1;
  };
  assert.deepEqual([reachedAt("aaaaa", 2), reachedAt("aaaaa", 4), reachedAt("aaaab", 4)], [0, 0, 5]);
  assert.deepEqual([reachedAt("aaa", 1), reachedAt("aba", 2), reachedAt("aba", 9)], [2, 2, 3]);
});

test("the only given URL is enough once the named ones have been dialled in vain", () => {
  const reachedAt = (given: string, named: number, isNamedUp = false) => {
    const [agreement, urls] = [new Agreement(), new Urls([...given].map((host) => `http://${host}`))];
    for (let at = 0; at < named; at++) urls.admit(`http://node${at}`);
    for (let answers = 0; answers < 50;) {
      const target = urls.next(0)!;
      if (isNamedUp || target.url === "http://a") urls.reached(target);
      if (target.url === "http://a" && (++answers, agreement.isReachedWith(target.url, urls))) return answers;
    }
    return Infinity;
  };
  assert.deepEqual([reachedAt("a", 1), reachedAt("aa", 3), reachedAt("a", 64)], [2, 4, 8]);
  assert.deepEqual([reachedAt("a", 3, true), reachedAt("ab", 3)], [Infinity, Infinity]);
});

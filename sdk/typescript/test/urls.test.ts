import assert from "node:assert/strict";
import { test } from "node:test";
import { Urls } from "../src/urls.js";

test("clients that share a list start at its first node, spread over the others, and try each once", () => {
  const list = ["a", "b", "c", "d"].map((host) => `http://${host}:7400`);
  const orders = Array.from({ length: 1000 }, () => {
    const urls = new Urls(list);
    const first = urls.next(0)!;
    urls.served(first);
    return [first, ...list.map(() => urls.next(0)!)].map(({ url }) => url);
  });
  for (const order of orders) {
    assert.deepEqual([order[0], ...order.slice(1, 4).sort(), order[4]], [...list, list[0]]);
  }
  assert.equal(new Set(orders.map((order) => order[1])).size, 3);
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { cli, client, texts } from "./network.js";

const { nodes } = JSON.parse(cli("dev", "status", "--json")) as { nodes: { url: string; key: string }[] };
const url = nodes[0]!.url.replace("http", "https");

test("a node with no certificate is reached over TLS by the key in its URL", async (t) => {
  const keyed = await client(t, { urls: [`${url}#${nodes[0]!.key}`] });
  const ns = await keyed.create(t.name);
  await keyed.write(ns, "sealed");
  assert.deepEqual(await texts(keyed.read(ns)), ["sealed"]);
});

test("another key, or none, is refused", async (t) => {
  const through = (url: string) => client(t, { urls: [url], timeoutMs: 2000 });
  await Promise.all([
    assert.rejects(through(`${url}#${nodes[1]!.key}`), /another key/),
    assert.rejects(through(url), /#KEY/),
  ]);
});

// An ordered writer with its own `key` stores 1,000 named writes offline. After a restart, on a round trip of 50 ms, half of them expire.
// --control also gives that key to `connect`.
import { pathToFileURL } from "node:url";
import fs from "node:fs";
const kit = (process.env.PYTHONPATH ?? "").split(":").map((at) => `${at}/userlib.mjs`).find(fs.existsSync);
const { finish, network, phoneLink, sdk } = await import(kit ? pathToFileURL(kit) : "./userlib.mjs");
const control = process.argv.includes("--control");

const net = await network();
const [key, link, store] = [await sdk.Key.generate(), await phoneLink(net.urls[0], 50), sdk.folderStore(`${net.home}/outbox`)];
const ns = await net.house.create("orders", { key });
const connect = () => sdk.connect({ urls: [link.url], network: net.id, discover: false, store, ...(control ? { key } : {}) });
const first = await connect();
link.cut();
const writer = first.writer(ns, { key });
const pending = Array.from({ length: 1000 }, (_, n) => writer.write(`order ${n}`, { id: `order ${n}` }));
while ((await store.names()).length < 1000) await new Promise((done) => setTimeout(done, 100));
first.close();
await Promise.all(pending);

link.down = false;
const [second, began, tally] = [await connect(), performance.now(), {}];
for (const { outcome, reason } of await Promise.all(second.recovered.map(({ written }) => written))) {
  const word = `${outcome} ${reason ?? ""}`.trim();
  tally[word] = (tally[word] ?? 0) + 1;
}
finish(tally.saved !== 1000, `${JSON.stringify(tally)} after ${((performance.now() - began) / 1000).toFixed(1)} s`);

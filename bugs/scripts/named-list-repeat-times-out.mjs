// A TypeScript writer that writes its list of named orders again, as docs/typescript.md invites after a restart, saves nothing new.
// 1,500 of 1,600 orders are saved already. The second run has a round trip of 50 ms. --control gives the second run new names.
import { pathToFileURL } from "node:url";
import fs from "node:fs";
const kit = (process.env.PYTHONPATH ?? "").split(":").map((at) => `${at}/userlib.mjs`).find(fs.existsSync);
const { finish, network, phoneLink, sdk } = await import(kit ? pathToFileURL(kit) : "./userlib.mjs");
const control = process.argv.includes("--control");
const [SAVED, ALL, RTT] = [Number(process.env.SAVED ?? 1500), Number(process.env.SAVED ?? 1500) + 100, Number(process.env.RTT ?? 50)];
const net = await network();
const key = await sdk.Key.generate();
async function run(url, count, prefix) {
  const client = await sdk.connect({ urls: [url], network: net.id, key, discover: false });
  const ns = await client.create("orders");
  const [writer, pending, began] = [client.writer(ns), [], performance.now()];
  try {
    for (let n = 0; n < count; n++) {
      await writer.ready();
      pending.push(writer.write(`order ${n}`, { id: `${prefix} ${n}` }));
    }
  } catch (error) {
    if (!(error instanceof sdk.WriteError)) throw error;
  }
  const tally = {};
  for (const { outcome } of await Promise.all(pending)) tally[outcome] = (tally[outcome] ?? 0) + 1;
  const seconds = ((performance.now() - began) / 1000).toFixed(1);
  client.close();
  return { tally, seconds };
}
const first = await run(net.urls[0], SAVED, "order");
if (first.tally.saved !== SAVED) throw new Error(`first run: ${JSON.stringify(first)}`);
const second = await run((await phoneLink(net.urls[0], RTT)).url, ALL, control ? "other" : "order");
finish(second.tally.saved !== ALL, `first run ${JSON.stringify(first)}, second run of ${ALL}: ${JSON.stringify(second)}`);

// A TypeScript read from "earliest" saves the place 0 for each trimmed lot that has not been fetched yet, and can then never be resumed.
// The ledger of docs/typescript.md, over 60 lots of which half are trimmed, stops after its first entry and starts again. --control trims nothing.
import { finish, network, phoneLink, sdk, sleep } from "../kits/userlib.mjs";
const control = process.argv.includes("--control");

const net = await network();
const key = await sdk.Key.generate();
const lots = Array.from({ length: 60 }, (_, n) => `lot ${n}`);
await Promise.all(lots.map(async (name, at) => {
  const ns = await net.house.create(name, { key });
  for (let n = 0; n < 5; n++) sdk.saved(await net.house.write(ns, `bid ${n}`, { key }));
  if (!control && at % 2) sdk.saved(await net.house.change(ns, { kind: "trim", floor: 4 }, { key }));
}));
const options = { urls: net.urls, network: net.id, key, store: sdk.folderStore(`${net.home}/store`) };
const booked = new Set();
async function ledger(most) {
  const client = await sdk.connect(options);
  try {
    const reader = await client.read(lots, { from: "earliest", savedAs: "ledger" });
    for await (const entry of reader) {
      if (entry.kind === "data") booked.add(`${entry.ns} ${entry.seq}`);
      await reader.save();
      if (--most === 0) break;
    }
    return "ended";
  } catch (error) {
    return error.code ?? error.message;
  } finally {
    client.close();
  }
}
await ledger(1);
const zeros = new TextDecoder().decode(await options.store.get("cursor-ledger")).split("\n").filter((line) => line.endsWith(":0")).length;
const restarts = [await ledger(Infinity), await ledger(Infinity), await ledger(Infinity)];
const all = lots.length * (control ? 5 : 4);
finish(booked.size < all, `the cursor has the place 0 for ${zeros} of 60 lots; with nothing trimmed since, three restarts gave [${restarts}] and booked ${booked.size} of ${all} bids`);

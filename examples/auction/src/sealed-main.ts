/** Three sealed bids, a copied one and a late one. */

import { connect, Key, saved } from "keelway";
import { startDevnet } from "./devnet.js";
import { newSeal, seal, unseal } from "./sealed.js";

const client = await connect((await startDevnet(3)).options);
const ns = await client.create("sealed lot");
saved(await client.change(ns, { kind: "set_open", open: true }));
const auctioneer = await newSeal();

async function bid(amount: bigint) {
  const key = await Key.generate();
  const sealed = await seal(auctioneer.publicKey, ns, key.public, amount);
  return { sealed, written: await client.write(ns, sealed, { key }) };
}

await bid(500n);
const rivals = await bid(725n);
await bid(610n);
saved(await client.write(ns, rivals.sealed, { key: await Key.generate() }));
saved(await client.change(ns, { kind: "close" }));
console.log(`a late bid is ${(await bid(900n)).written.outcome}`);

let best = { amount: 0n, seq: 0 };
for await (const entry of await client.read(ns)) {
  if (entry.kind !== "data") continue;
  const amount = await unseal(auctioneer, entry);
  console.log(
    `entry ${entry.seq}: ${entry.data.length} bytes, ${amount === undefined ? "does not open" : `$${amount}`}`,
  );
  if (amount !== undefined && amount > best.amount) best = { amount, seq: entry.seq };
}
console.log(`entry ${best.seq} wins with $${best.amount}`);
client.close();

// A revocation of over 16,384 keys whose first entry is `unknown` is reported `saved` by the documented retry loop, with the other keys never revoked.
// The link is down for 3 s, with a time-out of 2 s. The outbox has the same hole. --control leaves the link up.
import { finish, network, phoneLink, sdk, sleep } from "../kits/userlib.mjs";
const control = process.argv.includes("--control");

const net = await network();
const [owner, bidders] = [await sdk.Key.generate(), []];
for (let n = 0; n < 20_000; n++) bidders.push(await sdk.Key.generate());
const keys = bidders.map((key) => key.public);
const link = await phoneLink(net.urls[0]);
const options = { urls: [link.url], network: net.id, key: owner, discover: false };
const results = [];

for (const way of ["retry loop", "outbox"]) {
  const store = way === "outbox" ? sdk.folderStore(`${net.home}/outbox`) : undefined;
  let client = await sdk.connect({ ...options, store });
  const ns = await client.create(way);
  sdk.saved(await client.grant(ns, keys));
  if (!control) link.cut();
  let written = await client.revoke(ns, keys, { timeoutMs: control ? 30_000 : 2000 });
  const first = written.outcome;
  await sleep(1000);
  link.down = false;
  if (store) {
    client.close();
    client = await sdk.connect({ ...options, store }); // The restart.
    for (const recovered of client.recovered) if ((written = await recovered.written).outcome !== "saved") break;
  } else {
    // As in docs/typescript.md, "Writing".
    while (written.outcome === "unknown" && written.write) written = await client.submit(written.write);
  }
  const revoked = (await client.policy(ns)).filter((entry) => entry.kind === "revoke").flatMap((entry) => entry.write.action.change.keys);
  const bid = await client.write(ns, "a barred bidder's bid", { key: bidders.at(-1) });
  console.log(`${way}: revoke gave ${first}, then ${written.outcome}; ${new Set(revoked).size} of ${keys.length} keys are revoked; the last key's bid is ${bid.outcome}`);
  if (written.outcome === "saved" && bid.outcome === "saved") results.push(way);
  client.close();
}
finish(results.length > 0, results.length ? `the revocation was reported saved, and a key in its list could still bid, after: ${results.join(", ")}` : "every key of a revocation that was reported saved is barred");

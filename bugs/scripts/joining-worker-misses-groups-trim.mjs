// A worker gets only entries that its group has yet to commit, and no two hold one share (docs/groups.md).
// One worker has committed every bid of 100 lots. A TypeScript worker starts on a slow link, just as the first one trims
// the group's log for the first time. The newcomer finds no places, and gets its lots again from entry 1.
// Cause: `GroupLog.read` (group/log.ts) notes the floor before its first page. A feed from `earliest` may still move
// (feed.ts, `mayMove`), so with a noted floor of 0 it builds a ledger from the entries after the trim, with no snapshot.
// With --control the trim comes before the newcomer starts.
import { finish, network, phoneLink, sdk, sleep } from "../kits/userlib.mjs";
const control = process.argv.includes("--control");

const net = await network();
const key = await sdk.Key.generate();
const client = await sdk.connect({ urls: net.urls, network: net.id, key });
await client.create("house");
const lots = [];
for (let n = 0; n < 100; n++) lots.push(await client.app("house").create(`lot ${n}`));
const options = { app: "house", follow: true, leaseMs: 600_000 };
const first = await client.join("books", options);
const booked = new Set();
(async () => {
  for await (const { entries } of first) for (const { ns, seq } of entries) booked.add(`${ns}:${seq}`);
})();

async function bid() {
  await Promise.all(lots.map((lot) => client.write(lot, "bid")));
  while ((await client.lag("books", { app: "house" })).total > 0) await sleep(20);
}
const log = async () => {
  const entries = [];
  for await (const entry of await client.read(first.group, { from: "earliest" })) entries.push(entry);
  return entries;
};
const bidUntilTrim = async () => {
  while ((await log())[0].seq === 1) await bid();
};
// Workers trim the log once it passes 1 MiB.
while ((await log()).reduce((bytes, { data }) => bytes + 200 + data.length, 0) < (1 << 20) - 30_000) await bid();
if ((await log())[0].seq > 1) throw new Error("the log was trimmed too early");

const link = await phoneLink(net.urls[0], 1000);
const far = await sdk.connect({ urls: [link.url], network: net.id, key, discover: false });
const second = await far.join("books", options);
// The newcomer looks at entry 1, which has the group's name, and asks for the log two round trips later.
const hasLooked = new Promise((done) => link.sockets.forEach((socket) => socket.on("data", (bytes) => bytes.includes("group/app/") && done())));
if (control) await bidUntilTrim();
const committed = new Set(booked);
let [again, shares] = [0, 0];
(async () => {
  for await (const { entries, claim } of second) {
    again += entries.filter(({ ns, seq }) => committed.has(`${ns}:${seq}`)).length;
    shares = Math.max(shares, claim.shares.length);
  }
})();
if (!control) await hasLooked.then(bidUntilTrim);
for (let round = 0; round < 30 && again === 0; round++) await Promise.all([sleep(1000), ...lots.map((lot) => client.write(lot, "bid"))]);
await sleep(10_000);
if (shares === 0) throw new Error("the newcomer got no batch");
finish(again > 0, `the newcomer worked on ${shares} shares, and got ${again} of the ${committed.size} entries that were committed before it came`);

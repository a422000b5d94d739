// A consumer of an app gets each entry after its places, or is told of the loss (docs/groups.md, "After a trim").
// A group has dealt with one lot. That lot gets a second bid, and a second lot is listed and gets one. A TypeScript worker
// starts on a slow link, and the owner trims the catalog just then. The worker gets neither bid, calls the owner's last lot
// `foreign`, and moves the group's mark past the trim. So no worker and no lag ever tells of the second lot.
// Cause: `Catalog.open` (app-catalog.ts) notes the floor before its first page. A feed from `earliest` may still move
// (feed.ts, `mayMove`), so the catalog passes over trimmed listings and takes itself to have no gap.
// With --control the trim comes before the worker starts.
import { finish, network, phoneLink, sdk } from "../kits/userlib.mjs";
const control = process.argv.includes("--control");

const net = await network();
const key = await sdk.Key.generate();
const client = await sdk.connect({ urls: net.urls, network: net.id, key });
async function work(client) {
  const [bids, errors] = [[], []];
  for await (const { entries } of await client.join("books", { app: "house", onError: ({ code }) => errors.push(code) }))
    for (const { kind, text } of entries) if (kind === "data") bids.push(text);
  return { bids, errors };
}
const bid = async (name, text) => sdk.saved(await client.write(await client.app("house").create(name), text));

await client.create("house");
await bid("old lot", "first bid");
await work(client);
await bid("old lot", "second bid");
await bid("new lot", "new lot's bid");
const floor = (await client.head("house")).lastSeq + 1;
await client.app("house").create("last lot");
const trim = async () => sdk.saved(await client.change("house", { kind: "trim", floor }));

const link = await phoneLink(net.urls[0], 500);
const far = await sdk.connect({ urls: [link.url], network: net.id, key, discover: false });
// The worker looks at the catalog's entry 1, which has its name, and asks for the listings a round trip later.
const hasLooked = new Promise((done) => link.sockets.forEach((socket) => socket.on("data", (bytes) => bytes.includes("house") && done())));
if (control) await trim();
else void hasLooked.then(trim);
const [one, two] = [await work(far), await work(client)];
const { behind } = await client.lag("books", { app: "house" });
const isTold = [...one.errors, ...two.errors].includes("trimmed") || behind.size > 0;
const isSilent = !isTold && ![...one.bids, ...two.bids].includes("new lot's bid");
finish(isSilent, `the worker got ${JSON.stringify(one)}, the next one ${JSON.stringify(two)}, and the lag names ${behind.size} namespaces`);

// An app's ban holds in every namespace, or fails and says so, also after a trim of the catalog (docs/rooms.md).
// A TypeScript client on a slow link bans a bidder, and the catalog is trimmed just as the sweep begins to read it.
// `app.revoke` succeeds, and the bidder's next bid is saved.
// Cause: `Sweeper.listings` (app-sweep.ts) notes the floor before its first page. A feed from `earliest` may still move
// (feed.ts, `mayMove`), so the sweep finds no listing and no trim. With --control the trim comes first, and the call throws.
import { finish, network, phoneLink, sdk } from "../kits/userlib.mjs";
const control = process.argv.includes("--control");

const net = await network();
const [key, cheat] = [await sdk.Key.generate(), await sdk.Key.generate()];
const client = await sdk.connect({ urls: net.urls, network: net.id, key });
await client.create("house");
const lot = await client.app("house").create("lot");
await client.app("house").grant(cheat.public);
const trim = async () => sdk.saved(await client.change("house", { kind: "trim", floor: (await client.head("house")).lastSeq + 1 }));

const link = await phoneLink(net.urls[0], 500);
const far = await sdk.connect({ urls: [link.url], network: net.id, key, discover: false });
// The catalog's name comes twice with its policy, and then with the sweep's look at entry 1.
let looks = 0;
link.sockets.forEach((socket) => socket.on("data", (bytes) => bytes.includes("house") && ++looks === 3 && !control && trim()));
if (control) await trim();
const failure = await far.app("house").revoke(cheat.public).catch((error) => error.code ?? error.message);
const { outcome } = await client.write(lot, "bid", { key: cheat });
finish(!failure && outcome === "saved", `the ban ${failure ? `throws ${failure}` : "succeeds"}, and the banned key's bid is ${outcome}`);

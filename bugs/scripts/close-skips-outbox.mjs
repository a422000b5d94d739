// Writes that are still being signed when `client.close()` is called never reach the outbox, so no restart sends them.
// A program takes 50 bids and shuts down, as a SIGTERM handler would. --control lets 500 ms pass before it closes, with the link down.
import { finish, network, phoneLink, sdk, sleep } from "../kits/userlib.mjs";
const control = process.argv.includes("--control");

const net = await network();
const link = await phoneLink(net.urls[0]);
const options = { urls: [link.url], network: net.id, key: await sdk.Key.generate(), discover: false, store: sdk.folderStore(`${net.home}/outbox`) };
let client = await sdk.connect(options);
await client.create("lot");
if (control) link.cut();
const pending = Array.from({ length: 50 }, (_, n) => client.write("lot", `bid ${n}`));
if (control) await sleep(500);
client.close();
const outcomes = new Set((await Promise.all(pending)).map(({ outcome }) => outcome));
await sleep(1000);
link.down = false;

client = await sdk.connect(options);
await Promise.all(client.recovered.map(({ written }) => written));
let bids = 0;
for await (const entry of await client.read("lot")) bids += entry.kind === "data";
finish(bids < 50, `50 writes were open at close and ended ${[...outcomes]}; the restart recovered ${client.recovered.length}, and the log holds ${bids}`);

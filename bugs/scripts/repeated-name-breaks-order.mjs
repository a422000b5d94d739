// In a TypeScript ordered writer, a name that is repeated with the same content cuts the chain: later writes land though earlier ones did not.
// An upstream queue delivers order 17 twice. The link is down for longer than order 18's lifetime. --control has no repeat.
import { finish, network, phoneLink, sdk, sleep } from "../kits/userlib.mjs";
const control = process.argv.includes("--control");

const net = await network();
const link = await phoneLink(net.urls[0]);
const client = await sdk.connect({ urls: [link.url], network: net.id, key: await sdk.Key.generate(), discover: false });
await client.create("lot");
const writer = client.writer("lot", { lifetimeMs: 6000 });
const pending = new Map();
const place = (order) => pending.set(order, writer.write(`order ${order}`, { id: `order ${order}` }));
place(17);
await writer.flush();
link.cut();
place(18);
await sleep(5000);
if (!control) place(17);
place(19);
await sleep(1500);
link.down = false;
await writer.flush();
const told = await Promise.all([18, 19].map(async (order) => (await pending.get(order)).outcome));
await sleep(1000);
const log = [];
for await (const entry of await client.read("lot")) if (entry.kind === "data") log.push(entry.text);
const isPrefix = log.every((text, at) => text === `order ${17 + at}`);
finish(!isPrefix, `one writer was given orders 17, 18${control ? "" : ", 17 again"} and 19; 18 and 19 were told [${told}], and the log holds [${log}]`);

// An ordered writer makes order 1, a repeat of the saved order 0, and order 2, while its link is down. All end `unknown`, and each is
// submitted again with the loop of docs/typescript.md. Order 1 has expired by then, and order 2 lands. --control has no repeat.
import { finish, network, phoneLink, sdk, sleep } from "../kits/userlib.mjs";
const control = process.argv.includes("--control");
const net = await network();
const [link, key] = [await phoneLink(net.urls[0]), await sdk.Key.generate()];
const client = await sdk.connect({ urls: [link.url], network: net.id, key, discover: false });
await client.create("orders");
const writer = client.writer("orders");
const place = async (order) => {
  let written = await writer.write(`order ${order}`, { id: `order ${order}` });
  while (written.outcome === "unknown" && written.write) written = await client.submit(written.write);
  return `${order}: ${written.outcome} ${written.seq ?? written.reason}`;
};
await place(0);
link.cut();
const told = [place(1)];
await sleep(20_000);
if (!control) told.push(place(0));
told.push(place(2));
await sleep(13_000);
link.down = false;
console.log(await Promise.all(told));
const orders = [];
for await (const entry of await client.read("orders")) if (entry.kind === "data") orders.push(Number(entry.text.slice(6)));
finish(orders.some((order, at) => order !== at), `the log has the orders ${orders}`);

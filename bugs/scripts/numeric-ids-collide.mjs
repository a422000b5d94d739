// In the TypeScript client every `id` that is a number, such as an order number from JSON, is the same ID. Later orders are told `saved` and are in no log.
// Throwing for such an ID is fine too. --control gives the same numbers as strings.
import { finish, network, phoneLink, sdk, sleep } from "../kits/userlib.mjs";
const control = process.argv.includes("--control");

const { house } = await network();
await house.create("lot");
const orders = JSON.parse('[{"id": 17, "bid": 100}, {"id": 18, "bid": 100}, {"id": 19, "bid": 120}]');
const told = [];
for (const { id, bid } of orders) {
  try {
    const { outcome, seq, reason } = await house.write("lot", `bid ${bid}`, { id: control ? String(id) : id });
    told.push(`${outcome} ${seq ?? reason}`);
  } catch {
    // A bad argument: nothing was promised.
  }
}
let bids = 0;
for await (const entry of await house.read("lot")) bids += entry.kind === "data";
finish(bids !== told.length, `orders 17, 18 and 19 were told [${told.join(", ")}], and the log holds ${bids} of them`);

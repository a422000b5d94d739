/** Runs one lot with simulated bidders. The page stays up until Ctrl-C. */

import { parseArgs } from "node:util";
import { profile } from "keelway/node";
import { simulateCrowd } from "./crowd.js";
import { startDevnet } from "./devnet.js";
import { openHouse } from "./house.js";
import { dollars } from "./rules.js";

const { values } = parseArgs({
  options: {
    bidders: { type: "string", default: "8" },
    seconds: { type: "string", default: "180" },
    port: { type: "string", default: "8080" },
    profile: { type: "string" },
  },
});

function number(flag: "bidders" | "seconds" | "port", most: number): number {
  if (/^\d+$/.test(values[flag]) && Number(values[flag]) <= most) return Number(values[flag]);
  throw new RangeError(`--${flag} takes a whole number up to ${most}`);
}

const [bidders, seconds, port] = [number("bidders", 200), number("seconds", 86_400), number("port", 65_535)];
const { options, nodes } = values.profile
  ? { options: await profile(values.profile), nodes: [] }
  : await startDevnet(5);
const house = await openHouse(options, seconds, port);
console.log(`Bid at ${house.url} in the next ${seconds} s.`);
if (nodes.length > 0) console.log("The auction goes on if you kill any two of its nodes:");
for (const { url, pid } of nodes) console.log(`  ${url}  kill -9 ${pid}`);

const [{ leads, bids }] = await Promise.all([house.result, simulateCrowd(house.url, bidders)]);
const sale =
  leads[0] &&
  `Sold to ${JSON.stringify(leads[0].name)} for ${dollars(leads[0].amount)}, the best of ${bids} bids.`;
console.log(sale ?? "Not sold.", "Ctrl-C ends the auction house.");

/** Runs one lot with simulated bidders. The page stays up until Ctrl-C. */

import { Command, InvalidArgumentError } from "commander";
import { profile } from "keelway/node";
import { simulateCrowd } from "./crowd.js";
import { startDevnet } from "./devnet.js";
import { openHouse } from "./house.js";
import { dollars } from "./rules.js";

const upTo = (most: number) => (text: string) => {
  if (/^\d+$/.test(text) && Number(text) <= most) return Number(text);
  throw new InvalidArgumentError(`Give a whole number up to ${most}.`);
};

const program = new Command("start")
  .description("Runs one lot with simulated bidders, and serves its page.")
  .option("--bidders <count>", "simulated bidders", upTo(200), 8)
  .option("--seconds <count>", "when the lot closes", upTo(86_400), 180)
  .option("--extend <seconds>", "how long a bid keeps the lot open", upTo(600), 10)
  .option("--port <number>", "the page's port, on loopback", upTo(65_535), 8080)
  .option("--profile <name>", "use this profile's network and key, and start no nodes")
  .parse();
const { bidders, seconds, extend, port, ...chosen } = program.opts<{
  bidders: number;
  seconds: number;
  extend: number;
  port: number;
  profile?: string;
}>();
const fail = (error: Error) => program.error(`error: ${error.message}`);

const { options, nodes, home } = chosen.profile
  ? { options: await profile(chosen.profile).catch(fail), nodes: [], home: "" }
  : await startDevnet(5).catch(fail);
const house = await openHouse(options, seconds, port, extend).catch(fail);
console.log(`Bid at ${house.url} in the next ${seconds} s.`);
if (nodes.length > 0) console.log("The auction goes on if you kill any two of its nodes:");
for (const { name, url, pid } of nodes) console.log(`  ${name}  ${url}  kill -9 ${pid}`);
if (home)
  console.log(`To start one again: ${process.env.KEELWAY_BIN ?? "keelway"} --home ${home} dev start NAME`);

const [{ leads, bids }] = await Promise.all([house.result, simulateCrowd(house.url, bidders)]);
const sale =
  leads[0] &&
  `Sold to ${JSON.stringify(leads[0].name)} for ${dollars(leads[0].amount)}, the best of ${bids} bids.`;
console.log(sale ?? "Not sold.", "Ctrl-C ends the auction house.");

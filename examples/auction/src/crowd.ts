/** Simulated bidders. Each has its own key and connection, and signs up as a page does. */

import { randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { connect, Key } from "keelway";
import { Bidder, fetchVenue } from "./bidder.js";
import { lowestBid, type Price } from "./rules.js";

/** About how long passes between the crowd's bids, whatever its size. */
const CROWD_PAUSE_MS = 1500;

/** Bids now and then, up to a budget, until the lot is closed. */
async function simulate(site: string, name: string, pauseMs: number): Promise<void> {
  const [venue, key] = await Promise.all([fetchVenue(site), Key.generate()]);
  const client = await connect({ urls: venue.urls, network: venue.network, key });
  const bidder = new Bidder(site, venue, client, key.public);
  const budgetSteps = randomInt(40, 200);
  let price: Price | undefined;
  const watch = async () => {
    for await (const latest of bidder.prices()) price = latest;
  };
  const bid = async () => {
    for (;;) {
      await sleep(randomInt(2 * pauseMs), undefined, { ref: false });
      if (price?.closed) return;
      if (!price || price.leads[0]?.key === key.public) continue;
      const { opening, step } = price.lot;
      const amount = lowestBid(price) + step * randomInt(3);
      if (amount > opening + step * budgetSteps) continue;
      // Signing up needs the web server. If that fails, the next turn tries again.
      await bidder
        .bid({ name, amount })
        .catch((error) => console.warn(`${name} could not bid: ${String(error)}`));
    }
  };
  await Promise.race([watch(), bid()]).finally(() => client.close());
}

export async function simulateCrowd(site: string, count: number): Promise<void> {
  await Promise.all(
    Array.from({ length: count }, (_, at) => simulate(site, `Bot ${at + 1}`, count * CROWD_PAUSE_MS)),
  );
}

/** One lot from start to end: its namespaces, its web server and its auctioneer. */

import { connect, Key, type Options } from "keelway";
import { conduct, hammer, openLot } from "./auctioneer.js";
import { serve } from "./server.js";

const LOT = {
  title: "Brass ship's sextant",
  description: "Late nineteenth century, with two telescopes and its mahogany case.",
  opening: 400,
  step: 10,
};

/** However long bids keep coming, a lot ends this long after its time. */
const OVERTIME_MS = 600_000;

/** `options.key` owns the lot. The web server gets a key of its own, which ranks only as an inviter. */
export async function openHouse(options: Options, seconds: number, port: number, extendSeconds = 0) {
  const [client, inviter] = await Promise.all([connect(options), Key.generate()]);
  const [closesAt, extendMs] = [client.time() + 1000 * seconds, 1000 * extendSeconds];
  const lot = { ...LOT, closesAt, ...(extendMs > 0 && { extendMs, closesBy: closesAt + OVERTIME_MS }) };
  const room = await openLot(client, `lot-${lot.closesAt}`, lot, inviter.public);
  const venue = { urls: [options.urls].flat(), network: options.network, ...room };
  const server = await serve(venue, inviter, () => client.time(), port);
  return {
    url: server.url,
    room,
    result: conduct(client, room),
    hammer: () => hammer(client, room),
    close: () => (server.close(), client.close()),
  };
}

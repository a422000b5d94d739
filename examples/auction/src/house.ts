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

/** `options.key` owns the lot. The web server gets a key of its own, which ranks only as an inviter. */
export async function openHouse(options: Options, seconds: number, port: number) {
  const [client, inviter] = await Promise.all([connect(options), Key.generate()]);
  const lot = { ...LOT, closesAt: client.time() + 1000 * seconds };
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

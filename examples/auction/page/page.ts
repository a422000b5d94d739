/** A bidder's page. It signs with a key that never leaves the browser, and talks to the nodes itself. */

import { connect, type Written } from "keelway";
import { browserKey, browserStore } from "keelway/browser";
import { Bidder, fetchVenue } from "../src/bidder.js";
import { dollars, HIGHEST_AMOUNT, lowestBid, NAME_LENGTH, parseBid, type Price } from "../src/rules.js";
import { History, type Mine } from "./history.js";
import { element, showClock, showConnection, showLatest, showMine, showPrice, showTrouble } from "./view.js";

const BIDS_SHOWN = 6;
const CLOCK_EVERY_MS = 250;

const [name, amount] = [element<HTMLInputElement>("#name"), element<HTMLInputElement>("#amount")];
const button = element<HTMLButtonElement>("button");

function describe(written: Written): Omit<Mine, "amount"> {
  if (written.outcome === "saved") return { seq: written.seq };
  if (written.outcome !== "refused") return { trouble: "Not confirmed. It may still count" };
  // The same amount was already saved, under another spelling of the bidder's name.
  if (written.reason === "conflict") return { seq: written.at };
  if (written.reason === "expired") return { trouble: "Not placed: it did not arrive in time" };
  if (written.reason === "closed") return { trouble: "Too late: the lot had closed" };
  return { trouble: `Not placed: ${written.reason.replaceAll("_", " ")}` };
}

async function main(): Promise<void> {
  const [venue, key] = await Promise.all([fetchVenue(""), browserKey()]);
  const client = await connect({ ...venue, key, store: browserStore(), onStatus: showConnection });
  const history = new History(venue.bids, draw);
  const hasBid = () => history.bids.some(({ seq }) => seq);
  const bidder = new Bidder("", venue, client, key.public, hasBid());
  let price: Price | undefined;
  /** The amount that this tab sent last. */
  let latest: number | undefined;

  function draw(): void {
    if (!price) return;
    showPrice(price, key.public, hasBid());
    showMine(history.bids.slice(0, BIDS_SHOWN), price);
    if (latest !== undefined) showLatest(history.bid(latest), price);
    showClock(price, client.time());
    // Only the person ever sets the amount. One that the price has passed is held back by `min`.
    amount.min = String(lowestBid(price));
    amount.placeholder = `${lowestBid(price)} or more`;
  }

  /** Shows a bid until its fate is known. */
  async function track(amount: number, pending: Promise<Written>): Promise<void> {
    history.start((latest = amount));
    try {
      let written = await pending;
      while (written.outcome === "unknown" && written.write) written = await client.submit(written.write);
      history.finish({ amount, ...describe(written) });
    } catch (error) {
      history.finish({ amount, trouble: `Not sent: ${(error as Error).message}` });
    }
  }

  name.maxLength = NAME_LENGTH;
  name.value = localStorage.getItem("name") ?? "";
  amount.max = String(HIGHEST_AMOUNT);
  amount.oninput = () => (button.textContent = amount.value ? `Bid ${dollars(amount.valueAsNumber)}` : "Bid");
  element("form").onsubmit = (event) => {
    event.preventDefault();
    localStorage.setItem("name", name.value);
    const bid = { name: name.value, amount: amount.valueAsNumber };
    void track(bid.amount, bidder.bid(bid));
  };

  for (const { ns, data, written } of client.recovered) {
    const bid = ns === venue.bids ? parseBid(new TextDecoder().decode(data)) : undefined;
    if (bid) void track(bid.amount, written);
  }
  setInterval(() => price && showClock(price, client.time()), CLOCK_EVERY_MS);
  for await (price of bidder.prices()) draw();
}

main().catch(showTrouble);

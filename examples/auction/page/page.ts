/** A bidder's page. It signs with a key that never leaves the browser, and talks to the nodes itself. */

import { connect, type Written } from "keelway";
import { browserKey, browserStore } from "keelway/browser";
import { Bidder, fetchVenue } from "../src/bidder.js";
import { dollars, HIGHEST_AMOUNT, lowestBid, NAME_LENGTH, parseBid, type Price } from "../src/rules.js";
import { element, type Mine, showClock, showConnection, showMine, showPrice, showTrouble } from "./view.js";

const BIDS_SHOWN = 6;
const CLOCK_EVERY_MS = 250;

const [name, amount] = [element<HTMLInputElement>("#name"), element<HTMLInputElement>("#amount")];
const button = element<HTMLButtonElement>("button");

function describe(written: Written): Omit<Mine, "amount"> {
  if (written.outcome === "saved") return { seq: written.seq };
  if (written.outcome !== "refused") return { trouble: "Not confirmed. It may still count" };
  if (written.reason === "closed") return { trouble: "Too late: the lot had closed" };
  return { trouble: `Not placed: ${written.reason.replaceAll("_", " ")}` };
}

async function main(): Promise<void> {
  const [venue, key] = await Promise.all([fetchVenue(""), browserKey()]);
  const client = await connect({ ...venue, key, store: browserStore(), onStatus: showConnection });
  const bidder = new Bidder("", venue, client, key.public);
  const history = `bids ${venue.bids}`;
  const mine = JSON.parse(localStorage.getItem(history) ?? "[]") as Mine[];
  let price: Price | undefined;

  /** Shows a bid until its fate is known. If the page is reloaded first, the outbox brings it back. */
  async function track(amount: number, pending: Promise<Written>): Promise<void> {
    const bid: Mine = { amount };
    mine.unshift(bid);
    mine.splice(BIDS_SHOWN);
    showMine(mine, price);
    try {
      let written = await pending;
      while (written.outcome === "unknown" && written.write) written = await client.submit(written.write);
      Object.assign(bid, describe(written));
    } catch (error) {
      bid.trouble = `Not sent: ${(error as Error).message}`;
    }
    localStorage.setItem(history, JSON.stringify(mine.filter(({ seq, trouble }) => seq ?? trouble)));
    showMine(mine, price);
  }

  /** Offers the lowest bid, unless the person is typing an amount or has typed a higher one. */
  function suggest(): void {
    if (!price) return;
    amount.min = String(lowestBid(price));
    if (document.activeElement !== amount && !(amount.valueAsNumber >= lowestBid(price)))
      amount.value = amount.min;
    button.textContent = amount.value ? `Bid ${dollars(amount.valueAsNumber)}` : "Bid";
  }

  [name.maxLength, name.value, amount.max] = [
    NAME_LENGTH,
    localStorage.getItem("name") ?? "",
    `${HIGHEST_AMOUNT}`,
  ];
  amount.oninput = suggest;
  element("form").onsubmit = (event) => {
    event.preventDefault();
    localStorage.setItem("name", name.value);
    button.disabled = true;
    amount.blur();
    const bid = { name: name.value, amount: amount.valueAsNumber };
    void track(bid.amount, bidder.bid(bid)).finally(() => (button.disabled = false));
  };

  for (const { ns, data, written } of client.recovered) {
    const bid = ns === venue.bids ? parseBid(new TextDecoder().decode(data)) : undefined;
    if (bid) void track(bid.amount, written);
  }
  setInterval(() => price && showClock(price, client.time()), CLOCK_EVERY_MS);
  for await (price of bidder.prices()) {
    showPrice(
      price,
      key.public,
      mine.some(({ seq }) => seq),
    );
    showMine(mine, price);
    showClock(price, client.time());
    suggest();
  }
}

main().catch(showTrouble);

/** A bidder's page. It signs with a key that never leaves the browser, and talks to the nodes itself. */

import { connect, type Written } from "keelway";
import { browserKey, browserStore } from "keelway/browser";
import { Bidder, fetchVenue } from "../src/bidder.js";
import {
  type Bid,
  dollars,
  isPlain,
  HIGHEST_AMOUNT,
  lowestBid,
  NAME_LENGTH,
  parseBid,
  type Price,
} from "../src/rules.js";
import { History, type Mine } from "./history.js";
import {
  element,
  showClock,
  showConnection,
  showLatest,
  showMine,
  showName,
  showStall,
  showPrice,
  showTrouble,
} from "./view.js";

const CLOCK_EVERY_MS = 250;

const [name, amount] = [element<HTMLInputElement>("#name"), element<HTMLInputElement>("#amount")];
const button = element<HTMLButtonElement>("button");

function describe(written: Written): Omit<Mine, keyof Bid> {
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
    showName(history.name);
    showMine(history.bids, price);
    const last = latest === undefined ? undefined : history.bid(latest);
    if (last) showLatest(last, price);
    showClock(price, client.time());
    // Only the person ever sets the amount. One that the price has passed is held back by `min`.
    amount.min = String(lowestBid(price));
    amount.placeholder = `${lowestBid(price)} or more`;
  }

  /** Shows a bid until its fate is known. It is recorded before anything is sent, so a reload cannot lose it. */
  async function track(bid: Bid, send = () => bidder.bid(bid)): Promise<void> {
    latest = bid.amount;
    history.record(bid);
    try {
      let written = await send();
      while (written.outcome === "unknown" && written.write) written = await client.submit(written.write);
      history.record({ ...bid, ...describe(written) });
    } catch (error) {
      history.record({ ...bid, trouble: `Not sent: ${(error as Error).message}` });
    }
  }

  name.maxLength = NAME_LENGTH;
  name.value = localStorage.getItem("name") ?? "";
  name.oninput = () => name.setCustomValidity(isPlain(name.value) ? "" : "Leave out invisible characters.");
  // The wheel would change a focused amount as the page scrolls.
  amount.onwheel = () => amount.blur();
  amount.max = String(HIGHEST_AMOUNT);
  amount.oninput = () => (button.textContent = amount.value ? `Bid ${dollars(amount.valueAsNumber)}` : "Bid");
  element("form").onsubmit = (event) => {
    event.preventDefault();
    localStorage.setItem("name", name.value);
    void track({ name: history.name ?? name.value.trim(), amount: amount.valueAsNumber });
  };

  const unsettled = new Map(
    history.bids.filter((bid) => !bid.seq && !bid.trouble).map((bid) => [bid.amount, bid]),
  );
  for (const { ns, data, written } of client.recovered) {
    const bid = ns === venue.bids ? parseBid(new TextDecoder().decode(data)) : undefined;
    if (!bid) continue;
    unsettled.delete(bid.amount);
    void track(bid, () => written);
  }
  // These had not reached the outbox, or another tab is sending them. Either way a bid counts once.
  for (const bid of unsettled.values()) void track(bid);
  void bidder.watchNodes(showStall);
  setInterval(() => price && showClock(price, client.time()), CLOCK_EVERY_MS);
  for await (price of bidder.prices()) draw();
}

main().catch(showTrouble);

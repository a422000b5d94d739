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
import { openTab, whenClosed } from "./tabs.js";
import {
  element,
  showClock,
  showConnection,
  showHealth,
  showLatest,
  showMine,
  showName,
  showPrice,
  showTrouble,
} from "./view.js";

const CLOCK_EVERY_MS = 250;

const [name, amount] = [element<HTMLInputElement>("#name"), element<HTMLInputElement>("#amount")];
const button = element<HTMLButtonElement>("button");

const NOT_SENT = "Not sent: the auction house is out of reach or busy. Try again";
const REFUSALS: Record<string, string> = {
  expired: "Not placed: it was not accepted in time. Try again",
  invitation_expired: "Not placed: it was not accepted in time. Try again",
  closed: "Too late: the lot had closed",
  revoked: "Not placed: the house has barred you",
};

function describe(settled: Written): Omit<Mine, keyof Bid> {
  if (settled.outcome === "saved") return { seq: settled.seq };
  if (settled.outcome !== "refused") return { trouble: NOT_SENT };
  // The same amount was already saved, under another spelling of the bidder's name.
  if (settled.reason === "conflict") return { seq: settled.at };
  return { trouble: REFUSALS[settled.reason] ?? "Not placed: the house refused it" };
}

async function main(): Promise<void> {
  const [venue, key, tab] = await Promise.all([fetchVenue(""), browserKey(), openTab()]);
  const client = await connect({ ...venue, key, store: browserStore(), onStatus: showConnection });
  const history = new History(venue.bids, () => {
    draw();
    watchTabs();
  });
  const highest = () => history.bids.find(({ seq }) => seq)?.amount;
  const bidder = new Bidder("", venue, client, key.public, highest() !== undefined);
  let price: Price | undefined;
  /** The amount that this tab sent last. */
  let latest: number | undefined;

  function draw(): void {
    if (!price) return;
    showPrice(price, key.public, highest());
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
    history.record({ ...bid, tab });
    try {
      history.record({ ...bid, ...describe(await bidder.settle(await send())) });
    } catch (error) {
      console.warn(error);
      history.record({ ...bid, trouble: NOT_SENT });
    }
  }

  /** Takes over the bids of a tab that closes while they are on their way. Each still counts once. */
  function watchTabs(): void {
    for (const { tab: other } of history.bids) {
      if (other === undefined || other === tab) continue;
      whenClosed(other, () => {
        for (const { name, amount } of history.bids.filter((bid) => bid.tab === other))
          void track({ name, amount });
      });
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

  for (const { ns, data, written } of client.recovered) {
    const bid = ns === venue.bids ? parseBid(new TextDecoder().decode(data)) : undefined;
    if (bid) void track(bid, () => written);
  }
  watchTabs();
  void bidder.watch(showHealth);
  setInterval(() => price && showClock(price, client.time()), CLOCK_EVERY_MS);
  for await (price of bidder.prices()) draw();
}

main().catch(showTrouble);

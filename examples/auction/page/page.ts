/** A bidder's page. It signs with a key that never leaves the browser, and talks to the nodes itself. */

import { type Client, connect, type Options, type Written } from "keelway";
import { browserKey, browserStore } from "keelway/browser";
import { BID_LIFETIME_MS, Bidder, fetchVenue } from "../src/bidder.js";
import {
  type Bid,
  dollars,
  eraOf,
  isPlain,
  HIGHEST_AMOUNT,
  lowestBid,
  NAME_LENGTH,
  type Price,
} from "../src/rules.js";
import { type Fate, History } from "./history.js";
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
  TRY_AGAIN,
} from "./view.js";

const CLOCK_EVERY_MS = 250;
const CONNECT_AGAIN_MS = 1_000;

const [name, amount] = [element<HTMLInputElement>("#name"), element<HTMLInputElement>("#amount")];
const button = element<HTMLButtonElement>("button");

const NOT_SENT = `Not sent: the auction house is out of reach or busy${TRY_AGAIN}`;
const LAPSED = `Not placed: it was not accepted in time${TRY_AGAIN}`;
const LAPSED_AND_CLOSED = "Not placed: it was not accepted in time, and the lot is now closed";
const WITHDRAWN = "Not placed: the house has withdrawn your right to bid";
const LOST = "Not placed: a recovery of the lot has lost it";
const REFUSALS: Record<string, string> = {
  expired: LAPSED,
  invitation_expired: LAPSED,
  seq_passed: LAPSED,
  closed: "Too late: the lot had closed",
  revoked: "Not placed: the house has barred you",
};

/** A closed lot refuses every bid as closed, also one that `hasLapsed` long before that. */
function describe(settled: Written, hasLapsed = false): Fate {
  if (settled.outcome === "saved") return { seq: settled.seq, era: settled.era ?? 0 };
  if (settled.reason === "withdrawn") return { trouble: WITHDRAWN };
  if (settled.outcome !== "refused") return { trouble: NOT_SENT };
  if (settled.reason === "closed" && hasLapsed) return { trouble: LAPSED_AND_CLOSED };
  // The same amount was already saved, in other bytes.
  if (settled.reason === "conflict") return { seq: settled.at };
  return { trouble: REFUSALS[settled.reason] ?? "Not placed: the house refused it" };
}

/** Waits for as long as no node answers. */
async function connectPatiently(options: Options): Promise<Client> {
  for (;;) {
    try {
      return await connect(options);
    } catch (error) {
      if (error instanceof TypeError) throw error;
      console.warn(error);
      await new Promise((resolve) => setTimeout(resolve, CONNECT_AGAIN_MS));
    }
  }
}

async function main(): Promise<void> {
  const [venue, key, tab] = await Promise.all([fetchVenue(""), browserKey(), openTab()]);
  let changed = () => showMine(history.bids, { me: key.public });
  const history = new History(venue.bids, () => changed());
  // The bids are this browser's own record, so they are shown even if no node answers.
  changed();
  const client = await connectPatiently({
    urls: venue.urls,
    network: venue.network,
    key,
    store: browserStore(),
    onStatus: showConnection,
  });
  const highest = () => history.bids.find(({ seq }) => seq)?.amount;
  const bidder = new Bidder("", venue, client, key.public, highest() !== undefined);
  let price: Price | undefined;
  /** The amount that this tab sent last. */
  let latest: number | undefined;
  /** The era whose recovery this tab has checked the saved bids against. */
  let era = 0;

  /** Draws what the passing of time changes. */
  function tick(): void {
    const scene = { me: key.public, now: client.time(), price };
    showMine(history.bids, scene);
    const last = latest === undefined ? undefined : history.bid(latest);
    if (last) showLatest(last, scene);
    if (price) showClock(price, scene.now);
  }

  function draw(): void {
    tick();
    if (!price) return;
    showPrice(price, key.public, highest());
    showName(history.name);
    // Only the person ever sets the amount. One that the price has passed is held back by `min`.
    amount.min = String(lowestBid(price));
    amount.placeholder = `${lowestBid(price)} or more`;
  }

  /** Shows a bid until its fate is known. It is recorded before anything is sent, so a reload cannot lose it. */
  async function track(bid: Bid, deadline: number): Promise<void> {
    const before = history.bid(bid.amount);
    const mayBeSent = before !== undefined && before.trouble === undefined;
    latest = bid.amount;
    history.record({ ...bid, tab, deadline });
    const placing = mayBeSent ? bidder.pursue(bid, deadline) : bidder.bid(bid, deadline);
    const fate = await placing.then(
      (settled) => describe(settled, client.time() > deadline),
      (error): Fate => (console.warn(error), { trouble: NOT_SENT }),
    );
    // A failure says nothing of a later try at the same amount.
    if (fate.seq !== undefined || history.bid(bid.amount)?.deadline === deadline)
      history.record({ ...bid, era, ...fate });
  }

  /** Takes over the bids of a tab that closes while they are on their way. Each keeps its deadline. */
  function watchTabs(): void {
    for (const { tab: other } of history.bids) {
      if (other === undefined || other === tab) continue;
      whenClosed(other, () => {
        for (const { name, amount, deadline = 0 } of history.bids.filter((bid) => bid.tab === other))
          void track({ name, amount }, deadline);
      });
    }
  }

  /** Asks whether a bid that was saved before a recovery still is. */
  async function recheck({ name, amount }: Bid): Promise<void> {
    const { seq } = describe(await bidder.pursue({ name, amount }, 0));
    const { seq: shown, era: since = 0 } = history.bid(amount) ?? {};
    if (shown !== undefined && since < era)
      history.record({ name, amount, ...(seq === undefined ? { trouble: LOST } : { seq, era }) });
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
    void track(
      { name: history.name ?? name.value.trim(), amount: amount.valueAsNumber },
      client.time() + BID_LIFETIME_MS,
    );
  };

  changed = () => (draw(), watchTabs());
  changed();
  void bidder.watch(showHealth);
  setInterval(tick, CLOCK_EVERY_MS);
  for await (price of bidder.prices()) {
    if (eraOf(price) > era) {
      era = eraOf(price);
      for (const bid of history.bids) if (bid.seq !== undefined && (bid.era ?? 0) < era) void recheck(bid);
    }
    draw();
  }
}

main().catch(showTrouble);

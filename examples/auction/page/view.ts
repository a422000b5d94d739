/** Draws the page. What people wrote is only ever set as text. */

import type { Status } from "keelway";
import { BID_LIFETIME_MS, type Health } from "../src/bidder.js";
import { bidId, dollars, eraOf, type Price } from "../src/rules.js";
import type { Mine } from "./history.js";

export const element = <T extends HTMLElement>(selector: string): T => document.querySelector<T>(selector)!;

/** Leaves equal text alone, so that a screen reader does not repeat it. */
function show(selector: string, text: string, tone?: string): void {
  const shown = element(selector);
  if (shown.textContent !== text) shown.textContent = text;
  if (tone !== undefined) shown.className = tone;
}

function row(text: string, amount: number, tone: string): HTMLElement {
  const [item, left, right] = ["li", "bdi", "strong"].map((tag) => document.createElement(tag));
  [left!.textContent, left!.className, right!.textContent] = [text, tone, dollars(amount)];
  item!.append(left!, right!);
  return item!;
}

/** The end of a bid's trouble that holds only while the lot is open. */
export const TRY_AGAIN = ". Try again";

const TROUBLES = {
  stalled: `Stalled: too few of the lot's nodes answer. A bid lapses after ${BID_LIFETIME_MS / 1000} seconds, and the clock runs on`,
  behind: "Delayed: bids are saved, but the price does not show the latest",
};

let status: Status | undefined;
let health: Health | undefined;
let hasEnded = false;
/** Who leads, and what to say in its place while that may be out of date. */
let standing = { text: "", tone: "", past: "" };

export function showConnection(latest = status): void {
  status = latest;
  if (hasEnded) show("#connection", "This page has lost the auction. Reload to try again.", "bad");
  else if (status && !status.connected) show("#connection", "Reconnecting…", "");
  else if (!status || !health) show("#connection", "Connecting…", "");
  else if (health !== "live") show("#connection", TROUBLES[health], "bad");
  else show("#connection", `Connected to ${new URL(status.url).host}`, "good");
  const isOld = standing.past && (hasEnded || !status?.connected || (health && health !== "live"));
  if (isOld) show("#standing", `${standing.past} That may have changed.`, "");
  else show("#standing", standing.text, standing.tone);
}

export function showHealth(latest: Health): void {
  health = latest;
  showConnection();
}

function showStanding(text: string, tone: string, past = ""): void {
  standing = { text, tone, past };
  showConnection();
}

/** Once this browser has a name, no tab can bid under another. */
export function showName(name: string | undefined): void {
  const input = element<HTMLInputElement>("#name");
  input.readOnly = name !== undefined;
  if (name !== undefined) input.value = name;
  const note = `All of this browser's tabs bid as \u2068${name}\u2069. Another bidder needs a private window.`;
  show("#identity", name === undefined ? "" : note);
}

export function showTrouble(error: unknown): void {
  console.warn(error);
  hasEnded = true;
  showConnection();
}

export function showClock({ closed, lot }: Price, now: number): void {
  const seconds = Math.ceil((lot.closesAt - now) / 1000);
  const left = `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")} left`;
  show(
    "#clock",
    closed ? "Closed" : seconds > 0 ? left : "Closing…",
    !closed && seconds <= 10 ? "badge bad" : "badge",
  );
}

/** `highest` is this browser's highest saved bid. */
export function showPrice({ lot, leads, bids, closed }: Price, me: string, highest?: number): void {
  const [lead] = leads;
  element("#waiting").hidden = true;
  element(".lot").hidden = element("#ranking").hidden = false;
  element("form").hidden = closed;
  show("#title", lot.title);
  show("#description", lot.description);
  show("#caption", !lead ? "Opening price" : closed ? "Sold for" : "Leading bid");
  show("#price", dollars(lead?.amount ?? lot.opening));
  show("#step", closed ? "" : `Each bid must pass the last by ${dollars(lot.step)} or more.`);
  show("#count", `${bids.toLocaleString("en-US")} ${bids === 1 ? "bid" : "bids"} in all`);
  // The isolates keep a right-to-left name from reordering the words around it.
  const name = `\u2068${lead?.name}\u2069`;
  if (closed && lead?.key === me) showStanding(`You won, as ${name}.`, "good");
  else if (closed) showStanding(lead ? `${name} won.` : "Not sold.", "");
  else if (!lead) showStanding("Be the first to bid.", "", "Nobody led.");
  else if (lead.key === me) showStanding("You lead.", "good", "You led.");
  else if (highest !== undefined && highest < lead.amount)
    showStanding(`You are outbid by ${name}.`, "bad", `${name} led.`);
  else showStanding(`${name} leads.`, "", `${name} led.`);
  const rows = leads.map(({ key, name, amount }) =>
    row(key === me ? `${name} (you)` : name, amount, key === me ? "good" : ""),
  );
  element("#leads").replaceChildren(...rows);
}

/** Why a bid that the price has taken in does not lead. */
function shortfall(amount: number, { lot, leads: [lead] }: Price): string {
  if (!lead) return `below the opening price of ${dollars(lot.opening)}`;
  if (amount === lead.amount) return "but an equal bid came first";
  return amount < lead.amount ? "beaten" : `but less than ${dollars(lot.step)} above ${dollars(lead.amount)}`;
}

/** What a bid's fate is told by: this browser's key, and the network's time and the price once they are known. */
export interface Scene {
  me: string;
  now?: number;
  price?: Price | undefined;
}

function fate(bid: Mine, { me, now, price }: Scene): { text: string; tone: string } {
  const { seq, era = 0, trouble, amount, deadline = 0 } = bid;
  if (trouble) return { text: price?.closed ? trouble.replace(TRY_AGAIN, "") : trouble, tone: "bad" };
  if (seq === undefined) {
    if (now === undefined) return { text: "Not known until a node answers…", tone: "quiet" };
    return { text: now > deadline ? "Asking whether it arrived in time…" : "Sending…", tone: "quiet" };
  }
  const [note, lead] = [`Saved as number ${seq}`, price?.leads[0]];
  // A recovery can give a bid's number to another, so only its key and write ID say which bid leads.
  if (price && lead?.key === me && bidId(lead) === bidId(bid))
    return { text: `${note}, ${price.closed ? "won" : "leading"}`, tone: "good" };
  if (!price || eraOf(price) !== era || price.through < seq) return { text: note, tone: "" };
  return { text: `${note}, ${shortfall(amount, price)}`, tone: "quiet" };
}

export function showMine(mine: Mine[], scene: Scene): void {
  const rows = mine.map((bid) => {
    const { text, tone } = fate(bid, scene);
    return row(text, bid.amount, tone);
  });
  const list = element("#mine");
  element("#history").hidden = !scene.price && rows.length === 0;
  if (!rows.every((row, at) => row.isEqualNode(list.children[at] ?? null))) list.replaceChildren(...rows);
}

/** Puts a bid's fate beside the button, since on a phone the list of bids is out of sight. */
export function showLatest(bid: Mine, scene: Scene): void {
  const { text, tone } = fate(bid, scene);
  show("#latest", `${dollars(bid.amount)}: ${text}`, tone);
}

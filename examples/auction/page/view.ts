/** Draws the page. What people wrote is only ever set as text. */

import type { Status } from "keelway";
import { dollars, type Price } from "../src/rules.js";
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

export function showConnection({ connected, url }: Status): void {
  show(
    "#connection",
    connected ? `Connected to ${new URL(url).host}` : "Reconnecting…",
    connected ? "good" : "",
  );
}

export function showTrouble(error: unknown): void {
  show("#connection", `Offline: ${(error as Error).message}. Reload to try again.`, "");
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

export function showPrice({ lot, leads, bids, closed }: Price, me: string, hasBid: boolean): void {
  const [lead] = leads;
  element("main").hidden = false;
  element("form").hidden = closed;
  show("#title", lot.title);
  show("#description", lot.description);
  show("#caption", !lead ? "Opening price" : closed ? "Sold for" : "Leading bid");
  show("#price", dollars(lead?.amount ?? lot.opening));
  show("#count", `${bids.toLocaleString("en-US")} ${bids === 1 ? "bid" : "bids"} in all`);
  // The isolates keep a right-to-left name from reordering the words around it.
  const name = `\u2068${lead?.name}\u2069`;
  if (!lead) show("#standing", closed ? "Not sold." : "Be the first to bid.", "");
  else if (lead.key === me) show("#standing", closed ? "You won." : "You lead.", "good");
  else if (closed) show("#standing", `${name} won.`, "");
  else show("#standing", hasBid ? `You are outbid by ${name}.` : `${name} leads.`, hasBid ? "bad" : "");
  const rows = leads.map(({ key, name, amount }) =>
    row(key === me ? `${name} (you)` : name, amount, key === me ? "good" : ""),
  );
  element("#leads").replaceChildren(...rows);
}

function fate({ seq, trouble }: Mine, price: Price): { text: string; tone: string } {
  if (seq === undefined) return { text: trouble ?? "Sending…", tone: trouble ? "bad" : "quiet" };
  const note = `Saved as number ${seq}`;
  if (price.through < seq) return { text: note, tone: "" };
  if (price.leads[0]?.seq !== seq) return { text: `${note}, beaten`, tone: "quiet" };
  return { text: `${note}, ${price.closed ? "won" : "leading"}`, tone: "good" };
}

export function showMine(mine: Mine[], price: Price): void {
  const rows = mine.map((bid) => {
    const { text, tone } = fate(bid, price);
    return row(text, bid.amount, tone);
  });
  element("#mine").replaceChildren(...rows);
}

/** Puts a bid's fate beside the button, since on a phone the list of bids is out of sight. */
export function showLatest(bid: Mine, price: Price): void {
  const { text, tone } = fate(bid, price);
  show("#latest", `${dollars(bid.amount)}: ${text}`, tone);
}

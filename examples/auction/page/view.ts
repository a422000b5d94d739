/** Draws the page. What people wrote is only ever set as text. */

import type { Status } from "keelway";
import { dollars, type Price } from "../src/rules.js";

/** One of this browser's bids. */
export interface Mine {
  amount: number;
  /** Its number if it was saved, or else why not. With neither, it is on its way. */
  seq?: number;
  trouble?: string;
}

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

export function showMine(mine: Mine[], price: Price | undefined): void {
  const rows = mine.map(({ amount, seq, trouble }) => {
    if (seq === undefined) return row(trouble ?? "Sending…", amount, trouble ? "bad" : "quiet");
    const note = `Saved as number ${seq}`;
    if (!price || price.through < seq) return row(note, amount, "");
    if (price.leads[0]?.seq !== seq) return row(`${note}, beaten`, amount, "quiet");
    return row(`${note}, ${price.closed ? "won" : "leading"}`, amount, "good");
  });
  element("#mine").replaceChildren(...rows);
}

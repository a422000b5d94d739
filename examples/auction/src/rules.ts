/** The auction's rules. They depend on the log alone, so anybody who reads the bids reaches the same winner. */

import type { Entry } from "keelway";
import * as z from "zod/mini";

export const NAME_LENGTH = 40;
export const HIGHEST_AMOUNT = 1_000_000_000;
const RECENT_LEADS = 6;

/** Whether a name has no character that hides or reorders text. Joiners pass within a script or emoji that uses them. */
export const isPlain = (name: string): boolean =>
  !/[\p{Cc}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}]/u.test(
    name.replace(/(?<=[^\p{ASCII}\p{Default_Ignorable_Code_Point}])\ufe0f?(?:\u200c|\u200d)?/gu, ""),
  );

/** What a bidder writes. Amounts are whole dollars. */
export const Bid = z.object({
  name: z.string().check(z.trim(), z.minLength(1), z.maxLength(NAME_LENGTH), z.refine(isPlain)),
  amount: z.int().check(z.positive(), z.maximum(HIGHEST_AMOUNT)),
});
export type Bid = z.infer<typeof Bid>;

/** A bid's write ID. It is the amount, so a bid counts once however many clicks, tabs or retries send it. */
export const bidId = ({ amount }: Bid): string => `bid ${amount}`;

export interface Lot {
  title: string;
  description: string;
  opening: number;
  step: number;
  /** With the extensions so far. */
  closesAt: number;
  /** The lot stays open for this long after each write of a bidder, but never past `closesBy`. */
  extendMs?: number;
  closesBy?: number;
}

/** A bid that took the lead. The name is the bidder's own claim; the key is proved. */
export interface Lead extends Bid {
  key: string;
  seq: number;
}

/** What the auctioneer writes. Each one is whole, so a page needs only the last. */
export interface Price {
  lot: Lot;
  /** The last entry of the bids' namespace that this takes in. */
  through: number;
  /** The same place as a cursor, since a recovery gives numbers again. */
  cursor?: string;
  bids: number;
  /** The latest first. */
  leads: Lead[];
  closed: boolean;
}

/** The era of a price's numbers. */
export const eraOf = ({ cursor = "" }: Price): number => parseInt(cursor.split("@")[1] ?? "0");

/** What the server tells a page. */
export interface Venue {
  urls: string[];
  network: string;
  /** The house's catalog. One invitation is for all its lots. */
  app: string;
  bids: string;
  prices: string;
}

export const lowestBid = ({ lot, leads }: Price): number =>
  leads[0] ? leads[0].amount + lot.step : lot.opening;

/** A bidder can write any bytes, and those that are no bid are passed over. */
export function parseBid(text: string): Bid | undefined {
  try {
    return Bid.parse(JSON.parse(text));
  } catch {
    return undefined;
  }
}

/** Of two equal bids, the one with the lower number leads. */
export function fold(price: Price, entry: Pick<Entry, "seq" | "kind" | "text" | "signer">): Price {
  const next = { ...price, through: entry.seq };
  const bid = entry.kind === "data" ? parseBid(entry.text) : undefined;
  if (!bid) return next;
  next.bids++;
  if (bid.amount >= lowestBid(price)) {
    next.leads = [{ ...bid, key: entry.signer, seq: entry.seq }, ...price.leads].slice(0, RECENT_LEADS);
  }
  return next;
}

export const dollars = (amount: number): string => `$${amount.toLocaleString("en-US")}`;

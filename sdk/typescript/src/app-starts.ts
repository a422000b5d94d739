/**
 * Where a consumer starts in each namespace, and whether it can go on from a place.
 *
 * A consumer begins once, and then gets a place in every namespace that is listed. So a missing place has one
 * meaning: the namespace came later, and all of it is owed.
 */

import pLimit from "p-limit";
import { type Place, printPlace, type Span } from "./feed.js";
import { eraOf } from "./format/decree.js";
import { toHex } from "./format/hash.js";
import type { Entry, OpenPage } from "./format/page.js";
import { settingsOf } from "./format/settings.js";
import { ReadError } from "./outcome.js";
import { fetchPolicy } from "./policy.js";
import { type Access, TIME } from "./queries.js";
import { Reader } from "./reader.js";
import { search } from "./search.js";
import type { Session } from "./session.js";

/** How many namespaces are looked at at once. */
export const LOOKS_IN_FLIGHT = 1024;
export const NO_ANSWER: ReadError["code"][] = ["timeout", "busy", "unavailable"];

export type From = "earliest" | "last" | "last-data" | "next";

/** How far a start may still move before its first entry is given. */
export interface Leeway {
  /** Past trimmed entries up to this one, which are older than the consumer. A log that ages steadily needs that. */
  older: number;
  asOf?: AsOf;
}

/** Where `last` or `next` was at a time, in a namespace that could not be read when the consumer began. */
export interface AsOf {
  time: number;
  hasLast: boolean;
  /** Whether the search was left to a later read. Otherwise trimmed entries count as older. */
  isLate: boolean;
}

/** The `resume` of a group's own log, which may have lost commits. */
export interface Resumed {
  era: number;
  time: number;
}

export const bare = (seq: number, era = 0): Place => ({ seq, root: undefined, era });

export const markAt = (seq: number, era = 0): Place => ({ ...bare(seq, era), isAhead: true, isMark: true });

export const isError = (error: unknown, ...codes: ReadError["code"][]): error is ReadError =>
  error instanceof ReadError && codes.includes(error.code);

/** The start of a read that goes on from a place. */
export const after = (place: Place): Pick<Span, "from" | "floor"> => ({
  from: place,
  floor: place.isAhead ? undefined : { era: place.era!, size: place.seq },
});

export function lookAtEach<T, R>(items: Iterable<T>, look: (item: T) => Promise<R>): Promise<R[]> {
  const inTurn = pLimit(LOOKS_IN_FLIGHT);
  return Promise.all(Array.from(items, (item) => inTurn(look, item)));
}

export class Looks {
  constructor(
    readonly session: Session,
    readonly access: Access,
    readonly timeoutMs: number,
  ) {}

  /**
   * Where `from` is now in each of these. `now` is a log time from just before.
   *
   * A consumer that `hasRun` under 0.5.0 stored no starts. It lacks a place in an older namespace only if all of that
   * had aged out, so all of any other is owed.
   */
  starts(
    from: From,
    namespaces: string[],
    now: number,
    hasRun: boolean,
    since?: number,
  ): Promise<({ ns: string; place: Place } & Leeway)[]> {
    return lookAtEach(namespaces, async (ns) => {
      try {
        const { place, older } = await this.start(from, ns, since);
        return hasRun && place.seq < older && (place.seq === 0 || !(await this.hasAged(ns)))
          ? { ns, place: bare(0, place.era), older: 0 }
          : { ns, place, older };
      } catch (error) {
        if (!(error instanceof ReadError) || error.code === "stopped") throw error;
        // One that does not exist yet will all be new, and its read reports any other trouble.
        const start = { ns, place: bare(0), older: 0 };
        if (from === "earliest" && since && isError(error, "not_reader", "frozen", ...NO_ANSWER))
          return { ...start, asOf: { time: Math.ceil(since) - 1, hasLast: false, isLate: false } };
        return from !== "earliest" && NO_ANSWER.includes(error.code)
          ? { ...start, asOf: { time: now, hasLast: from !== "next", isLate: false } }
          : start;
      }
    });
  }

  /** A page with entry `seq`, or with only a head. */
  page(ns: string, seq?: number): Promise<OpenPage> {
    const query = { kind: "read", from: seq ?? 1, limit: seq === undefined ? 0 : 1 } as const;
    return this.session.queries.ask(ns, query, this.access, this.timeoutMs);
  }

  /** Whether a log ends at a place. A head that anybody may ask for shows that, with no token to sign and to check. */
  async isLevel(ns: string, { seq, root, era }: Place): Promise<boolean> {
    if (root === undefined) return false;
    const answer = await this.session.queries.ask(ns, TIME, {}, this.timeoutMs).catch((error: unknown) => {
      if (isError(error, "stopped", ...NO_ANSWER)) throw error;
    });
    const head = answer?.head;
    return (
      head?.item.size === seq && toHex(head.item.root) === root && eraOf(head.certificate.statement) === era
    );
  }

  /** Throws if a trim or a recovery has passed a place. That shows only with the entry after it, which this gives. */
  async check(ns: string, place: Place): Promise<Entry | undefined> {
    const span = {
      ...after(place),
      to: place.seq + 1,
      follow: false,
      wait: false,
      timeoutMs: this.timeoutMs,
    };
    const reader = await Reader.open(this.session, new Map([[ns, span]]), this.access, undefined);
    const next = await reader.batches().next();
    reader.close();
    return next.value?.[0];
  }

  /**
   * Says what to do instead, if a worker that went on with this entry would get part of an atomic batch. What a trim has
   * left of one is all that anybody can get.
   */
  async whyNotFrom({ ns, seq, batch }: Entry): Promise<string | undefined> {
    if (!batch || batch.first === seq) return undefined;
    const page = await this.page(ns, seq - 1).catch((error: unknown) => {
      if (!isError(error, "trimmed")) throw error;
    });
    if (!page) return undefined;
    const [before, after] = [batch.first - 1, batch.last].map((seq) => printPlace(ns, bare(seq, page.era)));
    return `entries ${batch.first} to ${batch.last} are one atomic batch: give ${after} to pass over it, or ${before} to get all of it`;
  }

  /** Where `last` or `next` was at a time. */
  async startAsOf(ns: string, { time, hasLast, isLate }: AsOf): Promise<Span["from"]> {
    let [least, most, isKept] = [0, (await this.page(ns)).head.size, false];
    while (least < most) {
      const middle = most - Math.floor((most - least) / 2);
      const page = await this.page(ns, middle).catch((error: unknown) => {
        if (!isError(error, "trimmed")) throw error;
      });
      if (!page || (page.entries[0]?.time ?? Infinity) <= time) [least, isKept] = [middle, !!page];
      else most = middle - 1;
    }
    if (isLate && least > 0 && !isKept) throw new ReadError("trimmed", ns, { floor: least + 1 });
    return least > 0 && !isKept ? "earliest" : bare(hasLast && isKept ? least - 1 : least);
  }

  /**
   * Throws if a recovery may have taken entries after this place together with the commits that passed them.
   * Their numbers would then be given again, with other contents.
   */
  async checkNotRewound(ns: string, place: Place, resumed: Resumed | undefined): Promise<void> {
    if (!resumed || place.era! >= resumed.era || place.era! >= (await this.page(ns)).era) return;
    await this.check(ns, place);
    const { queries } = this.session;
    const { entries, era } = await fetchPolicy(queries, ns, this.access, this.timeoutMs);
    if ((entries[0]?.time ?? Infinity) > resumed.time) return;
    const [decree, cursor] = [queries.link.directory.decree(era)!, printPlace(ns, { ...place, era })];
    throw new ReadError("diverged", ns, { at: place.seq, recovery: { decree, kept: place.seq, cursor } });
  }

  /** Whether it has ever had a limit on age. */
  private async hasAged(ns: string): Promise<boolean> {
    const { entries } = await fetchPolicy(this.session.queries, ns, this.access, this.timeoutMs);
    return entries.some(
      ({ write: { action } }) =>
        action.kind === "change" && typeof settingsOf(action.change).maxAgeMs === "number",
    );
  }

  private async start(from: From, ns: string, since?: number): Promise<{ place: Place } & Leeway> {
    let trimmed = 0;
    const { head, era } = await this.page(ns, from === "earliest" ? 1 : undefined)
      .catch((error: unknown) => {
        if (!isError(error, "trimmed")) throw error;
        trimmed = Math.max(0, error.floor! - 1);
        return this.page(ns);
      })
      .catch(async (error: unknown) => {
        if (!isError(error, "not_reader", "frozen")) throw error;
        const { head } = await this.session.queries.ask(ns, TIME, {}, this.timeoutMs);
        return { head: head.item, era: eraOf(head.certificate.statement) };
      });
    const { size } = head;
    let seq = from === "earliest" ? Math.min(trimmed, size) : from === "next" ? size : Math.max(0, size - 1);
    const goal = from === "last-data" ? from : from === "earliest" ? since : undefined;
    const read = (from: number, limit: number) =>
      this.session.queries.ask(ns, { kind: "read", from, limit }, this.access, this.timeoutMs);
    try {
      if (goal !== undefined) seq = ((await search(goal, [0, size], read))?.seq ?? size + 1) - 1;
    } catch (error) {
      if (goal !== "last-data" || !isError(error, "not_reader", "frozen")) throw error;
    }
    return {
      place: { seq, root: from === "next" && size > 0 ? toHex(head.root) : undefined, era },
      older: size,
    };
  }
}

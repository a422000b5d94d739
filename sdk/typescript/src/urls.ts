/**
 * Which node to dial next. The URLs that the user gave alternate with those that nodes have named,
 * because the named ones may all lie behind a firewall, and the given ones may all have retired.
 *
 * The first URL is dialled first. After a node that has served, the order is drawn anew, or clients that
 * share a list would all move to the same node.
 */

import { digitsOf } from "./format/printed.js";
import { backoffMs } from "./pace.js";

/** The most named URLs that are kept. A new one replaces the one at the back of the queue. */
const NAMED_URLS = 64;
const URL_BYTES = 2048;
/** The named URLs count as out of reach after this many dials in a row without a greeting, or one for each. */
const VAIN_DIALS = 7;

export function socketUrl(url: string): string | undefined {
  const [, base, named] = /^((?:http|ws)s?:\/\/[^#?]*)(?:#(.*))?$/i.exec(url) ?? [];
  const key = named === undefined ? undefined : digitsOf(named);
  if (!base || !URL.canParse(base) || (named !== undefined && !(key && isTls(base)))) return undefined;
  return `${base.replace(/^http/i, "ws").replace(/\/+$/, "")}/v1/socket${key ? `#${key}` : ""}`;
}

const isTls = (url: string): boolean => /^(https|wss):/i.test(url);

/** What is left of a URL without the parts that may differ between two for one node. */
const placeOf = (url: string) => socketUrl(url)?.split("#")[0]?.toLowerCase();

/** Puts a queue in a random order, with `last` at the back if it is there. */
function shuffle(queue: Target[], last: Target): void {
  const lots = new Map(queue.map((target) => [target, target === last ? 1 : Math.random()]));
  queue.sort((one, other) => lots.get(one)! - lots.get(other)!);
}

export class Target {
  /** By `performance.now()`. It is not dialled before then. */
  restsUntil = 0;
  /** The connections to it that were lost since one last worked. */
  failures = 0;
  /** How often it has been dialled. */
  turns = 0;

  constructor(readonly url: string) {}

  /** The first failure earns no rest, since the node behind a balancer may simply have restarted. */
  failed(): void {
    this.restsUntil = this.failures++ === 0 ? 0 : performance.now() + backoffMs(this.failures - 2);
  }
}

export class Urls {
  /** Each list is a queue: a URL that is dialled goes to the back. */
  private readonly given: Target[];
  private readonly named: Target[] = [];
  private isGivenNext = true;
  /** How often a named URL has been dialled since one last answered. */
  private vainDials = 0;
  /** The node that has served since the last dial, if one has. */
  private lastGood: Target | undefined;

  constructor(urls: string[]) {
    const wrong = urls.length === 0 ? "an empty list" : urls.find((url) => !socketUrl(url));
    if (wrong !== undefined) {
      throw new TypeError(`${wrong} is not a node's URL: give one like https://node.example:7400`);
    }
    this.given = [...new Set(urls)].map((url) => new Target(url));
  }

  get count(): number {
    return this.given.length + this.named.length;
  }

  /** Whether this is the only URL that the user gave, and no other can be reached. */
  isOnlyWay(url: string | undefined): boolean {
    const isOnlyGiven = this.given.every((target) => target.url === url);
    return isOnlyGiven && this.vainDials >= Math.min(VAIN_DIALS, this.named.length);
  }

  isGiven(url: string): boolean {
    return this.given.some((target) => target.url === url);
  }

  reached(target: Target): void {
    if (!this.given.includes(target)) this.vainDials = 0;
  }

  served(target: Target): void {
    target.failures = 0;
    this.lastGood = target;
  }

  /** The way to a hub: the user's own URL for it, or else the one named if `isTaken`. */
  wayTo(url: string, isTaken: boolean): Target | undefined {
    if (!this.mayDial(url)) return undefined;
    const given = this.given.find((target) => placeOf(target.url) === placeOf(url));
    return given ?? (isTaken ? new Target(url) : undefined);
  }

  /** Whether a URL that a node named may be dialled. A client that was given only TLS URLs takes no others. */
  private mayDial(url: string): boolean {
    const isSafe = isTls(url) || !this.given.every((target) => isTls(target.url));
    return isSafe && url.length <= URL_BYTES && socketUrl(url) !== undefined;
  }

  /** Adds a URL that a node named. */
  admit(url: string): void {
    const isNew = ![...this.given, ...this.named].some((target) => target.url === url);
    if (!isNew || !this.mayDial(url)) return;
    this.named.unshift(new Target(url));
    this.named.splice(NAMED_URLS);
  }

  preferGiven(): void {
    this.isGivenNext = true;
  }

  /** The next URL that is not resting, if there is one. */
  next(now: number): Target | undefined {
    if (this.lastGood) for (const queue of [this.given, this.named]) shuffle(queue, this.lastGood);
    this.lastGood = undefined;
    for (const queue of this.isGivenNext ? [this.given, this.named] : [this.named, this.given]) {
      const at = queue.findIndex(({ restsUntil }) => restsUntil <= now);
      if (at < 0) continue;
      queue.push(...queue.splice(at, 1));
      this.isGivenNext = queue === this.named;
      if (queue === this.named) this.vainDials++;
      return queue.at(-1);
    }
    return undefined;
  }
}

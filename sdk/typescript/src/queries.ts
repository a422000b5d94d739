/**
 * Open queries: sending them with tokens, checking that each answer fits its question, and asking
 * again when a node turns one away or is lost.
 */

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { Agreement } from "./agreement.js";
import type { Clock } from "./clock.js";
import { eraOf } from "./format/decree.js";
import { checkHead } from "./format/directory.js";
import { lastOf, OpenPage } from "./format/page.js";
import { ProofError } from "./format/tree.js";
import { type Decline, LIMITS, type Page, type Query, type ReplyOf, type Token } from "./format/types.js";
import type { Signer } from "./format/write.js";
import { signToken } from "./key.js";
import type { Link } from "./link.js";
import { type Doubt, ReadError } from "./outcome.js";
import { backoffMs, BULK_BYTES } from "./pace.js";
import { PolicyTurns } from "./policy-turns.js";
import { type Height, heightOf, isBelow, NOTHING, type View } from "./view.js";
import type { Owed } from "./watch.js";

const TOKEN_LIFETIME_MS = 600_000;
/** A committee that is unsure of the time answers a token with `busy` and this wait. */
const CHALLENGE_WANTED_MS = 251;
/** An expiry from here on is no date, but a number that such a committee has drawn. It tells the right one. */
const FIRST_CHALLENGE = 2 ** 52;
/** Expiries are rounded down to this, so that a node sees one token many times and checks it once. */
const TOKEN_STEP_MS = 60_000;
/** Whoever carries a follow of a private namespace can keep it up until its token expires, so that is soon. */
const FOLLOW_LIFETIME_MS = 60_000;
/** A client with very many open queries gives each follow so long for each, which bounds its renewals a second. */
const FOLLOW_LIFETIME_EACH_MS = 100;
/** It is short, so that a crowd's renewals are spread. */
const FOLLOW_STEP_MS = 1000;
/** How often one quiet follow is opened afresh, to catch a node that withholds entries. */
const AUDIT_EVERY_MS = 60_000;
const PROBE_WITHIN_MS = 10_000;
/** How many long pauses of the program a query is given its time again for. In a hidden tab they never end. */
const PAUSES = 3;
/** Pages that are asked for this close together may come in any order. */
const REORDERED_MS = 1000;
/** The most follows that a node owes grants for. They must fit its buffer for one connection. */
const FOLLOWS_ASKED = 2048;
/** How long a follow waits before it asks again whether its namespace is still frozen. */
const THAW_POLL_MS = 1000;
/** How long the room that a follow has given up is kept for the one that needs it. */
const ROOM_KEPT_MS = 5000;
/** Asks for a head and no entries, and needs no token. */
export const TIME = { kind: "policy", from: Number.MAX_SAFE_INTEGER } as const;
/** Asks for the head of a namespace that does not exist, or if the committee is unsure of the time, the latest that it may be. */
const DOUBT = { kind: "read", from: Number.MAX_SAFE_INTEGER, limit: 0 } as const;

/** Asks for the decree that a namespace is under now. A node that knows of none declines. */
export const PRESENT_ERA = 0;

/** The right to read. With neither, only a public namespace can be. */
export interface Access {
  key?: Signer | undefined;
  token?: Token | undefined;
}

export interface Answers {
  read: OpenPage;
  read_on: OpenPage;
  fill: OpenPage;
  follow: OpenPage;
  policy: ReplyOf<"policy">["page"];
  locate: ReplyOf<"located">;
  locate_after: ReplyOf<"located">;
  /** A decree is asked for on the way to a committee's charters, unless the question `endsAtDecree`. */
  decree: ReplyOf<"located">;
}

export interface Question<Q extends Query = Query> {
  ns: string;
  query: Q;
  access: Access;
  /** For the first answer. */
  timeoutMs: number;
  /** What a cursor says the namespace has reached. */
  floor?: Height | undefined;
  /** For a follow: whether it waits for the namespace to be created. */
  mayWait?: boolean;
  /** For a follow: whether it fails as `busy` when the node has no room for it, or another kind of follow needs its room. */
  givesWay?: boolean | undefined;
  /** Whether it is withdrawn once the node has shown the decree, or said that it knows of none. */
  endsAtDecree?: boolean;
  /** Nobody waits for such a question, and a node that ignores it is not left for that. */
  isBackground?: boolean;
  /** Called when the namespace's committee is reported to lack a majority. The question stays open. */
  stalled?(): void;
  /** Called with the time that a node names as it turns the question away. */
  told?: ((time: number) => void) | undefined;
  /** Called once, or for a follow with each head and live page. */
  answer(answer: Answers[Q["kind"]]): void;
  fail(error: Error): void;
  /** For a follow: whether it would keep a live page, and the height that it learns if not. */
  hasRoom?(): boolean;
  grow?(height: Height): void;
  /** For a namespace's only follow: called when the node that had granted it is lost. */
  lost?(): void;
  /** For a follow of the newest entry: called at each grant, with the way to ask the node for one after a number. */
  granted?: ((ask: (after: number) => void) => void) | undefined;
}

interface OpenQuery {
  readonly tag: number;
  readonly question: Question;
  giveUpAt: number;
  /** What that was when its committee was first called unavailable, or unsure of the time. No other page has kept it waiting since. */
  lastChanceAt?: number | undefined;
  /** What the client had seen when it first sent the query to this node, whose answer may meet a later sending. */
  floor?: Height | undefined;
  shortHeads: Agreement;
  /** By `performance.now()`, while the node owes an answer. */
  sentAt?: number | undefined;
  /** Whether the answer to this sending has come and waits for a charter, and whether any answer has. */
  isAside?: boolean;
  wasAside?: boolean;
  /** Since when this node has been turning it away. */
  declinedAt?: number | undefined;
  /** For a follow: whether this node has accepted it, and when it last brought something. */
  isGranted?: boolean;
  /** For a follow: whether a node's word that the namespace is absent is being checked. */
  isChecking?: boolean;
  heardAt: number;
  /** When the last page came that it had to wait for. */
  turnAt?: number;
  timer?: ReturnType<typeof setTimeout>;
  tries: number;
  pauses: number;
  doubt: Doubt;
}

export class Queries {
  /** The tags of the follows that also run at the node that the client has moved on from. */
  readonly leftFollows = new Set<number>();
  readonly policyTurns = new PolicyTurns();
  private readonly open = new Map<number, OpenQuery>();
  private readonly follows = new Map<string, Set<OpenQuery>>();
  /** The follows that this node is being asked for, and those that wait their turn. */
  private readonly granting = new Set<OpenQuery>();
  private readonly waiting = new Set<OpenQuery>();
  /** The committees whose time is being asked for. */
  private readonly probes = new Map<string, Promise<void>>();
  /** What to sign in place of an expiry, by committee. */
  private readonly challenges = new Map<string, number>();
  /** The last page that came, and when it had been asked for. */
  private lastPage = { sentAt: Infinity, cameAt: 0 };
  /** When the last large one came. */
  private bulkCameAt = -Infinity;
  private grantedAt = -Infinity;
  private auditAt = performance.now() + AUDIT_EVERY_MS;
  private audited: { open: OpenQuery; height: Height } | undefined;
  /** The follows that give way, and until when no new one is asked for. */
  private readonly givingWay = new Set<OpenQuery>();
  private roomKeptUntil = -Infinity;
  private isClosed = false;

  constructor(
    readonly link: Link,
    readonly view: View,
    private readonly clock: Clock,
  ) {}

  /** Returns a function that withdraws the question. */
  start<Q extends Query>(question: Question<Q>): () => void {
    const { ns, query, timeoutMs } = question;
    const giveUpAt = performance.now() + timeoutMs;
    const open: OpenQuery = {
      tag: this.link.tag(),
      question,
      giveUpAt,
      heardAt: 0,
      shortHeads: new Agreement(),
      tries: 0,
      pauses: 0,
      doubt: "timeout",
    };
    this.open.set(open.tag, open);
    if (query.kind === "follow") this.follows.set(ns, (this.follows.get(ns) ?? new Set()).add(open));
    if (question.givesWay) this.givingWay.add(open);
    if (this.isClosed) this.end(open, new ReadError("stopped", ns));
    else if (question.givesWay && performance.now() < this.roomKeptUntil)
      this.end(open, new ReadError("busy", ns));
    else this.send(open);
    return () => this.end(open, new ReadError("stopped", ns));
  }

  ask<Q extends Query>(ns: string, query: Q, access: Access, timeoutMs: number): Promise<Answers[Q["kind"]]> {
    return new Promise((answer, fail) => this.start({ ns, query, access, timeoutMs, answer, fail }));
  }

  /** Asks a question that nobody waits for. It gives nothing if it fails. */
  inquire<Q extends Query>(
    ns: string,
    query: Q,
    timeoutMs: number,
    told?: Question["told"],
  ): Promise<Answers[Q["kind"]] | undefined> {
    return new Promise((answer) => {
      this.start({
        ns,
        query,
        access: {},
        timeoutMs,
        isBackground: true,
        told,
        answer,
        fail: () => answer(undefined),
      });
    });
  }

  /**
   * Learns a certified time from the committee near `ns`. It asks for the head of a random ID, which
   * needs no token, and which no node can have had certified in advance.
   */
  async probe(ns: string): Promise<void> {
    const nearby = ns.slice(0, 32) + bytesToHex(randomBytes(16));
    let latest: number | undefined;
    await this.learnTime(nearby, async () => {
      let page = await this.inquire(nearby, DOUBT, PROBE_WITHIN_MS, (time) => (latest = time));
      if (latest !== undefined) page = await this.inquire(nearby, { ...DOUBT, from: 1 }, PROBE_WITHIN_MS);
      return page?.head.time;
    });
    if (latest !== undefined) this.clock.allow(this.link.directory.committee(nearby), latest);
  }

  /** Learns a certified time from the very committee that judges tokens and deadlines for `ns`. A replay only makes them early. */
  probeOwnCommittee(ns: string): Promise<void> {
    return this.learnTime(ns, async () => (await this.inquire(ns, TIME, PROBE_WITHIN_MS))?.head.item.time);
  }

  /** Asks, unless that committee is being asked already. */
  private learnTime(ns: string, ask: () => Promise<number | undefined>): Promise<void> {
    const committee = this.link.directory.committee(ns);
    let probing = this.probes.get(committee);
    if (!probing) {
      probing = ask().then((time) => {
        this.probes.delete(committee);
        if (time !== undefined) this.clock.certify(this.link.directory.committee(ns), time);
      });
      this.probes.set(committee, probing);
    }
    return probing;
  }

  connected(): void {
    for (const open of this.open.values()) this.send(open);
  }

  disconnected(): void {
    this.audited = undefined;
    this.granting.clear();
    this.waiting.clear();
    // A cursor goes at once, so it serves only a follow that does. Those of all would overfill the node's buffer.
    let follows = 0;
    for (const open of this.open.values()) {
      const goesAtOnce = open.question.query.kind === "follow" && follows++ < FOLLOWS_ASKED;
      if (goesAtOnce && open.isGranted && this.follows.get(open.question.ns)?.size === 1)
        open.question.lost?.();
      clearTimeout(open.timer);
      [open.sentAt, open.declinedAt, open.floor, open.isGranted] = [undefined, undefined, undefined, false];
    }
  }

  /** Whether no answer is owed, and no more than so many queries are open. */
  isAtRest(most: number): boolean {
    return this.open.size <= most && [...this.open.values()].every(({ sentAt }) => sentAt === undefined);
  }

  /** Asks a new node for the follows that run at the old one. */
  reopenFollows(): void {
    for (const open of this.open.values()) {
      if (!open.isGranted) continue;
      this.leftFollows.add(open.tag);
      [open.isGranted, open.floor] = [false, undefined];
      this.send(open);
    }
  }

  /** Takes out those of them that the old node need no longer feed, or `all`. */
  takeLeftFollows(all: boolean): number[] {
    const tags = [...this.leftFollows].filter((tag) => all || (this.open.get(tag)?.isGranted ?? true));
    for (const tag of tags) this.leftFollows.delete(tag);
    return tags;
  }

  /** A node is not to blame for time in which its answer could not have been asked for, or heard. */
  paused(from: number): void {
    const now = performance.now();
    for (const open of this.open.values()) {
      const { timeoutMs } = open.question;
      if (now - from > timeoutMs / 4 && open.pauses++ < PAUSES)
        [open.giveUpAt, open.lastChanceAt] = [Math.max(open.giveUpAt, now + timeoutMs), undefined];
    }
  }

  /**
   * An answer has come that cannot be proved without a charter. That is behind all that has been asked for, so the
   * query waits as if it were sent now. Only its first such answer gives the others more time, since it may be false.
   */
  steppedAside(tag: number, bytes: number): void {
    const open = this.open.get(tag);
    if (open?.sentAt === undefined || open.isAside) return;
    if (!open.wasAside) this.came(open, bytes);
    [open.sentAt, open.isAside, open.wasAside] = [performance.now(), true, true];
  }

  /** Gives up on the queries that are out of time, and lists those for which an answer is owed. */
  tick(owed: Owed): void {
    const now = performance.now();
    let quietest: OpenQuery | undefined;
    owed.isFollowing = this.follows.size > 0;
    for (const open of this.open.values()) {
      const { sentAt, question } = open;
      // Time that is spent behind pages that were asked for earlier does not count.
      if (
        sentAt !== undefined &&
        sentAt + REORDERED_MS >= this.lastPage.sentAt &&
        sentAt < this.lastPage.cameAt
      ) {
        open.giveUpAt = Math.max(open.giveUpAt, this.lastPage.cameAt + question.timeoutMs);
        if (isPage(question.query)) open.turnAt = this.lastPage.cameAt;
      } else if (sentAt === undefined && open.doubt === "busy" && isPage(question.query)) {
        // A node turns pages away while others fill a link.
        open.giveUpAt = Math.max(open.giveUpAt, this.bulkCameAt + question.timeoutMs);
      }
      if (open.tries === 0 && this.waiting.has(open)) {
        open.giveUpAt = Math.max(open.giveUpAt, this.grantedAt + question.timeoutMs);
      }
      const turnAt = open.turnAt ?? 0;
      if (open.giveUpAt <= now) this.end(open, new ReadError(open.doubt, question.ns));
      else if (sentAt !== undefined && !question.isBackground)
        owed.query(sentAt, isPage(question.query) && !open.isAside, turnAt);
      const excusedUntil = open.doubt === "unavailable" ? 0 : turnAt;
      if (!question.isBackground) owed.declined(open.declinedAt && Math.max(open.declinedAt, excusedUntil));
      if (open.isGranted && open.heardAt < (quietest?.heardAt ?? now - AUDIT_EVERY_MS)) quietest = open;
    }
    if (quietest && now >= this.auditAt) {
      this.auditAt = now + AUDIT_EVERY_MS;
      this.audited = { open: quietest, height: this.view.height(quietest.question.ns) };
      this.send(quietest);
    }
  }

  close(): void {
    this.isClosed = true;
    this.waiting.clear();
    for (const open of this.open.values()) this.end(open, new ReadError("stopped", open.question.ns));
  }

  /** Checks a decree, and asks for the charters that follow from it. */
  async decreed({ tag, proof }: ReplyOf<"decree">): Promise<void> {
    const open = this.expecting(tag);
    if (!open) return;
    const [{ query }, { directory, epoch }] = [open.question, this.link];
    if (query.kind !== "decree" || ![await directory.learnDecree(proof), PRESENT_ERA].includes(query.era))
      throw new ProofError("wrong_answer", "it answered another question");
    if (open.question.endsAtDecree) this.end(open, new ReadError("stopped", open.question.ns));
    else if (epoch === this.link.epoch) this.replace(open, { kind: "locate" });
  }

  /** Checks a location's handovers, and asks for the next part of a long chain. Returns whether that was all. */
  async located(reply: ReplyOf<"located">): Promise<boolean> {
    const open = this.expecting(reply.tag);
    if (!open) return false;
    const { ns, query } = open.question;
    const asked = query.kind === "locate_after" ? query : undefined;
    if (!asked && query.kind !== "locate")
      throw new ProofError("wrong_answer", "it answered another question");
    const { directory, epoch } = this.link;
    const era = reply.chain.map(({ item }) => eraOf(item)).find((era) => !directory.knowsEra(era));
    if (era !== undefined) return (this.replace(open, { kind: "decree", era }), false);
    let hasGap = false;
    try {
      for (const handover of reply.chain) await directory.learn(handover);
    } catch (error) {
      hasGap = !asked && error instanceof ProofError && error.code === "unknown_charter";
      if (!hasGap) throw error;
    }
    if (epoch !== this.link.epoch || !this.open.has(open.tag)) return false;
    const reach = directory.reach(ns);
    if (hasGap || (asked && (asked.committee !== reach.committee || asked.generation !== reach.generation))) {
      this.replace(open, { kind: "locate_after", ...reach });
      return false;
    }
    this.settle(open, reply);
    return true;
  }

  /** Takes an answer whose signatures are checked. */
  answered(reply: ReplyOf<"page" | "policy">): void {
    const open = this.expecting(reply.tag);
    if (!open) return;
    const { ns, query } = open.question;
    const expected = isRange(query) || query.kind === "follow" ? "page" : query.kind;
    if (reply.kind !== expected) throw new ProofError("wrong_answer", "it answered another question");
    const head = reply.page.head.item;
    if (head.ns !== ns) throw new ProofError("wrong_answer", "it answered for another namespace");
    this.link.directory.checkEra(reply.page.head.certificate, ns);
    const [height, floor] = [heightOf(reply.page.head), { ...(open.floor ?? NOTHING) }];
    if (query.kind === "fill") floor.size = Math.min(floor.size, query.from);
    if (reply.kind === "policy" || isBelow(height, floor)) checkHead(reply.page.head);
    if (height.era < floor.era)
      throw new ProofError(
        "replaced",
        `it answered from era ${height.era}, which era ${floor.era} has ended`,
      );
    if (isBelow(height, floor)) {
      if (open.shortHeads.isReachedWith(this.link.url, this.link.urls))
        this.end(open, new ReadError("diverged", ns, { at: floor.size }));
      throw new ProofError("wrong_answer", `it showed ${head.size} entries where there are ${floor.size}`);
    }
    if (reply.kind === "page" && !fits(query, reply.page))
      throw new ProofError("wrong_answer", "it sent other entries than those asked for");
    const answer = reply.kind === "policy" ? reply.page : new OpenPage(reply.page);
    this.link.progressed(open.sentAt);
    this.came(open, answer instanceof OpenPage ? answer.bytes : 0);
    if (!this.view.witness(reply.page.head)) return this.end(open, new ReadError("broken_promise", ns));
    const wasWithheld =
      this.audited?.open === open &&
      height.era === this.audited.height.era &&
      head.size > this.audited.height.size &&
      (!open.question.granted || open.question.hasRoom?.());
    if (this.audited?.open === open) this.audited = undefined;
    this.settle(open, answer);
    if (wasWithheld) this.link.leave("the node kept entries back");
  }

  /** Takes a live page whose signatures are checked. One connection may carry several readers' keys. */
  live(page: Page, isFromOldNode = false): void {
    const head = page.head.item;
    this.link.directory.checkEra(page.head.certificate, head.ns);
    const follows = [...(this.follows.get(head.ns) ?? [])];
    const isFed = (open: OpenQuery) => (isFromOldNode ? this.leftFollows.has(open.tag) : open.isGranted);
    if (isFromOldNode && !follows.some(isFed)) return;
    const takers = follows.filter((open) => isFed(open) && open.question.hasRoom?.());
    const opened = takers.length > 0 ? new OpenPage(page) : void checkHead(page.head);
    const isOneHistory = this.view.witness(page.head);
    if (this.audited?.open.question.ns === head.ns) this.audited = undefined;
    this.link.progressed();
    for (const open of follows) {
      open.heardAt = performance.now();
      if (!isOneHistory) this.end(open, new ReadError("broken_promise", head.ns));
      else if (opened && takers.includes(open)) open.question.answer(opened);
      else open.question.grow?.(heightOf(page.head));
    }
  }

  declined(tag: number, why: Decline): void {
    const open = this.expecting(tag);
    if (!open) return;
    const { ns, query, access } = open.question;
    const end = (code: ReadError["code"], values = {}) => this.end(open, new ReadError(code, ns, values));
    if (open.question.endsAtDecree) {
      if (why.kind === "unavailable") return end("stopped");
    } else if (query.kind === "decree" && query.era === PRESENT_ERA) throw new ProofError("unknown_charter");
    const isAwaited = why.kind === "not_yet" && open.question.mayWait;
    open.declinedAt = isAwaited ? undefined : this.link.declinedSince(open.declinedAt, why.kind === "busy");
    const committee = this.link.directory.committee(ns);
    // No other page explains these waits.
    const retryInTime = (doubt: Doubt, hintMs?: number) => {
      open.giveUpAt = open.lastChanceAt ??= open.giveUpAt;
      return open.giveUpAt <= performance.now() ? end(doubt) : this.retry(open, doubt, hintMs);
    };
    if (why.kind === "busy" && why.retryMs === CHALLENGE_WANTED_MS) {
      if (access.token || !access.key) return retryInTime("busy", why.retryMs);
      this.challenges.set(committee, FIRST_CHALLENGE);
      return this.retry(open, "busy");
    }
    if (why.kind === "busy" && why.retryMs > 0 && query.kind === "follow") {
      if (open.question.givesWay) return end("busy");
      this.makeRoom();
    }
    if (why.kind === "busy") return this.retry(open, "busy", why.retryMs);
    if (why.kind === "not_yet" && why.why.kind === "frozen") {
      // A follow that has started waits for the owners, as it does through any other outage.
      open.question.stalled?.();
      return open.giveUpAt === Infinity ? this.retry(open, "unavailable", THAW_POLL_MS) : end("frozen");
    }
    if (why.kind === "not_yet" && why.why.kind === "outdated") return end("outdated");
    if (why.kind === "unavailable" || why.kind === "not_yet") {
      if (why.kind === "not_yet" && query.kind === "follow") this.checkAbsence(open);
      open.question.stalled?.();
      return retryInTime("unavailable");
    }
    if (query.kind.startsWith("locate") || query.kind === "decree")
      throw new ProofError("wrong_answer", "it turned away a valid query");
    if (why.kind === "invalid" && !access.token)
      throw new ProofError(
        "wrong_answer",
        "it called a valid query invalid. If it runs 0.5.0 or earlier, upgrade the node",
      );
    if (why.kind === "trimmed" || why.kind === "deleted") return end(why.kind, why);
    if (why.kind !== "token_time") return end("not_reader");
    open.question.told?.(why.now);
    if (access.token || !access.key) return end("token_expired");
    if (why.now >= FIRST_CHALLENGE) {
      this.challenges.set(committee, Math.min(why.now, Number.MAX_SAFE_INTEGER));
    } else {
      this.challenges.delete(committee);
      this.clock.say(committee, why.now);
      if (this.clock.doubts(ns, why.now)) void this.probeOwnCommittee(ns);
    }
    this.retry(open, "timeout");
  }

  /** Ends one running follow that gives way. */
  private makeRoom(): void {
    for (const open of this.givingWay) {
      if (!open.isGranted) continue;
      this.roomKeptUntil = performance.now() + ROOM_KEPT_MS;
      return this.end(open, new ReadError("busy", open.question.ns));
    }
  }

  /** A follow of a namespace that does not exist is only declined. A certified head says whether that is true. */
  private checkAbsence(open: OpenQuery): void {
    const { ns, access, floor, mayWait } = open.question;
    if (open.isChecking || (mayWait && !open.floor?.size && !floor?.size && open.heardAt === 0)) return;
    open.isChecking = true;
    const conclude = (error: Error | undefined) => {
      open.isChecking = false;
      if (error && !open.isGranted) this.end(open, error);
    };
    this.start({
      ns,
      query: { kind: "read", from: 1, limit: 0 },
      access,
      floor,
      timeoutMs: PROBE_WITHIN_MS,
      answer: (page) => {
        const isAbsent = page.head.size === 0;
        // A recovery may have lost it whole, and only its reader knows what that means.
        if (isAbsent && page.era > 0 && this.open.has(open.tag)) open.question.answer(page);
        conclude(isAbsent && page.era === 0 ? new ReadError("no_namespace", ns) : undefined);
      },
      fail: (error) => conclude(error instanceof ReadError && error.code === "diverged" ? error : undefined),
    });
  }

  /** Asks another query in an answered one's place. Its tag is new, so that no second answer to the first can meet it. */
  private replace(open: OpenQuery, query: Query): void {
    if (this.open.delete(open.tag)) this.start<Query>({ ...open.question, query });
  }

  /** Notes an answer that others may have had to wait for. */
  private came({ question, sentAt }: OpenQuery, bytes: number): void {
    if (isPage(question.query)) this.lastPage = { sentAt: sentAt ?? Infinity, cameAt: performance.now() };
    if (bytes >= BULK_BYTES) this.bulkCameAt = performance.now();
  }

  private expecting(tag: number): OpenQuery | undefined {
    const open = this.open.get(tag);
    return open?.sentAt !== undefined || open?.isGranted ? open : undefined;
  }

  private send(open: OpenQuery): void {
    if (!this.link.isUp) return;
    const { tag, question } = open;
    const { ns, query } = question;
    const { epoch } = this.link;
    if (query.kind === "follow" && !this.granting.has(open)) {
      if (this.granting.size >= FOLLOWS_ASKED) return void this.waiting.add(open);
      this.granting.add(open);
    }
    const seen = this.view.height(ns);
    open.floor ??= question.floor && isBelow(seen, question.floor) ? question.floor : seen;
    const sendWith = (token: Token | null) => {
      if (epoch !== this.link.epoch || !this.open.has(tag)) return;
      [open.sentAt, open.isAside] = [performance.now(), false];
      this.link.send({ kind: "query", tag, ns, token, query }, isPage(query));
    };
    this.token(question).then(sendWith, (error: Error) => this.end(open, error));
  }

  private async token({ ns, access, query }: Question): Promise<Token | null> {
    if (access.token || !access.key) return access.token ?? null;
    const challenge =
      this.challenges.size > 0 ? this.challenges.get(this.link.directory.committee(ns)) : undefined;
    const spreadMs = Math.max(FOLLOW_LIFETIME_MS, this.open.size * FOLLOW_LIFETIME_EACH_MS);
    const [lifetimeMs, stepMs] =
      query.kind === "follow"
        ? [Math.min(spreadMs, TOKEN_LIFETIME_MS), FOLLOW_STEP_MS]
        : [TOKEN_LIFETIME_MS, TOKEN_STEP_MS];
    const expires = this.clock.signingTime(ns) + lifetimeMs;
    return signToken(access.key, ns, challenge ?? expires - (expires % stepMs), query);
  }

  /** Gives a follow's turn to the next. */
  private passTurn(open: OpenQuery): void {
    this.waiting.delete(open);
    if (!this.granting.delete(open)) return;
    const [next] = this.waiting;
    if (!next) return;
    this.waiting.delete(next);
    this.send(next);
  }

  private retry(open: OpenQuery, doubt: Doubt, hintMs = 0): void {
    this.passTurn(open);
    [open.sentAt, open.isGranted, open.doubt] = [undefined, false, doubt];
    open.timer = setTimeout(() => this.send(open), backoffMs(open.tries++, hintMs));
  }

  private settle(open: OpenQuery, answer: Answers[keyof Answers]): void {
    open.sentAt = open.declinedAt = undefined;
    if (open.question.query.kind === "follow") {
      this.grantedAt = performance.now();
      this.passTurn(open);
      Object.assign(open, {
        isGranted: true,
        heardAt: performance.now(),
        giveUpAt: Infinity,
        lastChanceAt: undefined,
        tries: 0,
        shortHeads: new Agreement(),
      });
    } else {
      this.open.delete(open.tag);
    }
    open.question.answer(answer);
    open.question.granted?.((after) => {
      if (open.isGranted && this.open.has(open.tag)) this.link.send({ kind: "newest", tag: open.tag, after });
    });
  }

  private end(open: OpenQuery, error: Error): void {
    if (!this.open.delete(open.tag)) return;
    const { ns } = open.question;
    clearTimeout(open.timer);
    this.passTurn(open);
    this.givingWay.delete(open);
    if (open.sentAt !== undefined || open.isGranted) this.link.send({ kind: "cancel", tag: open.tag });
    const follows = this.follows.get(ns);
    if (follows?.delete(open) && follows.size === 0) this.follows.delete(ns);
    open.question.fail(error);
  }
}

const isPage = (query: Query): boolean => query.kind === "policy" || (isRange(query) && query.limit > 0);

const isRange = (query: Query) => "limit" in query;

/** Whether a page is the one asked for. */
function fits(query: Query, page: Page): boolean {
  const { size } = page.head.item;
  if (!isRange(query) || query.limit === 0 || query.from > size) {
    return page.left.size === size && page.runs.length === 0;
  }
  const count = lastOf(page) - page.left.size;
  return page.left.size + 1 === query.from && count >= 1 && count < query.limit + LIMITS.batchEntries;
}

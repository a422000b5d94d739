/**
 * Open queries: sending them with tokens, checking that each answer fits its question, and asking
 * again when a node turns one away or is lost.
 */

import { Clock } from "./clock.js";
import { checkHead } from "./format/directory.js";
import { lastOf, OpenPage } from "./format/page.js";
import { ProofError } from "./format/tree.js";
import type { Decline, Page, Query, ReplyOf, Token } from "./format/types.js";
import type { Signer } from "./format/write.js";
import { parseToken, token } from "./key.js";
import { backoffMs, type Link } from "./link.js";
import { type Doubt, ReadError } from "./outcome.js";
import type { View } from "./view.js";

const TOKEN_LIFETIME_MS = 600_000;
/** Expiries are rounded down to this, so that a node sees one token many times and checks it once. */
const TOKEN_STEP_MS = 60_000;
/** How often one quiet follow is opened afresh, to catch a node that withholds entries. */
const AUDIT_EVERY_MS = 60_000;

/** The right to read. With neither, only a public namespace can be. */
export interface Access {
  key?: Signer | undefined;
  token?: Token | undefined;
}

export interface Answers {
  read: OpenPage;
  follow: OpenPage;
  policy: ReplyOf<"policy">["page"];
  locate: ReplyOf<"located">;
  locate_after: ReplyOf<"located">;
}

export interface Question<Q extends Query = Query> {
  ns: string;
  query: Q;
  access: Access;
  /** For the first answer. */
  timeoutMs: number;
  /** Called once, or for a follow with each head and live page. */
  answer(answer: Answers[Q["kind"]]): void;
  fail(error: Error): void;
  /** For a follow: whether it would keep a live page, and the size that it learns if not. */
  hasRoom?(): boolean;
  grow?(size: number): void;
}

interface OpenQuery {
  readonly tag: number;
  readonly question: Question;
  giveUpAt: number;
  /** What the client had seen when it first sent the query. An answer to that sending may meet a later one. */
  floor?: number;
  /** By `Link.awakeMs`, while the node owes an answer. */
  sentAt?: number | undefined;
  /** For a follow: whether this node has accepted it, and when it last brought something. */
  isGranted?: boolean;
  heardAt: number;
  timer?: ReturnType<typeof setTimeout>;
  tries: number;
  doubt: Doubt;
}

export class Queries {
  /** Tokens have their own clock, since any node's word corrects it. */
  readonly clock = new Clock();
  private readonly open = new Map<number, OpenQuery>();
  private readonly follows = new Map<string, Set<OpenQuery>>();
  private auditAt = AUDIT_EVERY_MS;
  private audited: { open: OpenQuery; size: number } | undefined;
  private isClosed = false;

  constructor(
    private readonly link: Link,
    private readonly view: View,
  ) {}

  get isFollowing(): boolean {
    return this.follows.size > 0;
  }

  /** Returns a function that withdraws the question. */
  start<Q extends Query>(question: Question<Q>): () => void {
    const { ns, query, timeoutMs } = question;
    const giveUpAt = performance.now() + timeoutMs;
    const open: OpenQuery = {
      tag: this.link.tag(),
      question,
      giveUpAt,
      heardAt: 0,
      tries: 0,
      doubt: "timeout",
    };
    this.open.set(open.tag, open);
    if (query.kind === "follow") this.follows.set(ns, (this.follows.get(ns) ?? new Set()).add(open));
    if (this.isClosed) this.end(open, new ReadError("stopped", ns));
    else this.send(open);
    return () => this.end(open, new ReadError("stopped", ns));
  }

  ask<Q extends Query>(ns: string, query: Q, access: Access, timeoutMs: number): Promise<Answers[Q["kind"]]> {
    return new Promise((answer, fail) => this.start({ ns, query, access, timeoutMs, answer, fail }));
  }

  connected(): void {
    for (const open of this.open.values()) this.send(open);
  }

  disconnected(): void {
    this.audited = undefined;
    for (const open of this.open.values()) {
      clearTimeout(open.timer);
      [open.sentAt, open.isGranted] = [undefined, false];
    }
  }

  /** Gives up on the queries that are out of time, and returns since when an answer is owed. */
  tick(): number {
    const now = performance.now();
    let since = Infinity;
    let quietest: OpenQuery | undefined;
    for (const open of this.open.values()) {
      if (open.giveUpAt <= now) this.end(open, new ReadError(open.doubt, open.question.ns));
      else since = Math.min(since, open.sentAt ?? Infinity);
      if (open.isGranted && open.heardAt < (quietest?.heardAt ?? this.link.awakeMs - AUDIT_EVERY_MS))
        quietest = open;
    }
    if (quietest && this.link.awakeMs >= this.auditAt) {
      this.auditAt = this.link.awakeMs + AUDIT_EVERY_MS;
      this.audited = { open: quietest, size: this.view.size(quietest.question.ns) };
      this.send(quietest);
    }
    return since;
  }

  close(): void {
    this.isClosed = true;
    for (const open of this.open.values()) this.end(open, new ReadError("stopped", open.question.ns));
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
      // Under a new tag, which no second answer to this query can meet.
      this.open.delete(open.tag);
      this.start<Query>({ ...open.question, query: { kind: "locate_after", ...reach } });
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
    const expected = query.kind === "read" || query.kind === "follow" ? "page" : query.kind;
    if (reply.kind !== expected) throw new ProofError("wrong_answer", "it answered another question");
    const head = reply.page.head.item;
    if (head.ns !== ns) throw new ProofError("wrong_answer", "it answered for another namespace");
    if (head.size < (open.floor ?? 0)) {
      throw new ProofError("wrong_answer", `it showed ${head.size} entries where there are ${open.floor}`);
    }
    if (reply.kind === "policy") checkHead(reply.page.head);
    else if (!fits(query, reply.page))
      throw new ProofError("wrong_answer", "it sent other entries than those asked for");
    const answer = reply.kind === "policy" ? reply.page : new OpenPage(reply.page);
    this.link.progressed();
    if (!this.view.witness(head)) return this.end(open, new ReadError("broken_promise", ns));
    const wasWithheld = this.audited?.open === open && head.size > this.audited.size;
    if (this.audited?.open === open) this.audited = undefined;
    this.settle(open, answer);
    if (wasWithheld) this.link.leave("the node kept entries back");
  }

  /** Takes a live page whose signatures are checked. One connection may carry several readers' keys. */
  live(page: Page): void {
    const head = page.head.item;
    const follows = [...(this.follows.get(head.ns) ?? [])];
    const takers = follows.filter((open) => open.isGranted && open.question.hasRoom?.());
    const opened = takers.length > 0 ? new OpenPage(page) : void checkHead(page.head);
    const isOneHistory = this.view.witness(head);
    if (this.audited?.open.question.ns === head.ns) this.audited = undefined;
    this.link.progressed();
    for (const open of follows) {
      open.heardAt = this.link.awakeMs;
      if (!isOneHistory) this.end(open, new ReadError("broken_promise", head.ns));
      else if (opened && takers.includes(open)) open.question.answer(opened);
      else open.question.grow?.(head.size);
    }
  }

  declined(tag: number, why: Decline): void {
    const open = this.expecting(tag);
    if (!open) return;
    const { ns, query, access } = open.question;
    const end = (code: ReadError["code"], values = {}) => this.end(open, new ReadError(code, ns, values));
    if (why.kind === "busy") return this.retry(open, "busy", why.retryMs);
    if (why.kind === "unavailable" || why.kind === "not_yet") return this.retry(open, "unavailable");
    if (query.kind.startsWith("locate") || (why.kind === "invalid" && !access.token)) {
      throw new ProofError("wrong_answer", "it turned away a valid query");
    }
    if (why.kind === "trimmed" || why.kind === "deleted") return end(why.kind, why);
    if (why.kind !== "token_time") return end("not_reader");
    if (access.token || !access.key) return end("token_expired");
    this.clock.correct(this.link.directory.committee(ns), why.now);
    this.retry(open, "timeout");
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
    open.floor ??= this.view.size(ns);
    const sendWith = (token: Token | null) => {
      if (epoch !== this.link.epoch || !this.open.has(tag)) return;
      open.sentAt = this.link.awakeMs;
      this.link.send({ kind: "query", tag, ns, token, query });
    };
    this.token(question).then(sendWith, (error: Error) => this.end(open, error));
  }

  private async token({ ns, access }: Question): Promise<Token | null> {
    if (access.token || !access.key) return access.token ?? null;
    const expires = this.clock.earlyTime(ns) + TOKEN_LIFETIME_MS;
    return parseToken(await token(access.key, ns, expires - (expires % TOKEN_STEP_MS)));
  }

  private retry(open: OpenQuery, doubt: Doubt, hintMs = 0): void {
    [open.sentAt, open.isGranted, open.doubt] = [undefined, false, doubt];
    open.timer = setTimeout(() => this.send(open), backoffMs(open.tries++, hintMs));
  }

  private settle(open: OpenQuery, answer: Answers[keyof Answers]): void {
    open.sentAt = undefined;
    if (open.question.query.kind === "follow") {
      Object.assign(open, { isGranted: true, heardAt: this.link.awakeMs, giveUpAt: Infinity, tries: 0 });
    } else {
      this.open.delete(open.tag);
    }
    open.question.answer(answer);
  }

  private end(open: OpenQuery, error: Error): void {
    if (!this.open.delete(open.tag)) return;
    const { ns } = open.question;
    clearTimeout(open.timer);
    if (open.sentAt !== undefined || open.isGranted) this.link.send({ kind: "cancel", tag: open.tag });
    const follows = this.follows.get(ns);
    if (follows?.delete(open) && follows.size === 0) this.follows.delete(ns);
    open.question.fail(error);
  }
}

/** Whether a page is the one asked for. */
function fits(query: Query, page: Page): boolean {
  const { size } = page.head.item;
  if (query.kind !== "read" || query.limit === 0 || query.from > size) {
    return page.left.size === size && page.runs.length === 0;
  }
  const count = lastOf(page) - page.left.size;
  return page.left.size + 1 === query.from && count >= 1 && count <= query.limit;
}

/**
 * Open writes, from draft to outcome.
 *
 * A write is only ever sent again as the same bytes, so it lands at most once. The exceptions are a
 * draft whose bytes a committee has certified dead, and a spare or a write without its forgotten predecessor, which keep their IDs.
 * `saved` and `refused` come from a checked
 * certificate, or from this client's own check of the bytes, and never from a node's word.
 */

import { Backlog, type Turn } from "./backlog.js";
import { Brakes, isFullHint } from "./brakes.js";
import { Chains } from "./chains.js";
import { type Clock, settledBy } from "./clock.js";
import { batchFlaw, batchIn, GATHERED } from "./format/batch.js";
import { decode } from "./format/codec.js";
import { eraOf } from "./format/decree.js";
import { checkCovers, receiptLeaf } from "./format/directory.js";
import { settingsOf } from "./format/settings.js";
import { climb, ProofError } from "./format/tree.js";
import { type Decline, LIMITS, type Order, type ReplyOf, Write, type WriteId } from "./format/types.js";
import {
  flaw,
  FREE,
  hasLongList,
  inEra,
  plannedFrom,
  isTooLarge,
  needsEra,
  parseId,
  payloadOf,
  predecessorOf,
  printId,
  sign,
  type Signed,
  signedAs,
  type Signer,
} from "./format/write.js";
import { Held } from "./held.js";
import {
  type Draft,
  hasGivenId,
  Lane,
  mayHaveRivals,
  NO_ENTRY,
  type OpenWrite,
  successorsOutcome,
} from "./lane.js";
import type { Link } from "./link.js";
import { type Doubt, notYet, type Outcome, refused, type Written } from "./outcome.js";
import { BULK_BYTES } from "./pace.js";
import type { Queries } from "./queries.js";
import { Room } from "./room.js";
import { packSpare } from "./spare.js";
import type { Kept, Outbox } from "./store.js";
import { presentEra } from "./takeovers.js";
import type { Owed } from "./watch.js";

/** About what an open write takes beside its payload. */
const OVERHEAD_BYTES = 1024;
/** How many writes are remembered after they were given up. */
const MOST_GIVEN_UP = 1024;
/** How often a draft is signed again for a wrong clock. */
export const RESIGNINGS = 3;
/** A closing time that is older than this is taken for a slip, such as seconds for milliseconds. */
const LONG_PAST_MS = 86_400_000;

/** The automatic ID of a trimmed entry may be forgotten this long after its deadline. */
const TRIMMED_IDS_KEPT_MS = 3_600_000;

const LATE = { outcome: "unknown", reason: "timeout" } as const;

/** How a write that has been sent before is sent again. `kept` is its place in the outbox, if an earlier run left it. */
export interface Recovery {
  kept?: Kept;
  lane?: Lane | undefined;
  spare?: OpenWrite["spare"];
  onlyAsks?: boolean;
}

export const closedError = (): Error => new Error("the client is closed: connect again");

/** Whether the answer to a write that expects `NO_ENTRY` proves that nothing is saved under its ID. */
export const isUnused = (written: Written): boolean =>
  written.outcome === "refused" && written.reason === "seq_passed";

export const isTaken = (written: Written): boolean =>
  written.outcome === "saved" || (written.outcome === "refused" && written.reason === "conflict");

/** Whether a write failed with one before it, and no committee has looked for its own ID. */
const isSweptAlong = (written: Written): boolean =>
  !written.receipt &&
  "reason" in written &&
  ["predecessor_lost", "predecessor_missing"].includes(written.reason);

/** A write with a new ID lands only after those before it. */
const isProvedSaved = (write: OpenWrite): boolean =>
  write.lane.behind(write).some((later) => later.held && !hasGivenId(later));

/** The outcome of a write that was swept along, given the answer about its ID. An earlier run may have saved that. */
async function orEarlier(swept: Written, asking: Promise<Written>): Promise<Written> {
  const answer = await asking.catch((): Written => LATE);
  if (isTaken(answer)) return answer;
  if (answer.outcome === "refused" || swept.outcome === "not_yet") return swept;
  return { ...answer, id: swept.id ?? answer.id, write: swept.write };
}

/** Signs a write that cannot land, and only finds out whether this ID is taken. */
function signQuestion(ns: string, id: WriteId, key: Signer | Signer[]): Promise<Uint8Array> {
  // The payload is random, so that no answer to an earlier question fits.
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  const action = { kind: "data", payload: { kind: "bytes", bytes }, invitation: null } as const;
  return sign({ ns, id, order: FREE, expectSeq: NO_ENTRY, action }, key).then(({ bytes }) => bytes);
}

export class Writes {
  private readonly open = new Map<number, OpenWrite>();
  private readonly lanes = new Set<Lane>();
  /** For the bytes in outcomes that must not be submitted on their own. */
  private readonly turns = new WeakMap<Uint8Array, Turn>();
  private readonly brakes = new Brakes<OpenWrite>(
    (ns) => this.link.directory.committee(ns),
    (write) => {
      write.brake = "let out";
      write.lane.flush();
      return this.isOpen(write);
    },
    () => !this.link.isFull,
  );
  /** The latest writes that were given up unanswered. Their verdicts may yet come, in one proof with others. */
  private readonly givenUp = new Map<number, { ns: string; write: Signed["hash"] }>();
  private readonly holds: Held;
  private readonly chains = new Chains(() => this.lane());
  private readonly room = new Room<OpenWrite>();
  private nonce = crypto.getRandomValues(new BigUint64Array(1))[0]!;
  /** These hand over what their writers have gathered. */
  readonly beforeClosing = new Set<() => void>();
  isClosed = false;

  constructor(
    private readonly link: Link,
    private readonly queries: Queries,
    private readonly clock: Clock,
    private readonly outbox: Outbox | undefined,
    private readonly ownKey: Signer | undefined,
  ) {
    this.holds = new Held(link);
  }

  /** `isWriters` says that later writes may follow the first. */
  lane(isWriters = false): Lane {
    return new Lane(this.link, this.brakes, isWriters, (write) => this.release(write));
  }

  /** Signs and stores a write at once, whether or not a node is connected. */
  draft(ns: string, draft: Draft, timeoutMs: number, lane = this.lane()): Promise<Written> {
    const { action } = draft;
    const { closeAt, closeBy, maxAgeMs, maxBytes } =
      action.kind === "change" ? settingsOf(action.change) : {};
    // Elsewhere 0 often means no limit, and here it would drop all data.
    if (maxAgeMs === 0 || maxBytes === 0) return Promise.resolve({ outcome: "refused", reason: "malformed" });
    if (action.kind === "change" && hasLongList(action.change))
      return Promise.resolve(refused({ kind: "malformed" }));
    if (Math.min(closeAt ?? Infinity, closeBy ?? Infinity) < this.clock.time() - LONG_PAST_MS) {
      const past = { outcome: "refused", reason: "closing_time_past" } as const;
      if (draft.id === undefined) return Promise.resolve(past);
      // It may have been saved while the time was still recent.
      return this.ask(ns, draft, timeoutMs).then((written) => (isUnused(written) ? past : written));
    }
    const isTakeover = action.kind === "change" && action.change.kind === "recover";
    if (!needsEra(draft) && !draft.since) draft.era = undefined;
    else if (isTakeover && !this.isClosed) draft.era ??= presentEra(this.queries, ns, timeoutMs);
    const writing = this.start(ns, draft, timeoutMs, lane, draft.isFleeting ? undefined : this.outbox);
    if (draft.id === undefined) return writing;
    return writing.then((written) =>
      isSweptAlong(written) ? orEarlier(written, this.ask(ns, draft, timeoutMs)) : written,
    );
  }

  /** Sends a signed write. `left` is given for one that the outbox has from an earlier run. */
  submit(given: Uint8Array, timeoutMs: number, left?: Recovery): Promise<Written> {
    const turn = this.turns.get(given);
    if (turn && !this.isClosed) return this.submitInTurn(given, turn, timeoutMs);
    const { lane, isBehind, done } = left?.lane
      ? { lane: left.lane, isBehind: true }
      : this.chains.place(decode(Write, given));
    const writing = this.resend(given, timeoutMs, this.outbox, { ...left, lane });
    if (done) writing.then(done, done);
    if (!isBehind) return writing;
    return writing.then((written) => {
      if (!isSweptAlong(written)) return written;
      // Bytes that are refused for good are their own question.
      if (written.outcome === "refused") return orEarlier(written, this.submitPart(given, timeoutMs));
      const asking = this.sendIfTaken(given, undefined, performance.now() + timeoutMs);
      return orEarlier(
        written,
        asking.then((repeat) => repeat ?? written),
      );
    });
  }

  /** As `submit`, for a write that the outbox has in another form. */
  submitPart(part: Uint8Array, timeoutMs: number): Promise<Written> {
    return this.resend(part, timeoutMs, undefined);
  }

  /** The deadline of a draft that is signed now. */
  deadline(ns: string, { calledAt, lifetimeMs }: Pick<Draft, "calledAt" | "lifetimeMs">): number {
    return Math.max(0, this.clock.signingTime(ns) - Math.floor(this.clock.ageMs(calledAt, ns))) + lifetimeMs;
  }

  /** Whether a draft's lifetime is not yet over. */
  isYoung(ns: string, { calledAt, lifetimeMs }: Pick<Draft, "calledAt" | "lifetimeMs">): boolean {
    return this.clock.ageMs(calledAt, ns) < lifetimeMs;
  }

  /** The namespace of an open write. */
  ns(tag: number): string | undefined {
    return this.open.get(tag)?.ns;
  }

  /** The writes for which a node owes an answer. */
  underWay(): OpenWrite[] {
    return [...this.open.values()].filter((write) => write.sentAt !== undefined);
  }

  connected(): void {
    for (const lane of this.lanes) lane.flush();
  }

  disconnected(): void {
    for (const write of this.open.values()) write.sentAt = write.declinedAt = write.excuse = undefined;
    for (const lane of this.lanes) lane.rewind();
    this.brakes.rewind();
  }

  /** Gives up on the writes that are out of time, and lists those for which an answer is owed. */
  tick(owed: Owed): void {
    const now = performance.now();
    let oldest = Infinity;
    for (const write of this.open.values()) {
      if (write.held) continue;
      const excused = (since: number) => Math.max(since, write.excuse?.at ?? since);
      if (write.giveUpAt <= now) this.finish(write, { outcome: "unknown", reason: write.doubt });
      else if (write.sentAt !== undefined) {
        owed.write(excused(write.sentAt), write.signed!.bytes.length);
        oldest = Math.min(oldest, excused(write.sentAt));
        this.brakes.awaits(write);
      }
      if (write.declinedAt !== undefined) owed.declined(excused(write.declinedAt));
    }
    this.link.resume();
    if (!this.link.isUp) return;
    this.brakes.release();
    this.holds.tick(oldest);
  }

  /** The node says that these committees are full. */
  held(committees: string[]): void {
    this.holds.hear(committees, this.open.values());
  }

  close(): void {
    for (const handOver of this.beforeClosing) handOver();
    this.isClosed = true;
    for (const write of this.open.values()) this.finish(write, { outcome: "unknown", reason: "timeout" });
  }

  /** Takes verdicts whose certificate's signatures are checked. */
  judged({ verdicts, proof, certificate }: ReplyOf<"verdicts">): void {
    const writes = verdicts.flatMap(({ tag }) => this.open.get(tag) ?? []).filter((write) => write.signed);
    const items = verdicts.flatMap(({ tag, verdict }) => {
      const open = this.open.get(tag);
      const known = open?.signed ? { ns: open.ns, write: open.signed.hash } : this.givenUp.get(tag);
      this.givenUp.delete(tag);
      return known ? { ...known, verdict } : [];
    });
    if (items.length < verdicts.length) {
      // The proof takes in a write that is forgotten. Asking again gets the others one of their own.
      return writes.forEach((write) => this.retry(write, "timeout"));
    }
    const leaves = items.map((item, at) => ({ position: verdicts[at]!.position, hash: receiptLeaf(item) }));
    const [about, era] = [new Set(items.map(({ ns }) => ns)), eraOf(certificate.statement)];
    checkCovers(certificate, proof, about, leaves);
    for (const ns of about) this.link.directory.checkEra(certificate, ns);
    this.link.progressed(writes.reduce((first, { sentAt }) => Math.min(first, sentAt ?? first), Infinity));
    verdicts.forEach(({ tag, position, verdict }, at) => {
      const write = this.open.get(tag);
      if (!write) return;
      const { bytes } = write.signed!;
      if (bytes.length >= BULK_BYTES && write.sentAt !== undefined) {
        this.link.pace.up.measure(bytes.length, performance.now() - write.sentAt);
      }
      write.sentAt = undefined;
      const lastSeq = verdict.kind === "saved" ? verdict.seq + write.entries - 1 : 0;
      if (verdict.kind === "saved") this.queries.view.raise(write.ns, { era, size: lastSeq });
      else if (verdict.why.kind === "expired") {
        this.clock.certify(certificate.statement.committee, verdict.why.now);
        if (this.signAgain(write)) return;
      }
      const receipt = () => {
        const own = { item: items[at]!, position, proof: climb(proof, leaves, position).proof, certificate };
        return this.link.directory.receiptFile(own, bytes);
      };
      this.finish(
        write,
        verdict.kind === "saved"
          ? {
              outcome: "saved",
              seq: verdict.seq,
              ...(write.entries > 1 && { lastSeq }),
              ...(era > 0 && { era }),
            }
          : refused(verdict.why),
        receipt,
      );
    });
    this.link.resume();
    this.brakes.release();
  }

  async declined(tag: number, decline: Decline): Promise<void> {
    const write = this.open.get(tag);
    if (write?.sentAt === undefined) return;
    write.declinedAt = this.link.declinedSince(write.declinedAt, decline.kind !== "unavailable");
    switch (decline.kind) {
      case "invalid": {
        const why = await flaw(write.signed!.bytes, this.link.network);
        if (!why) throw new ProofError("wrong_answer", "it called a valid write invalid");
        if (!this.open.has(tag)) return;
        return this.finish(write, refused(why));
      }
      case "not_yet": {
        const { why } = decline;
        // A signing that is missing although its ID is saved was a repeat, and only a spare can pass that.
        const isStranded = write.onlyAsks ?? (write.wasSentInTurn && !write.spare);
        write.wasEarly = why.kind === "predecessor_missing" && (write.before ?? write.spare) !== undefined;
        if ((why.kind === "predecessor_missing" && !isStranded) || isProvedSaved(write))
          return this.retry(write, write.doubt);
        if (why.kind === "forgotten") {
          if (this.dropPredecessor(write)) return;
          // The log's time may be far ahead of every clock, and the next write must be signed by it.
          void this.queries.probeOwnCommittee(write.ns);
        }
        if (why.kind === "deadline_too_far") this.clock.say(this.link.directory.committee(write.ns), why.now);
        return this.finish(write, notYet(why));
      }
      case "busy":
        if (write.brake && !write.lane.isWriters && isFullHint(decline.retryMs)) this.brakes.refused(write);
        return this.retry(write, "busy", decline.retryMs);
      case "unavailable":
        return this.retry(write, "unavailable");
      default:
        throw new ProofError("wrong_answer", "it answered a write as if it were a read");
    }
  }

  private start(
    ns: string,
    draft: Draft,
    timeoutMs: number,
    lane: Lane,
    outbox: Outbox | undefined,
  ): Promise<Written> {
    const batch = batchIn(draft.action);
    const bytes = (batch?.payloads ?? payloadOf(draft.action))?.length ?? 0;
    return this.admit({ ns, lane, draft, outbox }, draft.action, bytes, timeoutMs, (write) => {
      const why = batch && batchFlaw(batch);
      if (why) this.finish(write, refused(why));
      else if (this.hasRoomFor(write)) this.sign(write);
    });
  }

  /** Finds out what became of a draft's ID, with a copy that cannot land. */
  private ask(ns: string, draft: Draft, timeoutMs: number): Promise<Written> {
    return this.start(ns, { ...draft, expectSeq: NO_ENTRY }, timeoutMs, this.lane(), undefined);
  }

  /** Sends a failed writer's write behind those before it, or alone if it can no longer land. */
  private async submitInTurn(write: Uint8Array, turn: Turn, timeoutMs: number): Promise<Written> {
    const giveUpAt = performance.now() + timeoutMs;
    const sending = turn.backlog.send(turn.at, giveUpAt, (bytes, left, isAsked) =>
      this.sendBy(bytes, giveUpAt, isAsked ? this.outbox : undefined, left),
    );
    const written = (await settledBy(sending, giveUpAt)) ?? LATE;
    const repeat = isSweptAlong(written) ? await this.sendIfTaken(write, turn.key, giveUpAt) : undefined;
    const { receipt, ...outcome }: Written = repeat ?? written;
    return { ...outcome, ...(receipt && { receipt }), id: printId(decode(Write, write).id), write };
  }

  /**
   * The outcome of a write that must not land, if something is saved under its ID, or `unknown` if that may be so.
   * Without its signer, its own bytes ask, if they cannot pass their predecessor.
   */
  private async sendIfTaken(
    bytes: Uint8Array,
    signer: Turn["key"],
    giveUpAt: number,
  ): Promise<Written | undefined> {
    const { ns, id, order, signers } = decode(Write, bytes);
    const isOwn = signers.kind === "key" && signers.key === this.ownKey?.public;
    const key = signer ?? (isOwn ? this.ownKey : undefined);
    if (!key) {
      const after = predecessorOf(order);
      if (!after || (after.signing === null && after.id.kind === "named")) return undefined;
      const answer = await this.sendBy(bytes, giveUpAt, undefined, { onlyAsks: true });
      return isTaken(answer) || answer.outcome === "unknown" ? answer : undefined;
    }
    const ask = async () => this.sendBy(await signQuestion(ns, id, key), giveUpAt);
    const answer = (await settledBy(ask(), giveUpAt)) ?? LATE;
    if (isTaken(answer)) return this.sendBy(bytes, giveUpAt);
    return answer.outcome === "unknown" ? { outcome: answer.outcome, reason: answer.reason } : undefined;
  }

  private sendBy(bytes: Uint8Array, giveUpAt: number, outbox?: Outbox, left?: Recovery): Promise<Written> {
    return this.isClosed
      ? Promise.resolve(LATE)
      : this.resend(bytes, giveUpAt - performance.now(), outbox, left);
  }

  private resend(
    given: Uint8Array,
    timeoutMs: number,
    outbox: Outbox | undefined,
    left?: Recovery,
  ): Promise<Written> {
    const bytes = new Uint8Array(given);
    const { ns, id, order, action } = decode(Write, bytes);
    const signed = signedAs(bytes);
    const lane = left?.lane ?? this.lane();
    return this.admit({ ns, lane, draft: undefined, outbox }, action, bytes.length, timeoutMs, (write) => {
      Object.assign(write, {
        id,
        signed,
        kept: left?.kept ?? outbox?.reclaim(bytes),
        spare: left?.spare,
        onlyAsks: left?.onlyAsks,
        hasLeft: true,
      });
      if (!this.hasRoomFor(write)) return;
      const [before, after] = [lane.last, predecessorOf(order)];
      lane.last = write;
      if (order.kind === "signing") write.nonce = order.nonce;
      if (after && after.signing === before?.nonce) write.before = before;
      write.waitsForTurn = order.kind === "after" && order.id.kind === "named";
      void this.launch(write, Promise.resolve(signed), action);
    });
  }

  /** Replaces the bytes of a write that is first in its lane by its spare. */
  private release(write: OpenWrite): void {
    const { tag, spare } = write;
    write.isReady = write.wasEarly = false;
    const replace = (signed: Signed | undefined) => {
      if (write.tag !== tag || !this.isOpen(write)) return;
      // An answer about the first bytes must not be taken for one about these.
      this.open.delete(tag);
      this.open.set((write.tag = this.link.tag()), write);
      write.signed = signed ?? write.signed;
      write.spare = undefined;
      if (signed) write.before = undefined;
      write.isReady = true;
      write.lane.flush();
    };
    // If the signer fails now, the first bytes are all that there is.
    spare!().then(replace, () => replace(undefined));
  }

  private admit(
    given: Pick<OpenWrite, "ns" | "lane" | "draft" | "outbox">,
    action: Write["action"],
    bytes: number,
    timeoutMs: number,
    start: (write: OpenWrite) => void,
  ): Promise<Written> {
    const { ns, lane, draft, outbox } = given;
    if (lane.broken) return Promise.resolve(lane.broken);
    if (this.isClosed) return Promise.reject(closedError());
    return new Promise((resolve, reject) => {
      const write: OpenWrite = {
        ns,
        lane,
        draft,
        outbox,
        resolve,
        reject,
        isData: action.kind === "data",
        entries: batchIn(action)?.count ?? 1,
        // One that is too large is refused as it is signed, and must not be turned away for room before that.
        weight: Math.min(bytes, LIMITS.writeBytes) + OVERHEAD_BYTES,
        giveUpAt: performance.now() + timeoutMs,
        tag: 0,
        id: undefined,
        resignings: RESIGNINGS,
        signed: undefined,
        kept: undefined,
        isReady: false,
        hasLeft: false,
        sentAt: undefined,
        doubt: "timeout",
      };
      this.enlist(write);
      start(write);
    });
  }

  /** A write without room is not answered at once, or a loop that retries it would never yield. */
  private hasRoomFor(write: OpenWrite): boolean {
    const outcome = { outcome: "unknown", reason: "busy" } as const;
    const leaving = this.room.makeWay(write);
    for (const other of leaving ?? []) this.finish(other, outcome);
    if (leaving) return this.isOpen(write);
    this.room.turnAway(write);
    write.lane.broken = outcome;
    write.doubt = outcome.reason;
    write.giveUpAt = 0;
    return false;
  }

  private isOpen(write: OpenWrite): boolean {
    return this.open.has(write.tag);
  }

  /** Gives a write a new tag, at the end of its lane. */
  private enlist(write: OpenWrite): void {
    this.open.set((write.tag = this.link.tag()), write);
    this.room.enter(write);
    this.lanes.add(write.lane);
    write.lane.add(write);
  }

  private delist(write: OpenWrite): void {
    if (write.sentAt !== undefined) {
      this.link.send({ kind: "cancel", tag: write.tag });
      this.givenUp.set(write.tag, { ns: write.ns, write: write.signed!.hash });
      if (this.givenUp.size > MOST_GIVEN_UP) this.givenUp.delete(this.givenUp.keys().next().value!);
    }
    this.open.delete(write.tag);
    this.room.leave(write);
    if (write.brake !== "held") this.brakes.closed(write);
    write.lane.remove(write);
    if (write.lane.open.size === 0) this.lanes.delete(write.lane);
  }

  private sign(write: OpenWrite): void {
    const { ns, lane } = write;
    const { key, action, id: text, expectSeq, era = 0, since, reading } = write.draft!;
    try {
      const deadline = this.deadline(ns, write.draft!);
      const id = (write.id =
        text === undefined ? { kind: "auto", deadline, nonce: this.nextNonce() } : parseId(text, deadline));
      const before = lane.last;
      write.alone = undefined;
      lane.last = write;
      const after = before
        ? { id: before.id!, signing: mayHaveRivals(before) ? (before.nonce ?? null) : null }
        : lane.lastSaved
          ? { id: lane.lastSaved.id, signing: null }
          : null;
      const followsSigning = after !== null && after.signing !== null;
      const hasSpare = followsSigning && hasGivenId(before!);
      const needsNonce = followsSigning || (lane.isWriters && mayHaveRivals(write));
      const nonce = (write.nonce = write.draft!.isGathered
        ? GATHERED
        : needsNonce
          ? this.nextNonce()
          : undefined);
      const signWith = (order: Order) => sign({ ns, id, order, expectSeq, action }, key);
      let spare: Promise<Signed> | undefined;
      write.before = hasSpare ? before : undefined;
      write.spare = hasSpare
        ? () => (spare ??= signWith({ kind: "signing", nonce: nonce!, after: { ...after, signing: null } }))
        : undefined;
      const isPlanned = reading && !since && expectSeq === null && !needsEra(write.draft!);
      const signIn = (era: number, follows = after) =>
        signWith(
          nonce !== undefined
            ? { kind: "signing", nonce, after: follows }
            : isPlanned
              ? plannedFrom(reading)
              : inEra(era, follows?.id, since),
        );
      if (after && !before) write.alone = { after: after.id, sign: async () => signIn(await era, null) };
      // A takeover is stored at once, for the era that is known, and sent only when the node has named the present one.
      const known = typeof era === "number" ? era : this.link.directory.era(ns);
      const settle =
        typeof era === "number"
          ? undefined
          : async () => ((await era) === known ? undefined : signIn(await era));
      const stored = this.launch(write, signIn(known), action, settle);
      if (!write.outbox) return;
      write.allStored = (before?.allStored ?? Promise.resolve(true)).then((isStored) => isStored && stored);
      if (hasSpare) write.launched = this.keepSpare(write);
    } catch (error) {
      this.fail(write, error);
    }
  }

  private nextNonce(): bigint {
    return (this.nonce = BigInt.asUintN(64, this.nonce + 1n));
  }

  /**
   * Adds a write's spare to the outbox, for a run that may not have the key. That run takes the first write that it
   * finds to be in its turn, so a spare is stored only after all the writes before it. It never fails.
   */
  private async keepSpare(write: OpenWrite): Promise<void> {
    const { tag, spare, launched, allStored } = write;
    const isWanted = () => write.tag === tag && (this.isOpen(write) || write.isAbandoned);
    await launched;
    if (!(await allStored) || !isWanted()) return;
    const signed = await spare!().catch(() => undefined);
    if (!signed || !isWanted()) return;
    const { name, stored } = write.outbox!.replace(write.kept!, packSpare(signed.bytes, write.signed!.bytes));
    write.kept = { name, stored: stored.catch(() => undefined) };
    await write.kept.stored;
  }

  /** Sends a write once it is signed and in the outbox, and resolves to whether it got there. `settle` may first replace it. */
  private launch(
    write: OpenWrite,
    signing: Promise<Signed>,
    action: Write["action"],
    settle?: () => Promise<Signed | undefined>,
  ): Promise<boolean> {
    const { tag } = write;
    let isKept = false;
    const keepAndSend = async (signed: Signed) => {
      if (write.tag !== tag || !(this.isOpen(write) || write.isAbandoned)) return;
      if (isTooLarge(action, signed.bytes.length)) return this.finish(write, refused({ kind: "too_large" }));
      const { outbox, kept, lane } = write;
      const isStored = kept && write.signed === signed;
      write.signed = signed;
      if (outbox) {
        write.hasLeft = true;
        const value = signed.bytes;
        if (!isStored) write.kept = kept ? outbox.replace(kept, value) : outbox.keep(tag, lane.number, value);
        await write.kept!.stored;
        isKept = true;
      }
      if (!this.open.has(tag)) return;
      if (settle)
        return void this.launch(
          write,
          settle().then((other) => other ?? signed),
          action,
        );
      write.isReady = true;
      if (action.kind === "data") write.brake = "free";
      lane.flush();
    };
    write.launched = signing.then(keepAndSend).catch((error) => {
      if (write.tag === tag) this.fail(write, error);
    });
    return write.launched.then(() => isKept);
  }

  /**
   * Starts afresh with a draft that expired before its lifetime was over, and with all that waited for it.
   * Their old bytes wait for a signing that has expired, so none of those can land.
   */
  private signAgain(expired: OpenWrite): boolean {
    const { draft } = expired;
    if (!draft || !this.isYoung(expired.ns, draft) || expired.resignings-- <= 0) return false;
    const writes = [expired, ...expired.lane.behind(expired)];
    // A printed automatic ID brings its own deadline, and a write that found no room must not be sent.
    const isFixed = ({ id, draft }: OpenWrite) => !id || (id.kind === "auto" && draft?.id !== undefined);
    if (writes.some(isFixed)) return false;
    for (const write of writes) {
      this.delist(write);
      delete write.held;
      write.signed = write.sentAt = undefined;
      write.isReady = write.wasEarly = false;
    }
    expired.lane.last = [...expired.lane.open].at(-1);
    expired.lane.rewind();
    for (const write of writes) this.enlist(write);
    for (const write of writes) if (this.isOpen(write)) this.sign(write);
    return true;
  }

  /**
   * Signs a write again without its predecessor, if that was reported saved so long ago that it may be forgotten.
   * It keeps its ID, so it lands only once whatever a node has said.
   */
  private dropPredecessor(write: OpenWrite): boolean {
    const { alone } = write;
    if (alone?.after.kind !== "auto" || alone.after.deadline + TRIMMED_IDS_KEPT_MS >= this.clock.time())
      return false;
    [write.alone, write.spare] = [undefined, alone.sign];
    this.retry(write, write.doubt);
    this.release(write);
    return true;
  }

  private retry(write: OpenWrite, doubt: Doubt, hintMs = 0): void {
    write.doubt = doubt;
    if (write.sentAt !== undefined) write.lane.turnedAway(write, hintMs);
  }

  /** Ends a write that could not be signed or stored, and so was never sent. */
  private fail(write: OpenWrite, error: unknown): void {
    write.reject(error);
    this.finish(write, refused({ kind: "malformed" }));
  }

  private finish(write: OpenWrite, outcome: Outcome, receipt?: () => Uint8Array): void {
    if (!this.isOpen(write)) return;
    const { lane } = write;
    if (outcome.outcome === "saved") {
      // One before it may yet end `unknown`, and then so must this one.
      write.held = { outcome, receipt };
      if (outcome.seq > (lane.lastSaved?.seq ?? 0)) lane.lastSaved = { id: write.id!, seq: outcome.seq };
      for (let first; (first = lane.first)?.held;) {
        if (first.kept && first.isData) first.outbox?.drop([first.kept]);
        else if (first.kept) first.outbox?.dropChange(first.ns, first.kept);
        this.report(first, first.held.outcome, first.held.receipt);
      }
      return lane.flush();
    }
    const [behind, all] = [lane.behind(write), [...lane.open]];
    const backlog = new Backlog(all, () => this.lane());
    for (const [at, open] of all.entries())
      if (open.spare || (at > 0 && open.waitsForTurn)) open.turn = { backlog, at, key: open.draft?.key };
    if (outcome.outcome !== "unknown")
      this.outbox?.drop([write, ...behind].flatMap(({ kept }) => kept ?? []));
    this.report(write, outcome, receipt);
    lane.broken = successorsOutcome(outcome, false);
    for (const successor of behind) {
      const { held, hasLeft } = successor;
      // A name that was saved before stays saved, whatever becomes of the writes in front of its repeat.
      if (held && outcome.outcome !== "unknown") this.report(successor, held.outcome, held.receipt);
      else this.report(successor, successorsOutcome(outcome, hasLeft));
    }
  }

  private report(write: OpenWrite, outcome: Outcome, receipt?: () => Uint8Array): void {
    this.delist(write);
    const { outbox, launched } = write;
    const resolve = () => {
      const { id, signed, hasLeft, isAbandoned, turn } = write;
      if (signed && write.kept) outbox?.told(outcome.outcome, signed.bytes, write.kept);
      if (turn && signed) this.turns.set(signed.bytes, turn);
      // Bytes that were refused only because they never left must not leave now.
      const isShown = hasLeft || isAbandoned || (signed && outcome.outcome !== "refused");
      write.resolve(isShown ? { ...outcome, id: printId(id!), write: signed?.bytes, receipt } : outcome);
    };
    if (outcome.outcome === "unknown" && outbox && launched && (!write.isReady || write.spare)) {
      write.isAbandoned = true;
      // A program may exit as soon as it has the outcome.
      return void outbox.awaitStoring(launched, write.giveUpAt).then(resolve);
    }
    resolve();
  }
}

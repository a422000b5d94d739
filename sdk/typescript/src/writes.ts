/**
 * Open writes, from draft to outcome.
 *
 * A write is only ever sent again as the same bytes, so it lands at most once. The one exception is a
 * draft whose bytes a committee has certified dead. `saved` and `refused` come from a checked
 * certificate, or from this client's own check of the bytes, and never from a node's word.
 */

import { concatBytes } from "@noble/hashes/utils.js";
import { Backlog, type Turn } from "./backlog.js";
import { type Clock, settledBy } from "./clock.js";
import { decode, Input } from "./format/codec.js";
import { checkCovers, receiptLeaf } from "./format/directory.js";
import { settingsOf } from "./format/settings.js";
import { climb, ProofError } from "./format/tree.js";
import { type Decline, type ReplyOf, Write, type WriteId } from "./format/types.js";
import {
  flaw,
  isTooLarge,
  parseId,
  payloadOf,
  printId,
  scan,
  sign,
  type Signed,
  type Signer,
  writeHash,
} from "./format/write.js";
import { type Draft, hasGivenId, Lane, NO_ENTRY, type OpenWrite, successorsOutcome } from "./lane.js";
import type { Link } from "./link.js";
import { type Doubt, notYet, type Outcome, refused, type Written } from "./outcome.js";
import { BULK_BYTES } from "./pace.js";
import type { Kept, Outbox } from "./store.js";
import type { View } from "./view.js";
import type { Owed } from "./watch.js";

/** The most that open writes may hold. Further ones are not sent, and are `unknown` at the next tick. */
const OPEN_BYTES = 256 << 20;
/** About what an open write takes beside its payload. */
const OVERHEAD_BYTES = 1024;
/** How often a draft is signed again for a wrong clock. */
export const RESIGNINGS = 3;
/** A closing time that is older than this is taken for a slip, such as seconds for milliseconds. */
const LONG_PAST_MS = 86_400_000;

const LATE = { outcome: "unknown", reason: "timeout" } as const;

/** How a write from an earlier run is sent. `question` asks about the ID that it follows. */
export interface Recovery {
  kept: Kept;
  lane?: Lane | undefined;
  question?: Uint8Array | undefined;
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
  return sign({ ns, id, after: null, expectSeq: NO_ENTRY, action }, key).then(({ bytes }) => bytes);
}

export class Writes {
  private readonly open = new Map<number, OpenWrite>();
  private readonly lanes = new Set<Lane>();
  /** For the bytes in outcomes that must not be submitted on their own. */
  private readonly turns = new WeakMap<Uint8Array, Turn>();
  private weight = 0;
  private nonce = crypto.getRandomValues(new BigUint64Array(1))[0]!;
  isClosed = false;

  constructor(
    private readonly link: Link,
    private readonly view: View,
    private readonly clock: Clock,
    private readonly outbox: Outbox | undefined,
    private readonly ownKey: Signer | undefined,
  ) {}

  /** Signs and stores a write at once, whether or not a node is connected. */
  draft(ns: string, draft: Draft, timeoutMs: number, lane = new Lane(this.link)): Promise<Written> {
    const { action } = draft;
    const closesAt = (action.kind === "change" ? settingsOf(action.change).closeAt : null) ?? null;
    if (closesAt !== null && closesAt < this.clock.time() - LONG_PAST_MS) {
      const past = { outcome: "refused", reason: "closing_time_past" } as const;
      if (draft.id === undefined) return Promise.resolve(past);
      // It may have been saved while the time was still recent.
      return this.ask(ns, draft, timeoutMs).then((written) => (isUnused(written) ? past : written));
    }
    const writing = this.start(ns, draft, timeoutMs, lane, this.outbox);
    if (draft.id === undefined) return writing;
    return writing.then((written) =>
      isSweptAlong(written) && !draft.isNew ? orEarlier(written, this.ask(ns, draft, timeoutMs)) : written,
    );
  }

  /** Sends a signed write. `left` is given for one that the outbox has from an earlier run. */
  submit(given: Uint8Array, timeoutMs: number, left?: Recovery): Promise<Written> {
    const turn = this.turns.get(given);
    if (turn && !this.isClosed) return this.submitInTurn(given, turn, timeoutMs);
    const writing = this.resend(given, timeoutMs, this.outbox, left);
    if (!left?.lane) return writing;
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

  connected(): void {
    for (const lane of this.lanes) lane.flush();
  }

  disconnected(): void {
    for (const write of this.open.values()) write.sentAt = write.declinedAt = undefined;
    for (const lane of this.lanes) lane.rewind();
  }

  /** Gives up on the writes that are out of time, and lists those for which an answer is owed. */
  tick(owed: Owed): void {
    const now = performance.now();
    for (const write of this.open.values()) {
      if (write.held) continue;
      if (write.giveUpAt <= now) this.finish(write, { outcome: "unknown", reason: write.doubt });
      else if (write.sentAt !== undefined) owed.write(write.sentAt, write.signed!.bytes.length);
      owed.declined(write.declinedAt);
    }
  }

  close(): void {
    this.isClosed = true;
    this.giveUpOn(() => true, "timeout");
  }

  giveUpOn(pick: (ns: string) => boolean, reason: Doubt): void {
    for (const write of this.open.values())
      if (pick(write.ns)) this.finish(write, { outcome: "unknown", reason });
  }

  /** Takes verdicts whose certificate's signatures are checked. */
  judged({ verdicts, proof, certificate }: ReplyOf<"verdicts">): void {
    const writes = verdicts.flatMap(({ tag }) => this.open.get(tag) ?? []).filter((write) => write.signed);
    if (writes.length < verdicts.length) {
      // The proof takes in a write that is no longer open. Asking again gets the others one of their own.
      return writes.forEach((write) => this.retry(write, "timeout"));
    }
    const items = verdicts.map(({ verdict }, at) => ({
      ns: writes[at]!.ns,
      write: writes[at]!.signed!.hash,
      verdict,
    }));
    const leaves = items.map((item, at) => ({ position: verdicts[at]!.position, hash: receiptLeaf(item) }));
    checkCovers(certificate, proof, new Set(items.map(({ ns }) => ns)), leaves);
    this.link.progressed(writes.reduce((first, { sentAt }) => Math.min(first, sentAt ?? first), Infinity));
    verdicts.forEach(({ tag, position, verdict }, at) => {
      const write = this.open.get(tag);
      if (!write) return;
      const { bytes } = write.signed!;
      if (bytes.length >= BULK_BYTES && write.sentAt !== undefined) {
        this.link.pace.up.measure(bytes.length, performance.now() - write.sentAt);
      }
      write.sentAt = undefined;
      if (verdict.kind === "saved") this.view.raise(write.ns, verdict.seq);
      else if (verdict.why.kind === "expired") {
        this.clock.certify(certificate.statement.committee, verdict.why.now);
        if (this.signAgain(write, verdict.why.now)) return;
      }
      const receipt = () => {
        const own = { item: items[at]!, position, proof: climb(proof, leaves, position).proof, certificate };
        return this.link.directory.receiptFile(own, bytes);
      };
      this.finish(
        write,
        verdict.kind === "saved" ? { outcome: "saved", seq: verdict.seq } : refused(verdict.why),
        receipt,
      );
    });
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
        if (why.kind === "predecessor_missing" || isProvedSaved(write)) return this.retry(write, write.doubt);
        if (why.kind === "deadline_too_far") this.clock.say(this.link.directory.committee(write.ns), why.now);
        return this.finish(write, notYet(why));
      }
      case "busy":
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
    const bytes = payloadOf(draft.action)?.length ?? 0;
    return this.admit({ ns, lane, draft, outbox }, bytes, timeoutMs, (write) => {
      if (this.hasRoomFor(write)) this.sign(write);
    });
  }

  /** Finds out what became of a draft's ID, with a copy that cannot land. */
  private ask(ns: string, draft: Draft, timeoutMs: number): Promise<Written> {
    return this.start(ns, { ...draft, expectSeq: NO_ENTRY }, timeoutMs, new Lane(this.link), undefined);
  }

  /** Sends a failed writer's write once those before it are saved, or if it can no longer land. */
  private async submitInTurn(write: Uint8Array, turn: Turn, timeoutMs: number): Promise<Written> {
    const giveUpAt = performance.now() + timeoutMs;
    const send = (bytes: Uint8Array) => this.sendBy(bytes, giveUpAt);
    const saving = turn.backlog.save(turn.at, giveUpAt, send).then((failed) => ({ failed }));
    const { failed } = (await settledBy(saving, giveUpAt)) ?? { failed: LATE };
    const id = printId(decode(Write, write).id);
    if (!failed) return { id, write, ...(await this.sendBy(write, giveUpAt, this.outbox)) };
    const repeat =
      failed.outcome === "unknown" ? undefined : await this.sendIfTaken(write, turn.key, giveUpAt);
    return { id, write, ...(repeat ?? failed) };
  }

  /**
   * The outcome of a write that must not land, if something is saved under its ID, or `unknown` if that may be so.
   * Only its signer can ask.
   */
  private async sendIfTaken(
    bytes: Uint8Array,
    signer: Turn["key"],
    giveUpAt: number,
  ): Promise<Written | undefined> {
    const { ns, id, signers } = decode(Write, bytes);
    const isOwn = signers.kind === "key" && signers.key === this.ownKey?.public;
    const key = signer ?? (isOwn ? this.ownKey : undefined);
    if (!key) return undefined;
    const ask = async () => this.sendBy(await signQuestion(ns, id, key), giveUpAt);
    const answer = (await settledBy(ask(), giveUpAt)) ?? LATE;
    if (isTaken(answer)) return this.sendBy(bytes, giveUpAt);
    return answer.outcome === "unknown" ? { outcome: answer.outcome, reason: answer.reason } : undefined;
  }

  private sendBy(bytes: Uint8Array, giveUpAt: number, outbox?: Outbox): Promise<Written> {
    return this.isClosed ? Promise.resolve(LATE) : this.resend(bytes, giveUpAt - performance.now(), outbox);
  }

  private resend(
    given: Uint8Array,
    timeoutMs: number,
    outbox: Outbox | undefined,
    left?: Recovery,
  ): Promise<Written> {
    const bytes = new Uint8Array(given);
    const { ns, id, after, action } = decode(Write, bytes);
    const signed = { bytes, hash: writeHash(bytes, scan(new Input(bytes))) };
    const lane = left?.lane ?? new Lane(this.link);
    return this.admit({ ns, lane, draft: undefined, outbox }, bytes.length, timeoutMs, (write) => {
      Object.assign(write, { id, signed, kept: left?.kept, hasLeft: true });
      if (!this.hasRoomFor(write)) return;
      const before = lane.last;
      lane.append(write);
      if (before && after && printId(after) === printId(before.id!))
        void this.chain(write, before, left?.question);
      void this.launch(write, Promise.resolve(signed), action);
    });
  }

  /** Signs a write under `before`'s ID that cannot land, if `write` needs to know whether that ID is taken. */
  private question(write: OpenWrite, before: OpenWrite | undefined): Promise<Uint8Array | undefined> {
    if (!before || !hasGivenId(before) || before.isRepeat) return Promise.resolve(undefined);
    const id = parseId(printId(before.id!), write.id!.deadline);
    return signQuestion(write.ns, id, write.draft!.key);
  }

  /**
   * Lets a write go ahead of its turn, if the ID that it follows can only be saved by `before`.
   * Resolves once that is known, or will not be.
   */
  private async chain(write: OpenWrite, before: OpenWrite, question: Uint8Array | undefined): Promise<void> {
    write.isChained ||= !hasGivenId(before);
    if (!question || before.isRepeat) return;
    const { tag } = write;
    const heed = (written: Written) => {
      if (before.draft && isUnused(written)) before.draft.isNew = true;
      if (!this.open.has(tag)) return;
      // A write whose ID is taken cannot land at all, so it need not wait either.
      if (isTaken(written)) before.isChained = true;
      else if (isUnused(written)) write.isChained = true;
      write.lane.flush();
    };
    // With no answer, the write only waits for its turn.
    await this.submitPart(question, write.giveUpAt - performance.now()).then(heed, () => undefined);
  }

  private admit(
    given: Pick<OpenWrite, "ns" | "lane" | "draft" | "outbox">,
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
        weight: bytes + OVERHEAD_BYTES,
        giveUpAt: performance.now() + timeoutMs,
        tag: 0,
        id: undefined,
        resignings: RESIGNINGS,
        signed: undefined,
        kept: undefined,
        isChained: false,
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
    if (this.weight <= OPEN_BYTES) return true;
    const outcome = { outcome: "unknown", reason: "busy" } as const;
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
    this.weight += write.weight;
    this.lanes.add(write.lane);
    write.lane.add(write);
  }

  private delist(write: OpenWrite): void {
    if (write.sentAt !== undefined) this.link.send({ kind: "cancel", tag: write.tag });
    this.open.delete(write.tag);
    this.weight -= write.weight;
    write.lane.remove(write);
    if (write.lane.open.size === 0) this.lanes.delete(write.lane);
  }

  private sign(write: OpenWrite): void {
    const { ns, lane } = write;
    const { key, action, id: text, expectSeq } = write.draft!;
    try {
      const deadline = this.deadline(ns, write.draft!);
      this.nonce = BigInt.asUintN(64, this.nonce + 1n);
      write.id = text === undefined ? { kind: "auto", deadline, nonce: this.nonce } : parseId(text, deadline);
      const before = lane.last;
      const after = before?.id ?? null;
      lane.append(write);
      const { tag } = write;
      const signing = Promise.all([
        sign({ ns, id: write.id, after, expectSeq, action }, key),
        this.question(write, before),
      ]);
      const earlierStored = before?.allStored ?? Promise.resolve(true);
      const inTurn = signing.then(async ([signed, question]) => {
        if (write.tag !== tag || !before) return signed;
        write.question = question;
        const asked = this.isOpen(write) ? this.chain(write, before, question) : Promise.resolve();
        if (!write.outbox || !hasGivenId(before)) return signed;
        const isChained = asked.then(() => write.isChained || earlierStored);
        return (await Promise.race([earlierStored, isChained])) ? signed : undefined;
      });
      const stored = this.launch(write, inTurn, action);
      if (write.outbox) write.allStored = earlierStored.then((isStored) => isStored && stored);
    } catch (error) {
      this.fail(write, error);
    }
  }

  /** Sends a write once it is signed and in the outbox, and resolves to whether it got there. */
  private launch(
    write: OpenWrite,
    signing: Promise<Signed | undefined>,
    action: Write["action"],
  ): Promise<boolean> {
    const { tag } = write;
    let isKept = false;
    const keepAndSend = async (signed: Signed | undefined) => {
      if (!signed || write.tag !== tag || !(this.isOpen(write) || write.isAbandoned)) return;
      if (isTooLarge(action, signed.bytes.length)) return this.finish(write, refused({ kind: "too_large" }));
      const { outbox, kept, lane } = write;
      const isStored = kept && write.signed === signed;
      write.signed = signed;
      if (outbox) {
        write.hasLeft = true;
        // The run that recovers it may not have the key.
        const value = write.question ? concatBytes(write.question, signed.bytes) : signed.bytes;
        if (!isStored) write.kept = kept ? outbox.replace(kept, value) : outbox.keep(tag, lane.number, value);
        await write.kept!.stored;
        isKept = true;
      }
      if (!this.open.has(tag)) return;
      write.isReady = true;
      lane.flush();
    };
    write.launched = signing.then(keepAndSend).catch((error) => {
      if (write.tag === tag) this.fail(write, error);
    });
    return write.launched.then(() => isKept);
  }

  /**
   * Starts afresh with a draft that expired before its lifetime was over, and with all that waited for it.
   * `now` is the certified time.
   */
  private signAgain(expired: OpenWrite, now: number): boolean {
    const { draft } = expired;
    if (!draft || !this.isYoung(expired.ns, draft) || expired.resignings-- <= 0) return false;
    const writes = [expired, ...expired.lane.behind(expired)];
    // A name outlives its bytes. A live copy that waits for one could land beside its replacement.
    const mayDouble = ({ id, hasLeft }: OpenWrite, at: number) =>
      hasLeft && id?.kind === "auto" && id.deadline >= now && writes[at - 1]?.id?.kind === "named";
    // A printed automatic ID brings its own deadline, and a write that found no room must not be sent.
    const isFixed = ({ id, draft }: OpenWrite) => !id || (id.kind === "auto" && draft?.id !== undefined);
    if (writes.some(mayDouble) || writes.some(isFixed)) return false;
    for (const write of writes) {
      this.delist(write);
      delete write.held;
      write.signed = write.sentAt = undefined;
      write.isReady = write.isChained = false;
    }
    expired.lane.last = [...expired.lane.open].at(-1);
    expired.lane.rewind();
    for (const write of writes) this.enlist(write);
    for (const write of writes) if (this.isOpen(write)) this.sign(write);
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
      for (let first; (first = lane.first)?.held;) {
        if (first.kept) first.outbox?.drop([first.kept]);
        this.report(first, first.held.outcome, first.held.receipt);
      }
      return lane.flush();
    }
    const [behind, all] = [lane.behind(write), [...lane.open]];
    const backlog = new Backlog(all);
    for (const [at, open] of all.entries())
      if (at > 0 && !open.isChained) open.turn = { backlog, at, key: open.draft?.key };
    if (outcome.outcome !== "unknown")
      write.outbox?.drop([write, ...behind].flatMap(({ kept }) => kept ?? []));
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
      if (turn && signed) this.turns.set(signed.bytes, turn);
      // Bytes that were refused only because they never left must not leave now.
      const isShown = hasLeft || isAbandoned || (signed && outcome.outcome !== "refused");
      write.resolve(isShown ? { ...outcome, id: printId(id!), write: signed?.bytes, receipt } : outcome);
    };
    if (outcome.outcome === "unknown" && outbox && launched && !write.isReady) {
      write.isAbandoned = true;
      // A program may exit as soon as it has the outcome.
      return void outbox.awaitStoring(launched, write.giveUpAt).then(resolve);
    }
    resolve();
  }
}

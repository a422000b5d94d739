/**
 * Open writes, from draft to outcome.
 *
 * A write is only ever sent again as the same bytes, so it lands at most once. The one exception is a
 * draft whose bytes a committee has certified dead. `saved` and `refused` come from a checked
 * certificate, or from this client's own check of the bytes, and never from a node's word.
 */

import { Clock } from "./clock.js";
import { decode, Input } from "./format/codec.js";
import { checkCovers, receiptLeaf } from "./format/directory.js";
import { climb, ProofError } from "./format/tree.js";
import { type Decline, type ReplyOf, Write } from "./format/types.js";
import {
  flaw,
  isTooLarge,
  parseId,
  payloadOf,
  printId,
  scan,
  sign,
  type Signed,
  writeHash,
} from "./format/write.js";
import { type Draft, Lane, type OpenWrite, successorsOutcome } from "./lane.js";
import type { Link } from "./link.js";
import { type Doubt, notYet, type Outcome, refused, type Written } from "./outcome.js";
import type { Outbox } from "./store.js";
import type { View } from "./view.js";

/** The most that open writes may hold. Further ones are `unknown` at once. */
const OPEN_BYTES = 256 << 20;
/** About what an open write takes beside its payload. */
const OVERHEAD_BYTES = 1024;
/** How often a draft is signed again for a wrong clock. */
const RESIGNINGS = 3;

export class Writes {
  readonly clock = new Clock();
  private readonly open = new Map<number, OpenWrite>();
  private readonly lanes = new Set<Lane>();
  /** Drafts that wait for a node to tell the time. */
  private unsigned: OpenWrite[] = [];
  private weight = 0;
  private nonce = crypto.getRandomValues(new BigUint64Array(1))[0]!;
  private isClosed = false;

  constructor(
    private readonly link: Link,
    private readonly view: View,
    private readonly outbox: Outbox | undefined,
  ) {}

  draft(ns: string, draft: Draft, timeoutMs: number, lane = new Lane(this.link)): Promise<Written> {
    const bytes = payloadOf(draft.action)?.length ?? 0;
    return this.admit(ns, lane, draft, bytes, timeoutMs, (write) => {
      if (this.link.isUp) this.sign(write);
      else this.unsigned.push(write);
    });
  }

  submit(given: Uint8Array, timeoutMs: number, keptAs?: string): Promise<Written> {
    const bytes = new Uint8Array(given);
    const { ns, id, action } = decode(Write, bytes);
    return this.admit(ns, new Lane(this.link), undefined, bytes.length, timeoutMs, (write) => {
      Object.assign(write, { id, keptAs });
      const signed = { bytes, hash: writeHash(bytes, scan(new Input(bytes))) };
      this.launch(write, Promise.resolve(signed), action);
    });
  }

  /** The namespace of an open write. */
  ns(tag: number): string | undefined {
    return this.open.get(tag)?.ns;
  }

  connected(): void {
    for (const write of this.unsigned.splice(0)) if (this.isOpen(write)) this.sign(write);
    for (const lane of this.lanes) lane.flush();
  }

  disconnected(): void {
    for (const write of this.open.values()) write.sentAt = undefined;
    for (const lane of this.lanes) lane.rewind();
  }

  /** Gives up on the writes that are out of time, and returns since when an answer is owed. */
  tick(): number {
    const now = performance.now();
    let since = Infinity;
    for (const write of this.open.values()) {
      if (write.giveUpAt <= now) this.finish(write, { outcome: "unknown", reason: write.doubt });
      else since = Math.min(since, write.sentAt ?? Infinity);
    }
    this.unsigned = this.unsigned.filter((write) => this.isOpen(write));
    return since;
  }

  close(): void {
    this.isClosed = true;
    for (const write of this.open.values()) this.finish(write, { outcome: "unknown", reason: "timeout" });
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
    this.link.progressed();
    verdicts.forEach(({ tag, position, verdict }, at) => {
      const write = this.open.get(tag);
      if (!write) return;
      const { bytes } = write.signed!;
      write.sentAt = undefined;
      if (verdict.kind === "saved") this.view.raise(write.ns, verdict.seq);
      else if (verdict.why.kind === "expired") {
        this.clock.correct(certificate.statement.committee, verdict.why.now);
        if (this.signAgain(write)) return;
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
    switch (decline.kind) {
      case "invalid": {
        const why = await flaw(write.signed!.bytes, this.link.network);
        if (!why) throw new ProofError("wrong_answer", "it called a valid write invalid");
        return this.finish(write, refused(why));
      }
      case "not_yet": {
        const { why } = decline;
        if (why.kind === "predecessor_missing") return this.retry(write, write.doubt);
        // A node's word may set the clock back, which is harmless, and never forward.
        if (why.kind === "deadline_too_far" && why.now < this.clock.earlyTime(write.ns)) {
          this.clock.correct(this.link.directory.committee(write.ns), why.now);
        }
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

  private admit(
    ns: string,
    lane: Lane,
    draft: Draft | undefined,
    bytes: number,
    timeoutMs: number,
    start: (write: OpenWrite) => void,
  ): Promise<Written> {
    if (lane.broken) return Promise.resolve(lane.broken);
    return new Promise((resolve, reject) => {
      const write: OpenWrite = {
        ns,
        lane,
        draft,
        resolve,
        reject,
        weight: bytes + OVERHEAD_BYTES,
        giveUpAt: performance.now() + timeoutMs,
        tag: 0,
        id: undefined,
        goodUntil: 0,
        resignings: 0,
        signed: undefined,
        keptAs: undefined,
        sentAt: undefined,
        doubt: "timeout",
      };
      this.enlist(write);
      if (this.isClosed) this.finish(write, { outcome: "unknown", reason: "timeout" });
      else if (this.weight > OPEN_BYTES) this.finish(write, { outcome: "unknown", reason: "busy" });
      else start(write);
    });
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
    const { key, action, id: text, expectSeq, lifetimeMs } = write.draft!;
    try {
      const deadline = this.clock.earlyTime(ns) + lifetimeMs;
      this.nonce = BigInt.asUintN(64, this.nonce + 1n);
      write.id = text === undefined ? { kind: "auto", deadline, nonce: this.nonce } : parseId(text, deadline);
      // A printed automatic ID brings its own deadline, which signing again cannot move.
      write.goodUntil = write.id.deadline === deadline ? performance.now() + lifetimeMs : 0;
      const after = lane.last?.id ?? null;
      lane.last = write;
      this.launch(write, sign({ ns, id: write.id, after, expectSeq, action }, key), action);
    } catch (error) {
      this.fail(write, error);
    }
  }

  /** Sends a write once it is signed and in the outbox. */
  private launch(write: OpenWrite, signing: Promise<Signed>, action: Write["action"]): void {
    const { tag } = write;
    const keepAndSend = async (signed: Signed) => {
      if (!this.open.has(tag)) return;
      if (isTooLarge(action, signed.bytes.length)) return this.finish(write, refused({ kind: "too_large" }));
      if (this.outbox && write.keptAs === undefined) {
        const name = await this.outbox.keep(tag, signed.bytes);
        if (!this.open.has(tag)) return this.outbox.drop(name);
        write.keptAs = name;
      }
      write.signed = signed;
      write.lane.flush();
    };
    signing.then(keepAndSend).catch((error) => this.open.has(tag) && this.fail(write, error));
  }

  /** Starts afresh with a draft that expired before its time, and with all that waited for it. */
  private signAgain(expired: OpenWrite): boolean {
    if (performance.now() >= expired.goodUntil || expired.resignings++ >= RESIGNINGS) return false;
    const writes = [expired, ...expired.lane.behind(expired)];
    for (const write of writes) {
      this.delist(write);
      if (write.keptAs) void this.outbox?.drop(write.keptAs);
      write.signed = write.keptAs = write.sentAt = undefined;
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

  /** Ends a write that could not be signed or kept, and so was never sent. */
  private fail(write: OpenWrite, error: unknown): void {
    write.reject(error);
    this.finish(write, refused({ kind: "malformed" }));
  }

  private finish(write: OpenWrite, outcome: Outcome, receipt?: () => Uint8Array): void {
    if (!this.isOpen(write)) return;
    const behind = outcome.outcome === "saved" ? [] : write.lane.behind(write);
    this.report(write, outcome, receipt);
    if (outcome.outcome === "saved") return;
    const broken = (write.lane.broken = successorsOutcome(outcome));
    for (const successor of behind) this.report(successor, broken);
  }

  private report(write: OpenWrite, outcome: Outcome, receipt?: () => Uint8Array): void {
    this.delist(write);
    const { id, signed, keptAs } = write;
    write.resolve(signed ? { ...outcome, id: printId(id!), write: signed.bytes, receipt } : outcome);
    if (keptAs && outcome.outcome !== "unknown") void this.outbox?.drop(keptAs);
  }
}

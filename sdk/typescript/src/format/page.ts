/** Entries as readers get them, and the pages that prove them. */

import { batchLeaf } from "./batch.js";
import { decode, type Hash, Input } from "./codec.js";
import { eraOf } from "./decree.js";
import { checkHead } from "./directory.js";
import { Domain, hashing } from "./hash.js";
import { type Settings, settingsOf } from "./settings.js";
import { Frontier, leafHash, ProofError } from "./tree.js";
import {
  type Change,
  type Head,
  LIMITS,
  type Page,
  type PolicyPage,
  PublicKey,
  Write,
  WriteId,
} from "./types.js";
import { type Layout, printId, scan, writeHash } from "./write.js";

/** Once its page is opened, each entry of a batch takes about as much memory as a write of this size. */
const SMALL_WRITE_BYTES = 150;

const utf8 = new TextDecoder("utf-8", { ignoreBOM: true });

/** A write that has a number. Its fields are decoded when asked for, and it keeps its page in memory. */
export class Entry {
  readonly #bytes: Uint8Array;
  readonly #start: number;
  readonly #layout: Layout;
  /** Where its own payload is, and its place in its batch. */
  readonly #payloadAt: number;
  readonly #payloadEnd: number;
  readonly #index: number;

  /** @internal It reads the next write, or else follows the entry before it in one batch. */
  constructor(
    readonly ns: string,
    readonly seq: number,
    /** Milliseconds since the Unix epoch, by the committee's clock. */
    readonly time: number,
    source: Input | Entry,
  ) {
    const isNext = source instanceof Entry;
    this.#bytes = isNext ? source.#bytes : source.bytes;
    this.#start = isNext ? source.#start : source.at;
    const { batch, payloadAt, payloadEnd, isStripped } = (this.#layout = isNext
      ? source.#layout
      : scan(source));
    this.#index = isNext ? source.#index + 1 : (batch?.index ?? 0);
    if (batch && !isStripped) {
      const input = new Input(this.#bytes, isNext ? source.#payloadEnd : batch.payloadsAt);
      this.#payloadAt = input.skip(input.u32());
      this.#payloadEnd = input.at;
    } else {
      this.#payloadAt = payloadAt;
      this.#payloadEnd = payloadEnd;
    }
  }

  /** The numbers of the atomic batch that it was saved in, if it was. They all have one `id`. A gathered write has none. */
  get batch(): { first: number; last: number } | undefined {
    const [first, { batch }] = [this.seq - this.#index, this.#layout];
    return batch && !batch.isGathered ? { first, last: first + batch.count - 1 } : undefined;
  }

  get kind(): "data" | "create" | Change["kind"] {
    if (this.#payloadAt >= 0) return "data";
    const { action } = this.write;
    return action.kind === "change" ? action.change.kind : action.kind;
  }

  /** The payload. It is empty for other kinds than data. */
  get data(): Uint8Array {
    return this.#bytes.subarray(this.#payloadAt, this.#payloadEnd);
  }

  /** The payload as UTF-8, with U+FFFD for bytes that are not. */
  get text(): string {
    return utf8.decode(this.data);
  }

  /** The public key that signed, or the first of them if several owners did. */
  get signer(): string {
    const { signersAt } = this.#layout;
    return PublicKey.read(new Input(this.#bytes, signersAt + (this.#bytes[signersAt] === 0 ? 1 : 5)));
  }

  /** The write's ID, as in its outcome. */
  get id(): string {
    const id = printId(WriteId.read(new Input(this.#bytes, this.#start + 32)));
    return this.#layout.batch?.isGathered ? `${id}+${this.#index}` : id;
  }

  /** The fields of the policy that it sets, whatever its kind. */
  get settings(): Settings {
    const { action } = this.write;
    if (action.kind === "data") return {};
    const changes = action.kind === "create" ? action.policy.changes : [action.change];
    return changes.reduce((all, change) => ({ ...all, ...settingsOf(change) }), {});
  }

  /** Every field, such as a grant's keys or an invitation's issuer. A batch's entries share one. */
  get write(): Write {
    return decode(Write, this.#bytes.subarray(this.#start, this.#layout.end));
  }

  /** @internal */
  get isStripped(): boolean {
    return this.#layout.isStripped;
  }

  /** @internal The entries of its write that come before it, and after it. */
  get before(): number {
    return this.#index;
  }

  /** @internal */
  get after(): number {
    return (this.#layout.batch?.count ?? 1) - this.#index - 1;
  }

  /** @internal */
  writeHash(): Hash {
    return writeHash(this.#bytes, this.#layout);
  }

  /** @internal */
  leaf(write = this.writeHash()): Hash {
    const { seq, time } = this;
    return this.#layout.batch ? batchLeaf(seq, time, write, this.#index) : leafHash(seq, time, write);
  }
}

export const lastOf = ({ left, runs }: Page): number =>
  runs.reduce((last, run) => last + run.count, left.size);
export const bytesOf = ({ runs }: Page): number => runs.reduce((sum, run) => sum + run.writes.length, 0);

/** A page whose entries are under its certificate's root. The caller checks the signatures. */
export class OpenPage {
  readonly head: Head;
  readonly era: number;
  readonly first: number;
  readonly bytes: number;
  readonly entries: Entry[] = [];
  /** The tree after the last entry. */
  readonly end: Frontier;
  private readonly left: Frontier;
  private readonly leaves: Hash[] = [];
  private walked: Frontier | undefined;

  constructor(readonly page: Page) {
    checkHead(page.head);
    const head = (this.head = page.head.item);
    this.era = eraOf(page.head.certificate.statement);
    this.left = new Frontier(page.left);
    this.first = this.left.size + 1;
    this.bytes = Math.max(bytesOf(page), SMALL_WRITE_BYTES * (lastOf(page) - this.left.size));
    const tree = (this.end = new Frontier(page.left));
    if (lastOf(page) - tree.size > LIMITS.pageEntries) throw new ProofError("bad_entries");
    for (const { time, count, writes } of page.runs) {
      const [input, last] = [new Input(writes), tree.size + count];
      while (tree.size < last) {
        if (input.isEmpty) throw new ProofError("bad_entries");
        let entry = new Entry(head.ns, tree.size + 1, time, input);
        // Only the page's first write may lack its first entries.
        if (entry.isStripped || (entry.before > 0 && this.entries.length > 0))
          throw new ProofError("bad_entries");
        for (const write = entry.writeHash(); ; entry = new Entry(head.ns, tree.size + 1, time, entry)) {
          const leaf = entry.leaf(write);
          tree.push(leaf);
          this.leaves.push(leaf);
          this.entries.push(entry);
          if (entry.after === 0) break;
        }
      }
      if (!input.isEmpty || tree.size > last) throw new ProofError("bad_entries");
    }
    if (tree.rootAt(head.size, page.right) !== head.root) throw new ProofError("bad_entries");
  }

  /** The root of entries 1 to `seq`, for `seq` from `first - 1` to the last entry. */
  rootAt(seq: number): Hash {
    if (seq === this.end.size) return this.end.root();
    if (!this.walked || this.walked.size > seq) this.walked = new Frontier(this.left);
    while (this.walked.size < seq) this.walked.push(this.leaves[this.walked.size - this.left.size]!);
    return this.walked.root();
  }
}

/** Each has bytes of its own, so one that is kept does not keep its page. */
export const policyEntries = ({ entries, head }: PolicyPage): Entry[] =>
  entries.map(
    ({ seq, time, write }) => new Entry(head.item.ns, seq, time, new Input(Uint8Array.from(write))),
  );

/** The running hash that a head holds of its policy entries. `before` is that of any earlier ones. */
export function policyHash(entries: Entry[], before = "\0".repeat(32) as Hash): Hash {
  const next = (running: Hash, leaf: Hash) => hashing(Domain.Policy).hash(running).hash(leaf).digest();
  return entries.map((entry) => entry.leaf()).reduce(next, before);
}

/**
 * Whether these are all of a head's policy entries, each as its true kind. A write's digest does not tell
 * a change from data without its payload, so data counts only if it carries an invitation, which no change can.
 */
export const provesPolicy = (entries: Entry[], head: Head, before?: Hash): boolean =>
  arePolicyEntries(entries, head) && policyHash(entries, before) === head.policyHash;

export const arePolicyEntries = (entries: Entry[], head: Head): boolean =>
  entries.every(
    ({ write: { ns, action } }) => ns === head.ns && (action.kind !== "data" || action.invitation !== null),
  );

/** Entries as readers get them, and the pages that prove them. */

import { decode, type Hash, Input } from "./codec.js";
import { eraOf } from "./decree.js";
import { checkHead } from "./directory.js";
import { Domain, hashing } from "./hash.js";
import { type Settings, settingsOf } from "./settings.js";
import { Frontier, leafHash, ProofError } from "./tree.js";
import { type Change, type Head, type Page, type PolicyPage, PublicKey, Write } from "./types.js";
import { type Layout, printId, scan, writeHash } from "./write.js";

const utf8 = new TextDecoder("utf-8", { ignoreBOM: true });

/** A write that has a number. Its fields are decoded when asked for, and it keeps its page in memory. */
export class Entry {
  readonly #bytes: Uint8Array;
  readonly #start: number;
  readonly #layout: Layout;

  /** @internal */
  constructor(
    readonly ns: string,
    readonly seq: number,
    /** Milliseconds since the Unix epoch, by the committee's clock. */
    readonly time: number,
    input: Input,
  ) {
    this.#bytes = input.bytes;
    this.#start = input.at;
    this.#layout = scan(input);
  }

  get kind(): "data" | "create" | Change["kind"] {
    if (this.#layout.payloadAt >= 0) return "data";
    const { action } = this.write;
    return action.kind === "change" ? action.change.kind : action.kind;
  }

  /** The payload. It is empty for other kinds than data. */
  get data(): Uint8Array {
    return this.#bytes.subarray(this.#layout.payloadAt, this.#layout.payloadEnd);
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
    return printId(this.write.id);
  }

  /** The fields of the policy that it sets, whatever its kind. */
  get settings(): Settings {
    const { action } = this.write;
    if (action.kind === "data") return {};
    const changes = action.kind === "create" ? action.policy.changes : [action.change];
    return changes.reduce((all, change) => ({ ...all, ...settingsOf(change) }), {});
  }

  /** Every field, such as a grant's keys or an invitation's issuer. */
  get write(): Write {
    return decode(Write, this.#bytes.subarray(this.#start, this.#layout.end));
  }

  /** @internal */
  get isStripped(): boolean {
    return this.#layout.isStripped;
  }

  /** @internal */
  leaf(): Hash {
    return leafHash(this.seq, this.time, writeHash(this.#bytes, this.#layout));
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
    this.bytes = bytesOf(page);
    const tree = (this.end = new Frontier(page.left));
    for (const { time, count, writes } of page.runs) {
      const input = new Input(writes);
      for (let taken = 0; taken < count; taken++) {
        if (input.isEmpty) throw new ProofError("bad_entries");
        const entry = new Entry(head.ns, tree.size + 1, time, input);
        if (entry.isStripped) throw new ProofError("bad_entries");
        const leaf = entry.leaf();
        tree.push(leaf);
        this.leaves.push(leaf);
        this.entries.push(entry);
      }
      if (!input.isEmpty) throw new ProofError("bad_entries");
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

export const policyEntries = ({ entries, head }: PolicyPage): Entry[] =>
  entries.map(({ seq, time, write }) => new Entry(head.item.ns, seq, time, new Input(write)));

/** The running hash that a head holds of its policy entries. */
export function policyHash(entries: Entry[]): Hash {
  const next = (running: Hash, leaf: Hash) => hashing(Domain.Policy).hash(running).hash(leaf).digest();
  return entries.map((entry) => entry.leaf()).reduce(next, "\0".repeat(32) as Hash);
}

/**
 * Whether these are all of a head's policy entries, each as its true kind. A write's digest does not tell
 * a change from data without its payload, so data counts only if it carries an invitation, which no change can.
 */
export function provesPolicy(entries: Entry[], head: Head): boolean {
  const isPolicyEntry = ({ write: { ns, action } }: Entry) =>
    ns === head.ns && (action.kind !== "data" || action.invitation !== null);
  return entries.every(isPolicyEntry) && policyHash(entries) === head.policyHash;
}

/**
 * Who may sign for which IDs, proved from the network ID alone: the founding policy names the first
 * committees, and every later charter comes in a handover that the committee before it certified.
 * A decree founds committees anew, in a later era, and replaces those before it.
 */

import { equalBytes } from "@noble/curves/utils.js";
import { bytes, type Codec, decode, encode, type Hash, Output, toBytes, u16 } from "./codec.js";
import { eraOf, firstGeneration, isWellFormed, ProvenDecree, same } from "./decree.js";
import { Stewardship } from "./stewardship.js";
import { Domain, hashing } from "./hash.js";
import { message, verify } from "./signature.js";
import { climb, type Placed, ProofError } from "./tree.js";
import {
  bitsOf,
  Certificate,
  certified,
  type Certified,
  Charter,
  FirstPolicy,
  type ReplyOf,
} from "./types.js";
import {
  type Decree,
  DecreeProof,
  Handover,
  Head,
  NsId,
  Page,
  type Proof,
  Receipt,
  Statement,
} from "./types.js";
import { namespaceId } from "./write.js";

type Members = Charter["members"];

const itemLeaf = <T>(kind: number, codec: Codec<T>, item: T): Hash =>
  hashing(Domain.Item).u8(kind).put(codec, item).digest();
export const headLeaf = (head: Head): Hash => itemLeaf(0, Head, head);
export const receiptLeaf = (receipt: Receipt): Hash => itemLeaf(1, Receipt, receipt);

/** Checks that leaves about these namespaces are under a certificate's root, but not its signatures. */
export function checkCovers(
  { statement }: Certificate,
  proof: Proof,
  about: Iterable<string>,
  leaves: Placed[],
): void {
  for (const ns of about) {
    if (bitsOf(ns, statement.committee.length) !== statement.committee)
      throw new ProofError("wrong_committee");
  }
  if (climb(proof, leaves).root !== statement.root) throw new ProofError("not_under_root");
}

export function checkHead({ item, position, proof, certificate }: Certified<Head>): void {
  checkCovers(certificate, proof, [item.ns], [{ position, hash: headLeaf(item) }]);
}

/** A founding or decreed charter has no handover. */
interface Link {
  charter: Charter;
  handover?: Handover;
}

export class Directory {
  private readonly stewardship: Stewardship;
  readonly network: string;
  /** Each era's committees, with their generations from the first, without a gap. */
  private readonly eras = new Map<number, Map<string, Link[]>>([[0, new Map()]]);
  private readonly decrees = new Map<number, ProvenDecree>();
  private last: { encoded: Uint8Array; checked: Promise<void> } | undefined;

  /** The caller compares `network` with the ID that it trusts. */
  constructor(private readonly founding: Uint8Array) {
    this.network = namespaceId(founding);
    this.stewardship = new Stewardship(founding, () => this.decrees.get(Math.max(...this.decrees.keys())));
    const genesis = decode(FirstPolicy, founding).network;
    if (genesis.kind !== "founding") throw new ProofError("bad_genesis");
    for (const { prefix, seats } of genesis.committees) {
      const members = seats.map((seat, number) => {
        const node = genesis.nodes[seat];
        if (!node) throw new ProofError("bad_genesis");
        return { number, node: node.key, disk: node.disk };
      });
      this.add({ charter: { committee: prefix, generation: 0, members, outgoing: [] } });
    }
  }

  knows({ statement }: Certificate): boolean {
    return this.link(statement.committee, statement.generation) !== undefined;
  }

  knowsEra(era: number): boolean {
    return this.eras.has(era);
  }

  decree(era: number): Decree | undefined {
    return this.decrees.get(era)?.decree;
  }

  /** The stewards' signed write of that decree. */
  decreeWrite(era: number): Uint8Array | undefined {
    return this.decrees.get(era)?.proof.write;
  }

  /** The longest known committee that covers `ns`. */
  committee(ns: string): string {
    return this.reach(ns).committee;
  }

  /** The latest charter that is known on the way to `ns`. */
  reach(ns: string): { committee: string; generation: number } {
    let committee = bitsOf(ns, 256);
    const committees = this.eras.get(this.eraAt(committee))!;
    while (committee && !committees.has(committee)) committee = committee.slice(0, -1);
    return { committee, generation: committees.get(committee)?.at(-1)?.charter.generation ?? 0 };
  }

  /** The era that `ns` is in, by the decrees that are known now. */
  era(ns: string): number {
    return this.decrees.size === 0 ? 0 : this.eraAt(bitsOf(ns, 256));
  }

  /** Checks that a certificate is of that era. */
  checkEra({ statement }: Certificate, ns: string): void {
    const era = this.era(ns);
    if (eraOf(statement) !== era)
      throw new ProofError(eraOf(statement) < era ? "replaced" : "wrong_committee");
  }

  /** Checks a decree and adds it. Returns its era. */
  async learnDecree(proof: DecreeProof): Promise<number> {
    // Decoded afresh, so that it does not keep the whole message that it came in.
    const next = await ProvenDecree.check(decode(DecreeProof, encode(DecreeProof, proof)), this.founding);
    const { era } = next.decree;
    if (this.decrees.has(era)) {
      if (!same(this.decree(era), next.decree)) throw new ProofError("forked_decree");
      return era;
    }
    for (const [other, known] of this.decrees)
      if (!(other < era ? next.follows(known) : known.follows(next))) throw new ProofError("former_stewards");
    if (!this.stewardship.admits(next)) throw new ProofError("former_stewards");
    this.decrees.set(era, next);
    this.eras.set(era, new Map());
    for (const charter of next.charters) this.add({ charter });
    await this.stewardship.followLastDecree();
    return era;
  }

  /** Takes in what the node at one of the user's URLs says of the stewards. */
  learnStewards(url: string, told: ReplyOf<"stewards">): Promise<void> {
    return this.stewardship.hear(url, told);
  }

  /** Checks a certificate's signatures. The answers from one batch come in a row, and share one check. */
  async verify(certificate: Certificate): Promise<void> {
    const { committee, generation } = certificate.statement;
    if (eraOf(certificate.statement) < this.eraAt(committee)) throw new ProofError("replaced");
    const encoded = encode(Certificate, certificate);
    if (!this.last || !equalBytes(this.last.encoded, encoded)) {
      this.last = { encoded, checked: this.verifyUnder(this.charter(committee, generation), certificate) };
    }
    await this.last.checked;
  }

  /** Checks a handover and adds it. */
  async learn(handover: Handover): Promise<void> {
    const { item: next, position, proof, certificate } = handover;
    const signed = certificate.statement;
    const held = () => this.link(next.committee, next.generation)?.charter;
    if (same(held(), next)) return;
    if (!next.committee.startsWith(signed.committee)) throw new ProofError("wrong_committee");
    checkCovers(certificate, proof, [], [{ position, hash: itemLeaf(2, Charter, next) }]);
    const era = eraOf(next);
    const isBirth = next.generation === firstGeneration(era);
    const old = isBirth
      ? this.charter(signed.committee, signed.generation)
      : this.charter(next.committee, next.generation - 1);
    const [wasJoint, isJoint] = [old.outgoing.length > 0, next.outgoing.length > 0];
    // An era does not extend to the children that its decree keeps.
    const isItsEras = this.decrees.get(era)?.replaces(next.committee) ?? true;
    const stepFits = isBirth
      ? !wasJoint && !isJoint && old.committee !== next.committee && eraOf(old) === era && isItsEras
      : wasJoint !== isJoint && signed.committee === next.committee && signed.generation === next.generation;
    if (!stepFits || !same(isJoint ? next.outgoing : next.members, old.members) || !isWellFormed(next)) {
      throw new ProofError("bad_handover");
    }
    await this.verifyUnder(isBirth ? old : next, certificate);
    if (held()) {
      if (!same(held(), next)) throw new ProofError("forked_charter");
    } else {
      // Decoded afresh, so that it does not keep the whole message that it came in.
      this.add({ charter: next, handover: decode(Handover, encode(Handover, handover)) });
    }
  }

  /** A receipt with all that proves it, as a file for `keelway verify`. */
  receiptFile(receipt: Certified<Receipt>, write: Uint8Array): Uint8Array {
    const file = new Output().raw(toBytes("keelway\0")).put(u16, 1);
    file.put(bytes, new Output().u8(0).raw(this.founding).drain());
    return this.addRecord(
      file,
      receipt.certificate,
      new Output().u8(5).put(certified(Receipt), receipt).u8(1).raw(write),
    );
  }

  /** That file with a proof of the entry's time: a page that holds it, or a head that has reached it. */
  datedFile(file: Uint8Array, dating: Page | Certified<Head>): Uint8Array {
    const [{ certificate }, record] =
      "runs" in dating
        ? [dating.head, new Output().u8(4).put(Page, dating)]
        : [dating, new Output().u8(10).put(certified(Head), dating)];
    return this.addRecord(new Output().raw(file), certificate, record);
  }

  /** Ends a file with a record, after the decree and handovers that its certificate needs. */
  private addRecord(file: Output, { statement }: Certificate, last: Output): Uint8Array {
    const chain: Handover[] = [];
    let { committee, generation } = statement;
    const era = eraOf(statement);
    const decree = this.decrees.get(era);
    for (let handover; (handover = this.link(committee, generation)?.handover);) {
      chain.push(handover);
      if (generation > firstGeneration(era)) generation--;
      else ({ committee, generation } = handover.certificate.statement);
    }
    const records = [
      ...(decree ? [new Output().u8(8).put(DecreeProof, decree.proof)] : []),
      ...chain.reverse().map((handover) => new Output().u8(1).put(Handover, handover)),
      last,
    ];
    for (const record of records) file.put(bytes, record.drain());
    return file.drain();
  }

  /** The era of the latest known decree that replaces this prefix, or 0. */
  private eraAt(prefix: string): number {
    let latest = 0;
    for (const [era, decree] of this.decrees) if (era > latest && decree.replaces(prefix)) latest = era;
    return latest;
  }

  private add(link: Link): void {
    const [committees, { committee }] = [this.eras.get(eraOf(link.charter))!, link.charter];
    const links = committees.get(committee) ?? [];
    links.push(link);
    committees.set(committee, links);
  }

  private link(committee: string, generation: number): Link | undefined {
    return this.eras.get(eraOf({ generation }))?.get(committee)?.[generation % 2 ** 32];
  }

  private charter(committee: string, generation: number): Charter {
    const link = this.link(committee, generation);
    if (!link) throw new ProofError(this.knowsEra(eraOf({ generation })) ? "unknown_charter" : "unknown_era");
    return link.charter;
  }

  private async verifyUnder(
    { members, outgoing }: Charter,
    { statement, signatures }: Certificate,
  ): Promise<void> {
    const numbers = signatures.map(({ member }) => member);
    const keys = numbers.map((number) => [...members, ...outgoing].find((m) => m.number === number)?.node);
    const carries = (half: Members) =>
      2 * half.filter((m) => numbers.includes(m.number)).length > half.length;
    const isMajority =
      numbers.every((number, at) => keys[at] !== undefined && (at === 0 || numbers[at - 1]! < number)) &&
      carries(members) &&
      (outgoing.length === 0 || carries(outgoing));
    if (!isMajority) throw new ProofError("no_majority");
    const digest = hashing(Domain.Statement).put(NsId, this.network).put(Statement, statement).digest();
    const signed = message("batch", digest);
    const checks = signatures.map(({ signature }, at) => verify(keys[at]!, signed, signature));
    if ((await Promise.all(checks)).includes(false)) throw new ProofError("no_majority");
  }
}

/**
 * Who may sign for which IDs, proved from the network ID alone: the founding policy names the first
 * committees, and every later charter comes in a handover that the committee before it certified.
 */

import { equalBytes } from "@noble/curves/utils.js";
import { bytes, type Codec, decode, encode, type Hash, Output, toBytes, u16 } from "./codec.js";
import { Domain, hashing } from "./hash.js";
import { message, verify } from "./signature.js";
import { climb, type Placed, ProofError } from "./tree.js";
import { bitsOf, Certificate, certified, type Certified, Charter, FirstPolicy } from "./types.js";
import { Handover, Head, LIMITS, NsId, type Proof, Receipt, Statement } from "./types.js";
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

const same = (a: unknown, b: unknown): boolean => JSON.stringify(a) === JSON.stringify(b);

export class Directory {
  readonly network: string;
  /** Each committee's generations from 0, without a gap. A founding charter has no handover. */
  private readonly committees = new Map<string, { charter: Charter; handover?: Handover }[]>();
  private last: { encoded: Uint8Array; checked: Promise<void> } | undefined;

  /** The caller compares `network` with the ID that it trusts. */
  constructor(private readonly founding: Uint8Array) {
    this.network = namespaceId(founding);
    const genesis = decode(FirstPolicy, founding).network;
    if (genesis.kind !== "founding") throw new ProofError("bad_genesis");
    for (const { prefix, seats } of genesis.committees) {
      const members = seats.map((seat, number) => {
        const node = genesis.nodes[seat];
        if (!node) throw new ProofError("bad_genesis");
        return { number, node: node.key, disk: node.disk };
      });
      this.committees.set(prefix, [{ charter: { committee: prefix, generation: 0, members, outgoing: [] } }]);
    }
  }

  knows({ statement }: Certificate): boolean {
    return this.link(statement.committee, statement.generation) !== undefined;
  }

  /** Whether the charter that a certificate names came in a handover, which a restore may have undone. */
  isHanded({ statement }: Certificate): boolean {
    return this.link(statement.committee, statement.generation)?.handover !== undefined;
  }

  /** The longest known committee that covers `ns`. */
  committee(ns: string): string {
    let bits = bitsOf(ns, 256);
    while (bits && !this.committees.has(bits)) bits = bits.slice(0, -1);
    return bits;
  }

  /** The latest charter that is known on the way to `ns`. */
  reach(ns: string): { committee: string; generation: number } {
    const committee = this.committee(ns);
    return { committee, generation: (this.committees.get(committee)?.length ?? 1) - 1 };
  }

  /** Checks a certificate's signatures. The answers from one batch come in a row, and share one check. */
  async verify(certificate: Certificate): Promise<void> {
    const { committee, generation } = certificate.statement;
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
    const isBirth = next.generation === 0;
    const old = isBirth
      ? this.charter(signed.committee, signed.generation)
      : this.charter(next.committee, next.generation - 1);
    const [wasJoint, isJoint] = [old.outgoing.length > 0, next.outgoing.length > 0];
    const stepFits = isBirth
      ? !wasJoint && !isJoint && old.committee !== next.committee
      : wasJoint !== isJoint && signed.committee === next.committee && signed.generation === next.generation;
    if (!stepFits || !same(isJoint ? next.outgoing : next.members, old.members) || !isWellFormed(next)) {
      throw new ProofError("bad_handover");
    }
    await this.verifyUnder(isBirth ? old : next, certificate);
    if (held()) {
      if (!same(held(), next)) throw new ProofError("forked_charter");
    } else {
      const links = this.committees.get(next.committee) ?? [];
      // Decoded afresh, so that it does not keep the whole message that it came in.
      links.push({ charter: next, handover: decode(Handover, encode(Handover, handover)) });
      this.committees.set(next.committee, links);
    }
  }

  /** A receipt with all that proves it, as a file for `keelway verify`. */
  receiptFile(receipt: Certified<Receipt>, write: Uint8Array): Uint8Array {
    const chain: Handover[] = [];
    let { committee, generation } = receipt.certificate.statement;
    for (let handover; (handover = this.link(committee, generation)?.handover);) {
      chain.push(handover);
      if (generation > 0) generation--;
      else ({ committee, generation } = handover.certificate.statement);
    }
    const records = [
      new Output().u8(0).raw(this.founding),
      ...chain.reverse().map((handover) => new Output().u8(1).put(Handover, handover)),
      new Output().u8(5).put(certified(Receipt), receipt).u8(1).raw(write),
    ];
    const file = new Output().raw(toBytes("keelway\0")).put(u16, 1);
    for (const record of records) file.put(bytes, record.drain());
    return file.drain();
  }

  private link(committee: string, generation: number) {
    return this.committees.get(committee)?.[generation];
  }

  private charter(committee: string, generation: number): Charter {
    const link = this.link(committee, generation);
    if (!link) throw new ProofError("unknown_charter");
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

/** No node has two seats among the members, and no number names two members. */
function isWellFormed({ members, outgoing }: Charter): boolean {
  const everyone = [...members, ...outgoing];
  return (
    members.length >= 1 &&
    members.length <= LIMITS.members &&
    new Set(members.map(({ node }) => node)).size === members.length &&
    everyone.every((a) => everyone.every((b) => a.number !== b.number || same(a, b)))
  );
}

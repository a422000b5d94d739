/** RFC 6962 trees: a namespace's right edge, and proofs over a batch's items. */

import type { Hash } from "./codec.js";
import { Domain, EMPTY_ROOT, hashing } from "./hash.js";
import type { Edge, Proof } from "./types.js";

/** Something that a node sent does not hold. */
export class ProofError extends Error {
  override name = "ProofError";
  constructor(
    readonly code:
      | "unknown_charter"
      | "wrong_committee"
      | "not_under_root"
      | "no_majority"
      | "bad_handover"
      | "forked_charter"
      | "unknown_era"
      | "replaced"
      | "bad_decree"
      | "forked_decree"
      | "former_stewards"
      | "bad_genesis"
      | "bad_entries"
      | "wrong_answer",
    detail?: string,
  ) {
    super(detail ?? code.replaceAll("_", " "));
  }
}

export const leafHash = (seq: number, time: number, write: Hash): Hash =>
  hashing(Domain.Leaf).u64(seq).u64(time).hash(write).digest();

const join = (left: Hash, right: Hash): Hash => hashing(Domain.Node).hash(left).hash(right).digest();

/** The widths of the fewest perfect subtrees that cover the leaves `from..to`. */
export function subtrees(from: number, to: number): number[] {
  const widths = [];
  for (let at = from; at < to; at += widths.at(-1)!) {
    let width = 1;
    while (at % (2 * width) === 0 && at + 2 * width <= to) width *= 2;
    widths.push(width);
  }
  return widths;
}

export class Frontier implements Edge {
  size: number;
  readonly hashes: Hash[];

  constructor({ size, hashes }: Edge = { size: 0, hashes: [] }) {
    if (!Number.isSafeInteger(size) || subtrees(0, size).length !== hashes.length) {
      throw new ProofError("bad_entries");
    }
    this.size = size;
    this.hashes = [...hashes];
  }

  /** Appends a leaf, or a perfect subtree whose width divides the size. */
  push(hash: Hash, width = 1): void {
    for (let full = this.size / width; full % 2 === 1; full = (full - 1) / 2) {
      hash = join(this.hashes.pop()!, hash);
    }
    this.hashes.push(hash);
    this.size += width;
  }

  root(): Hash {
    return this.size === 0 ? EMPTY_ROOT : this.hashes.reduceRight((right, left) => join(left, right));
  }

  /** The root at a later size, given the roots of the subtrees in between. */
  rootAt(size: number, right: Hash[]): Hash | undefined {
    if (!Number.isSafeInteger(size) || size < this.size) return undefined;
    const widths = subtrees(this.size, size);
    if (widths.length !== right.length) return undefined;
    const tree = new Frontier(this);
    right.forEach((hash, at) => tree.push(hash, widths[at]));
    return tree.root();
  }
}

export interface Placed {
  position: number;
  hash: Hash;
}

/** The root that `leaves` lead to, and the proof for the one at position `single` alone. */
export function climb(proof: Proof, leaves: Placed[], single = -1): { root: Hash; proof: Proof } {
  const ascending = leaves.every(({ position }, at) => position < (leaves[at + 1]?.position ?? proof.items));
  if (!ascending || leaves.length === 0) throw new ProofError("not_under_root");
  const path: Hash[] = [];
  let used = 0;
  const sibling = (): Hash => {
    if (used === proof.siblings.length) throw new ProofError("not_under_root");
    return proof.siblings[used++]!;
  };
  let level = leaves;
  for (let width = proof.items; width > 1; width = Math.ceil(width / 2), single = Math.floor(single / 2)) {
    const above: Placed[] = [];
    for (let at = 0; at < level.length; at++) {
      const { position, hash } = level[at]!;
      const parent = Math.floor(position / 2);
      const isRight = position % 2 === 1;
      if (!isRight && position === width - 1) {
        above.push({ position: parent, hash });
        continue;
      }
      const paired = !isRight && level[at + 1]?.position === position + 1;
      const other = paired ? level[++at]!.hash : sibling();
      const [left, right] = isRight ? [other, hash] : [hash, other];
      if (parent === Math.floor(single / 2)) path.push(single % 2 === 1 ? left : right);
      above.push({ position: parent, hash: join(left, right) });
    }
    level = above;
  }
  if (used < proof.siblings.length) throw new ProofError("not_under_root");
  return { root: level[0]!.hash, proof: { items: proof.items, siblings: path } };
}

/** One entry with its proof, less all that its reader can work out or has been sent before. */

import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { type Hash, Input } from "./codec.js";
import { headLeaf } from "./directory.js";
import { Entry } from "./page.js";
import { climb, Frontier, ProofError, subtrees } from "./tree.js";
import type { Latest, Page } from "./types.js";

/** What a reader remembers of the last such answer under one tag. */
export class Received {
  private tree = new Frontier();
  private policyHash: Hash | undefined;

  /** The whole page. Its roots are worked out from the rest, so a lie shows only in the certificate's signatures. */
  restore(ns: string, latest: Latest): Page {
    const { before, time, right, size, position, proof, committee, generation, term, index } = latest;
    if (!Number.isSafeInteger(before)) throw new ProofError("bad_entries");
    const shared = Math.max(0, subtrees(0, before).length - latest.left.length);
    const left = { size: before, hashes: [...this.tree.hashes.slice(0, shared), ...latest.left] };
    const [tree, writes] = [new Frontier(left), concatBytes(hexToBytes(ns), latest.write)];
    tree.push(new Entry(ns, before + 1, time, new Input(writes)).leaf());
    const [root, policyHash] = [tree.rootAt(size, right), latest.policyHash ?? this.policyHash];
    if (root === undefined || policyHash === undefined) throw new ProofError("bad_entries");
    [this.tree, this.policyHash] = [tree, policyHash];
    const item = { ns, size, root, policyHash, time: latest.headTime };
    const items = climb(proof, [{ position, hash: headLeaf(item) }]);
    const statement = { committee, generation, term, index, root: items.root };
    const head = { item, position, proof, certificate: { statement, signatures: latest.signatures } };
    return { left, runs: [{ time, count: 1, writes }], right, head };
  }
}

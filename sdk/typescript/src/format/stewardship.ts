/**
 * What a client remembers of the stewards, so that former ones cannot mislead it.
 *
 * It keeps the first account of the latest rotations, with the decrees that its node held. That node may have lied by
 * leaving one out, so a decree also counts once the nodes at two of the user's URLs have listed it.
 */

import { bytesToHex } from "@noble/hashes/utils.js";
import { bytes, decode, encode } from "./codec.js";
import { type ProvenDecree, Stewards } from "./decree.js";
import { Domain, hashing, toHex } from "./hash.js";
import { ProofError } from "./tree.js";
import { type ReplyOf, Write } from "./types.js";
import { payloadOf, printId } from "./write.js";

const WITNESSES = 2;

function identity(write: Uint8Array): string {
  const { id, signers } = decode(Write, write);
  return printId(id) + (signers.kind === "key" ? signers.key : "");
}

export class Stewardship {
  private known: { rotations: string[]; stewards: Stewards; decrees: string[] } | undefined;
  /** The decrees that the node at each URL last listed. */
  private readonly listed = new Map<string, string[]>();

  async hear(url: string, told: ReplyOf<"stewards">, founding: Uint8Array): Promise<void> {
    this.listed.set(url, told.decrees);
    const [rotations, known] = [told.rotations.map((one) => bytesToHex(one)), this.known?.rotations ?? []];
    if (rotations.length <= known.length || known.some((one, at) => one !== rotations[at])) return;
    // Stewards who have returned to office would otherwise be put out again by a replay.
    if (new Set(told.rotations.map(identity)).size < rotations.length) throw new ProofError("bad_decree");
    this.known = {
      rotations,
      stewards: await Stewards.after(told.rotations, founding),
      decrees: told.decrees,
    };
  }

  /** Whether a decree is listed, or signed by enough of the last stewards, or by their successors. */
  admits(next: ProvenDecree): boolean {
    if (!this.known || next.follows(this.known.stewards)) return true;
    const write = decode(Write, next.proof.write);
    const name = toHex(
      hashing(Domain.Payload)
        .raw(encode(bytes, payloadOf(write.action)!))
        .digest(),
    );
    return (
      this.known.stewards.maySign(write) ||
      this.known.decrees.includes(name) ||
      [...this.listed.values()].filter((names) => names.includes(name)).length >= WITNESSES
    );
  }
}

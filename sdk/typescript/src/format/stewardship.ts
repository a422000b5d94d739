/**
 * What a client remembers of the stewards, so that former ones cannot mislead it.
 *
 * It keeps the first account of the latest rotations, with the decrees that its node held. That node may have lied by
 * leaving one out, so a decree also counts once the nodes at two of the user's URLs have listed it.
 * A decree that it accepts ends the rotations which that recovery lost, and no account from before it brings them back.
 */

import { equalBytes } from "@noble/curves/utils.js";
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

/** The same for every proof of one decree. */
function nameOf({ proof }: ProvenDecree): string {
  const payload = payloadOf(decode(Write, proof.write).action)!;
  return toHex(hashing(Domain.Payload).raw(encode(bytes, payload)).digest());
}

const startsWith = (all: Uint8Array[], first: Uint8Array[]): boolean =>
  first.length <= all.length && first.every((one, at) => equalBytes(one, all[at]!));

type Account = Pick<ReplyOf<"stewards">, "rotations" | "decrees">;

export class Stewardship {
  private known: (Account & { stewards: Stewards }) | undefined;
  /** The account that the node at each URL last gave. */
  private readonly told = new Map<string, Account>();

  /** `lastDecree` gives the decree of the latest era that is known. */
  constructor(
    private readonly founding: Uint8Array,
    private readonly lastDecree: () => ProvenDecree | undefined,
  ) {}

  hear(url: string, { rotations, decrees }: Account): Promise<void> {
    // It is copied, so that it does not keep the whole message that it came in.
    const account = { rotations: rotations.map((one) => one.slice()), decrees };
    this.told.set(url, account);
    return this.extend(account);
  }

  /** Goes by the rotations of the last decree, if that lacks some which were known before it. */
  async followLastDecree(): Promise<void> {
    const [last, known] = [this.lastDecree(), this.known];
    if (!last || !known) return;
    const { rotations } = last.proof;
    if (known.decrees.includes(nameOf(last)) || startsWith(rotations, known.rotations)) return;
    this.known = { rotations, stewards: last.stewards, decrees: [...known.decrees, nameOf(last)] };
    // A node gives its account as the client connects, which is before the decree is fetched.
    for (const told of this.told.values()) await this.extend(told).catch(() => {});
  }

  /** Whether a decree is listed, or signed by enough of the last stewards, or by their successors. */
  admits(next: ProvenDecree): boolean {
    if (!this.known || next.follows(this.known.stewards)) return true;
    const lists = ({ decrees }: Account) => decrees.includes(nameOf(next));
    return (
      this.known.stewards.maySign(decode(Write, next.proof.write)) ||
      lists(this.known) ||
      [...this.told.values()].filter(lists).length >= WITNESSES
    );
  }

  /** Takes an account that has later rotations, unless it is older than the last decree and that lacks them. */
  private async extend(told: Account): Promise<void> {
    const { rotations, decrees } = told;
    const counts = () => {
      const [known, last] = [this.known?.rotations ?? [], this.lastDecree()];
      const stands = !last || decrees.includes(nameOf(last)) || startsWith(last.proof.rotations, rotations);
      return stands && rotations.length > known.length && startsWith(rotations, known);
    };
    if (!counts()) return;
    // Stewards who have returned to office would otherwise be put out again by a replay.
    if (new Set(rotations.map(identity)).size < rotations.length) throw new ProofError("bad_decree");
    const stewards = await Stewards.after(rotations, this.founding);
    // A decree may have come meanwhile.
    if (counts()) this.known = { ...told, stewards };
  }
}

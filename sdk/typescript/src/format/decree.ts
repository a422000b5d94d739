/** Decrees, by which the stewards replace committees. Their rotations prove one from the founding policy. */

import { decode, DecodeError, encode } from "./codec.js";
import { settingsOf } from "./settings.js";
import { ProofError } from "./tree.js";
import { type Change, type Charter, Decree, type DecreeProof, FirstPolicy } from "./types.js";
import { LIMITS, Owners, Write } from "./types.js";
import { Domain, hashing, toHex } from "./hash.js";
import { flaw, namespaceId, payloadOf } from "./write.js";

/** The first byte of a roster entry that holds a decree. */
export const RECORD = 5;

/** An era is the top half of a generation. */
export const eraOf = ({ generation }: { generation: number }): number => Math.floor(generation / 2 ** 32);
export const firstGeneration = (era: number): number => era * 2 ** 32;

export const same = (a: unknown, b: unknown): boolean => JSON.stringify(a) === JSON.stringify(b);

/** No node has two seats among the members, and no number names two members. */
export function isWellFormed({ members, outgoing }: Charter): boolean {
  const everyone = [...members, ...outgoing];
  return (
    members.length >= 1 &&
    members.length <= LIMITS.members &&
    new Set(members.map(({ node }) => node)).size === members.length &&
    everyone.every((a) => everyone.every((b) => a.number !== b.number || same(a, b)))
  );
}

export class ProvenDecree {
  /** The first charter of each new committee. */
  readonly charters: Charter[];
  /** The children that each new committee keeps. */
  private readonly keeps: Map<string, Set<string>>;
  private readonly lengths = new Set<number>();

  private constructor(
    readonly decree: Decree,
    readonly proof: DecreeProof,
    /** Those who signed it. */
    readonly stewards: Stewards,
  ) {
    this.charters = decree.committees.map(({ committee, members }) => ({
      committee,
      generation: firstGeneration(decree.era),
      members: members.map(({ member }) => member),
      outgoing: [],
    }));
    this.keeps = new Map(decree.committees.map(({ committee, keeps }) => [committee, new Set(keeps)]));
    for (const { committee, keeps } of decree.committees)
      for (const prefix of [committee, ...keeps]) this.lengths.add(prefix.length);
  }

  static async check(proof: DecreeProof, founding: Uint8Array): Promise<ProvenDecree> {
    const stewards = await Stewards.after(proof.rotations, founding);
    const proven = new ProvenDecree(decreeIn(await stewards.signed(proof.write)), proof, stewards);
    if (!proven.fits()) throw new ProofError("bad_decree");
    return proven;
  }

  /** Each set of stewards, from the founders to the signers. */
  get lineage(): Owners[] {
    return this.stewards.lineage;
  }

  /** Whether committees of earlier eras at this prefix are replaced. */
  replaces(prefix: string): boolean {
    const above = [...this.lengths].map((length) => prefix.slice(0, length));
    return above.some((committee) => {
      const keeps = this.keeps.get(committee);
      return keeps !== undefined && !above.some((child) => keeps.has(child));
    });
  }

  /** Whether its signers are those of `earlier`, or their successors. */
  follows(earlier: { lineage: Owners[] }): boolean {
    return same(this.lineage.slice(0, earlier.lineage.length), earlier.lineage);
  }

  private fits(): boolean {
    const { era, committees } = this.decree;
    const keepsFit = ({ committee, keeps }: (typeof committees)[number]) =>
      keeps.every(
        (keep, at) =>
          keep !== committee &&
          keep.startsWith(committee) &&
          (at === 0 || (keeps[at - 1]! < keep && !keep.startsWith(keeps[at - 1]!))),
      );
    return (
      era >= 1 &&
      era <= LIMITS.era &&
      committees.length > 0 &&
      committees.every(({ committee }, at) => at === 0 || committees[at - 1]!.committee < committee) &&
      committees.every(keepsFit) &&
      this.charters.every(isWellFormed)
    );
  }
}

export function decreeIn({ action }: Write): Decree {
  const payload = payloadOf(action);
  try {
    if (payload?.[0] === RECORD) return decode(Decree, payload.subarray(1));
  } catch (error) {
    if (!(error instanceof DecodeError)) throw error;
  }
  throw new ProofError("bad_decree");
}

/** The part of the roster's policy that decides who its owners are. */
export class Stewards {
  readonly lineage: Owners[];
  private recovery: string | null = null;

  private constructor(
    { owners, changes }: FirstPolicy,
    private readonly network: string,
  ) {
    this.lineage = [owners];
    for (const change of changes) this.rotate(change);
  }

  static async after(rotations: Uint8Array[], founding: Uint8Array): Promise<Stewards> {
    const stewards = new Stewards(decode(FirstPolicy, founding), namespaceId(founding));
    for (const rotation of rotations) {
      const { action } = await stewards.signed(rotation);
      if (action.kind !== "change" || !stewards.rotate(action.change)) throw new ProofError("bad_decree");
    }
    return stewards;
  }

  /** Checks that they have signed this write to the roster. */
  async signed(bytes: Uint8Array): Promise<Write> {
    const write = decode(Write, bytes);
    if (write.ns !== this.network || !this.maySign(write) || (await flaw(bytes, this.network)))
      throw new ProofError("bad_decree");
    return write;
  }

  maySign({ action, signers }: Write): boolean {
    const shares = signers.kind === "key" ? [signers] : signers.shares;
    const are = ({ threshold, keys }: Owners) =>
      shares.length >= threshold && shares.every(({ key }) => keys.includes(key));
    if (action.kind !== "change" || action.change.kind !== "recover") return are(this.lineage.at(-1)!);
    const { owners } = action.change;
    return (
      this.recovery === toHex(hashing(Domain.Recovery).raw(encode(Owners, owners)).digest()) && are(owners)
    );
  }

  /** Takes in a change, and returns whether it bears on the owners. */
  rotate(change: Change): boolean {
    const { recovery } = settingsOf(change);
    if (recovery !== undefined) this.recovery = recovery;
    else if (change.kind === "set_owners" || change.kind === "recover") this.lineage.push(change.owners);
    else return false;
    if (change.kind === "recover") this.recovery = null;
    return true;
  }
}

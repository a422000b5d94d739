/** Every hash of the format: SHA-256 of a domain's byte and some encodings. */

import { bytesToHex } from "@noble/hashes/utils.js";
import { sha256 } from "#platform";
import { encode, hash, type Hash, Output } from "./codec.js";

export enum Domain {
  Leaf,
  Node,
  Namespace,
  Payload,
  WriteDigest,
  Write,
  Action,
  Identity,
  Policy,
  Item,
  Statement,
  Invitation,
  Token,
  Recovery,
  Name,
  AppInvitation = 26,
  LostLabel = 60,
  LostCheck,
  LostStream,
  Link = 70,
  BatchContent,
  BatchLeaf,
  Salt,
  SaltDigest,
}

/** Inputs up to this length have a view that is made once. */
const VIEWED_BYTES = 512;

class Hasher extends Output {
  private readonly small = this.bytes;
  private readonly views = Array.from({ length: VIEWED_BYTES }, (_, at) => this.small.subarray(0, at));

  start(domain: Domain): this {
    this.bytes = this.small;
    this.at = 0;
    return this.u8(domain);
  }

  digest(): Hash {
    return sha256(this.views[this.at] ?? this.bytes.subarray(0, this.at)) as Hash;
  }
}

const hasher = new Hasher();

/** Starts a hash. All share one buffer, so compute inner hashes first. */
export const hashing = (domain: Domain): Hasher => hasher.start(domain);

export const toHex = (digest: Hash): string => bytesToHex(encode(hash, digest));
export const EMPTY_ROOT = sha256(new Uint8Array()) as Hash;

/** An atomic batch: several payloads under one signature, chained by their hashes from a salt. */

import { bytes as blob, DecodeError, type Hash, Input, Output } from "./codec.js";
import { Domain, hashing } from "./hash.js";
import { type Action, LIMITS, type Payload, PublicKey, type Refusal, WriteId } from "./types.js";
import { NsId } from "./types.js";

export type Batch = Extract<Payload, { kind: "batch" }>;

const UNSALTED = "\0".repeat(32) as Hash;
const LENGTH_BYTES = 4;

/** The nonce of a signing that marks a batch as made of single writes. Consumers may divide such a one. */
export const GATHERED = 0x6761746865726564n;

/** What a write holds that only asks if a batch has its ID. If so, it is a conflict at the batch's last entry. */
export const SPAN_QUESTION: Action = {
  kind: "data",
  payload: { kind: "hash", hash: UNSALTED },
  invitation: null,
};

export const dataOf = (
  bytes: Uint8Array,
  invitation: Extract<Action, { kind: "data" }>["invitation"] = null,
): Action => ({
  kind: "data",
  payload: { kind: "bytes", bytes },
  invitation,
});

const utf8 = new TextEncoder();

/** Copies payloads straight into a batch's encoding. */
export class Payloads extends Output {
  payload(data: string | Uint8Array): void {
    if (typeof data !== "string") return blob.write(this, data);
    // No UTF-16 unit takes over three bytes.
    const start = this.claim(LENGTH_BYTES + 3 * data.length);
    const { written } = utf8.encodeInto(data, this.bytes.subarray(start + LENGTH_BYTES));
    this.at = start;
    this.u32(written).at += written;
  }

  /** The action for the `count` payloads so far, after which it starts afresh. A single one is plain data. */
  action(count: number): Action {
    const payloads = this.drain();
    if (count === 1) return dataOf(payloads.subarray(LENGTH_BYTES));
    return {
      kind: "data",
      payload: { kind: "batch", count, index: 0, link: UNSALTED, payloads },
      invitation: null,
    };
  }
}

export function batchOf(all: (string | Uint8Array)[]): Action {
  const payloads = new Payloads();
  for (const data of all) payloads.payload(data);
  return payloads.action(all.length);
}

export const batchIn = (action: Action): Batch | undefined =>
  action.kind === "data" && action.payload.kind === "batch" ? action.payload : undefined;

export function payloadsOf({ payloads }: Batch): Uint8Array[] {
  const [input, all] = [new Input(payloads), [] as Uint8Array[]];
  while (!input.isEmpty) all.push(blob.read(input));
  return all;
}

/** What rules out a batch that is to be sent, whoever signs it. */
export function batchFlaw({ count, index, payloads }: Batch): Refusal | undefined {
  if (count > LIMITS.batchEntries || payloads.length - LENGTH_BYTES * count > LIMITS.payloadBytes)
    return { kind: "too_large" };
  return count < 2 || index > 0 || payloads.length === 0 ? { kind: "malformed" } : undefined;
}

/** Where a batch's parts are in its write's encoding. */
export interface BatchLayout {
  count: number;
  isGathered: boolean;
  /** That of its first payload here. A page or a trim may leave out those before. */
  index: number;
  linkAt: number;
  /** Where the first payload's length is, or -1 if the payloads were dropped. */
  payloadsAt: number;
  content: Hash;
}

/** Passes over the fields of a batch, and hashes its payloads. */
export function scanBatch(input: Input, nonce: bigint | undefined): BatchLayout {
  const { bytes } = input;
  const [count, index, linkAt] = [input.u32(), input.u32(), input.skip(32)];
  const payloadsAt = input.skip(input.u32());
  if (count < 2 || count > LIMITS.batchEntries || index >= count)
    throw new DecodeError("a batch has 2 to 1,024 entries");
  let link = String.fromCharCode(...bytes.subarray(linkAt, linkAt + 32)) as Hash;
  const isStripped = payloadsAt === input.at;
  const rest = new Input(bytes.subarray(0, input.at), payloadsAt);
  for (let next = index; next < count && !isStripped; next++) {
    const start = rest.at;
    rest.skip(rest.u32());
    link = hashing(Domain.Link).hash(link).raw(bytes, start, rest.at).digest();
  }
  if (!rest.isEmpty) throw new DecodeError("a batch has more payloads than it counts");
  const content = hashing(Domain.BatchContent).u32(count).hash(link).digest();
  return {
    count,
    isGathered: nonce === GATHERED,
    index,
    linkAt,
    payloadsAt: isStripped ? -1 : payloadsAt,
    content,
  };
}

export const batchLeaf = (seq: number, time: number, write: Hash, index: number): Hash =>
  hashing(Domain.BatchLeaf).u64(seq).u64(time).hash(write).u32(index).digest();

/** What a key signs to get the salt of its batch under this ID. That signature is never sent. */
export function saltDigest(ns: string, key: string, id: WriteId): Hash {
  const identity = id.kind === "named" ? { ...id, deadline: 0 } : id;
  const fingerprint = hashing(Domain.Identity).u8(0).put(PublicKey, key).put(WriteId, identity).digest();
  const digest = hashing(Domain.SaltDigest).put(NsId, ns);
  for (let at = 0; at < 16; at++) digest.u8(fingerprint.charCodeAt(at));
  return digest.digest();
}

export const saltOf = (signature: Uint8Array): Hash => hashing(Domain.Salt).raw(signature).digest();

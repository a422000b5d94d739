/**
 * A write's hashes, taken straight from its encoding. Reading is bound by this code, so it makes no
 * objects for a data write's fields. `Write` in `types.ts` decodes them for whoever asks.
 */

import { batchFlaw, batchIn, type BatchLayout, saltDigest, saltOf, scanBatch } from "./batch.js";
import { bool, decode, encode, hash, type Hash, Input, string, toBytes, u64 } from "./codec.js";
import { Domain, hashing, toHex } from "./hash.js";
import { isGrant, thaws, settingsOf } from "./settings.js";
import { isUsable, message, type Purpose, verify } from "./signature.js";
import { Action, type Body, type Change, FirstPolicy, Invitation, LIMITS, NsId } from "./types.js";
import {
  Order,
  type Owners,
  type Predecessor,
  PublicKey,
  Query,
  type Refusal,
  ROLES,
  SETTING_NAMES,
  Write,
  type WriteId,
} from "./types.js";

const KEY_BYTES = 33;
const SIGNATURE_BYTES = 64;

/** Whatever holds a secret key. */
export interface Signer {
  readonly public: string;
  /** Signs with Ed25519. */
  sign(message: Uint8Array<ArrayBuffer>): Promise<Uint8Array>;
  /**
   * Secret bytes that are the same whenever the message is. Without this a signature serves, so a signer that randomizes
   * those needs it for the repeat of a named batch to be no conflict.
   */
  salt?(message: Uint8Array<ArrayBuffer>): Promise<Uint8Array>;
}

/** Where a write's parts are, and what its signers sign. */
export interface Layout {
  digest: Hash;
  /** Where the payload's bytes are. Both are -1 if there are none, or if it is a batch. */
  payloadAt: number;
  payloadEnd: number;
  batch: BatchLayout | undefined;
  isStripped: boolean;
  signersAt: number;
  end: number;
}

const skipId = (input: Input): number => input.skip(input.choice(2) === 0 ? 16 : 24);

/** Passes over one write. */
export function scan(input: Input): Layout {
  const { bytes } = input;
  const start = input.skip(32);
  skipId(input);
  const order = input.choice(4);
  if (order === 1) skipId(input);
  let nonce: bigint | undefined;
  if (order >= 2) {
    input.at--;
    const read = Order.read(input);
    if (read.kind === "signing") ({ nonce } = read);
  }
  if (input.choice(2)) input.skip(8);
  const actionAt = input.at;
  let content: Hash;
  let payloadAt = -1;
  let payloadEnd = -1;
  let invitationAt = -1;
  let batch: BatchLayout | undefined;
  let isStripped = false;
  if (input.choice(3) === 0) {
    const form = input.choice(3);
    isStripped = form === 1;
    if (isStripped) {
      content = hash.read(input);
    } else if (form === 2) {
      batch = scanBatch(input, nonce);
      [content, isStripped] = [batch.content, batch.payloadsAt < 0];
    } else {
      payloadAt = input.skip(input.u32());
      payloadEnd = input.at;
      content = hashing(Domain.Payload)
        .raw(bytes, payloadAt - 4, payloadEnd)
        .digest();
    }
    if (input.choice(2)) {
      invitationAt = input.at - 1;
      Invitation.read(input);
    }
  } else {
    input.at = actionAt;
    Action.read(input);
    content = hashing(Domain.Action).raw(bytes, actionAt, input.at).digest();
  }
  const signersAt = input.at;
  const byOwners = input.choice(2) === 1;
  for (let shares = byOwners ? input.u32() : 1; shares > 0; shares--) {
    input.choice(1);
    input.skip(32 + SIGNATURE_BYTES);
  }
  // An `Author` is encoded as the start of its `Signers` is.
  const digest = hashing(Domain.WriteDigest)
    .raw(bytes, start, start + 32)
    .raw(bytes, signersAt, signersAt + (byOwners ? 1 : 1 + KEY_BYTES))
    .raw(bytes, start + 32, actionAt)
    .hash(content);
  if (invitationAt < 0) digest.u8(0);
  else digest.raw(bytes, invitationAt, signersAt);
  return { digest: digest.digest(), payloadAt, payloadEnd, batch, isStripped, signersAt, end: input.at };
}

/** The writes that are laid end to end in `bytes`. */
export function split(bytes: Uint8Array): Uint8Array[] {
  const [input, writes] = [new Input(bytes), [] as Uint8Array[]];
  do {
    const start = input.at;
    Write.read(input);
    writes.push(bytes.subarray(start, input.at));
  } while (!input.isEmpty);
  return writes;
}

export const writeHash = (bytes: Uint8Array, { digest, signersAt, end }: Layout): Hash =>
  hashing(Domain.Write).hash(digest).raw(bytes, signersAt, end).digest();

export interface Signed {
  bytes: Uint8Array;
  hash: Hash;
}

export const signedAs = (bytes: Uint8Array): Signed => ({
  bytes,
  hash: writeHash(bytes, scan(new Input(bytes))),
});

const BLANK = new Uint8Array(SIGNATURE_BYTES);

/** Each batch's last salt. Some signers never give the same signature twice, and a retry must have the same content. */
const salts = new WeakMap<object, { digest: Hash; salt: Promise<Hash> }>();

/** Signs as one key, or as the owners if given a list. Unless it is a batch, the body is encoded before this returns. */
export function sign(body: Body, by: Signer | Signer[]): Promise<Signed> {
  const batch = batchIn(body.action);
  if (!batch) return signAsIs(body, by);
  const key = [by].flat()[0]!;
  const digest = saltDigest(body.ns, key.public, body.id);
  if (salts.get(batch)?.digest !== digest)
    salts.set(batch, {
      digest,
      salt: (key.salt ?? key.sign).call(key, message("salt", digest)).then(saltOf),
    });
  const salted = (link: Hash) => ({ ...body.action, payload: { ...batch, link } });
  return salts.get(batch)!.salt.then((link) => signAsIs({ ...body, action: salted(link) }, by));
}

function signAsIs(body: Body, by: Signer | Signer[]): Promise<Signed> {
  const keys = Array.isArray(by) ? by.toSorted((a, b) => (a.public < b.public ? -1 : 1)) : [by];
  const shares = keys.map((key) => ({ key: key.public, signature: BLANK }));
  const signers: Write["signers"] = Array.isArray(by)
    ? { kind: "owners", shares }
    : { kind: "key", ...shares[0]! };
  const bytes = encode(Write, { ...body, signers });
  const layout = scan(new Input(bytes));
  const signed = message("write", layout.digest);
  return Promise.all(keys.map((key) => key.sign(signed))).then((signatures) => {
    signatures.reverse().forEach((signature, fromEnd) => {
      bytes.set(signature, bytes.length - SIGNATURE_BYTES - fromEnd * (KEY_BYTES + SIGNATURE_BYTES));
    });
    return { bytes, hash: writeHash(bytes, layout) };
  });
}

export const namespaceId = (policy: Uint8Array): string =>
  toHex(hashing(Domain.Namespace).raw(policy).digest());

/** `expires` is encoded, as an expiry may be past what a number holds. */
export const invitationDigest = (
  ns: string,
  guest: string,
  { app, mayRead }: Pick<Invitation, "app" | "mayRead">,
  expires: Uint8Array,
): Hash =>
  hashing(app === undefined ? Domain.Invitation : Domain.AppInvitation)
    .put(NsId, app ?? ns)
    .put(PublicKey, guest)
    .put(bool, mayRead)
    .raw(expires)
    .digest();

export function tokenDigest(ns: string, expires: number, query?: Query): Hash {
  const any = hashing(Domain.Token).put(NsId, ns).put(u64, expires);
  return (query ? any.u8(2).put(Query, query) : any).digest();
}

/** Throws for what would share its ID with other values. UTF-8 spells all lone surrogates alike. */
export function checkId(id: unknown): void {
  if (id !== undefined && (typeof id !== "string" || id === "" || /\p{Surrogate}/u.test(id))) {
    throw new TypeError("an `id` is a well-formed string that is not empty: use String() for a number");
  }
}

/** The ID that `text` stands for: an ID as it was printed, or else a name. */
export function parseId(text: string, deadline: number): WriteId {
  const printed = /^auto-([0-9a-fA-F]{16})([0-9a-fA-F]{16})$/.exec(text);
  if (printed) return { kind: "auto", deadline: parseInt(printed[1]!, 16), nonce: BigInt(`0x${printed[2]}`) };
  const name = /^named-[0-9a-fA-F]{32}$/.test(text)
    ? text.slice(-32).toLowerCase()
    : toHex(hashing(Domain.Name).put(string, text).digest()).slice(0, 32);
  return { kind: "named", deadline, name };
}

export function printId(id: WriteId): string {
  const digits = (value: number | bigint) => value.toString(16).padStart(16, "0");
  return id.kind === "named" ? `named-${id.name}` : `auto-${digits(id.deadline)}${digits(id.nonce)}`;
}

export const FREE: Order = { kind: "free" };

export function predecessorOf(order: Order): Predecessor | null {
  if (order.kind === "after") return { id: order.id, signing: null };
  if (order.kind === "since") return order.after && { id: order.after, signing: null };
  return order.kind === "free" ? null : order.after;
}

/** A nonce of this plus an era names that era. Any other order names era 0. */
const ERA_NONCES = 0x696e657261000000n;

/** The era whose numbers a write names. */
export function namedEra(order: Order): number {
  if (order.kind === "since") return order.era;
  const era = order.kind === "signing" ? Number(order.nonce - ERA_NONCES) : 0;
  return era > 0 && era <= LIMITS.era ? era : 0;
}

/** The order of a write whose numbers are those of `era`. A grant may give back what was withdrawn up to entry `since`. */
export function inEra(era: number, after?: WriteId, since = 0): Order {
  if (since > 0) return { kind: "since", era, seq: since, after: after ?? null };
  if (era > 0)
    return {
      kind: "signing",
      nonce: ERA_NONCES + BigInt(era),
      after: after ? { id: after, signing: null } : null,
    };
  return after ? { kind: "after", id: after } : FREE;
}

/** How far a namespace's policy had come when it was read. The era is that of its last `resume`. */
export type Reading = { era: number; seq: number };

/** The order of a change that names no number, and must not land once its reading is out of date. */
export function plannedFrom({ era, seq }: Reading): Order {
  const nonce = (BigInt(0x7200 + (era % 256)) << 48n) + BigInt(Math.min(seq, 2 ** 48 - 1));
  return { kind: "signing", nonce, after: null };
}

/** Whether a write must name its era: it names a number, which a recovery may give again, or it takes over. */
export function needsEra({ action, expectSeq }: Pick<Body, "action" | "expectSeq">): boolean {
  const change = action.kind === "change" ? action.change : undefined;
  if (change?.kind === "recover") return true;
  if (expectSeq === 0 || (expectSeq ?? 0) >= Number.MAX_SAFE_INTEGER || change?.kind === "resume")
    return false;
  return change?.kind === "delete" || numbersOf({ action, expectSeq }).length > 0;
}

/** The entries that a write names by number: it drops up to one, lets its grants stand, or follows it directly. */
function numbersOf({ action, expectSeq }: Pick<Body, "action" | "expectSeq">): number[] {
  const change = action.kind === "change" ? action.change : undefined;
  return [
    (expectSeq ?? 0) - 1,
    change?.kind === "trim" ? change.floor - 1 : 0,
    change?.kind === "revoke" && change.grants.kind === "fall_after" ? change.grants.seq : 0,
  ].filter((seq) => seq > 0);
}

/** Whether a change has more settings or sites than it may. A node does not even decode one with far more. */
export const hasLongList = (change: Change): boolean =>
  change.kind === "set"
    ? change.settings.length > SETTING_NAMES.length ||
      change.settings.some(({ kind, value }) => kind === "sites" && value.length > LIMITS.members)
    : change.kind === "set_placement" && change.sites.length > LIMITS.members;

export const payloadOf = (action: Action): Uint8Array | undefined =>
  action.kind === "data" && action.payload.kind === "bytes" ? action.payload.bytes : undefined;

export const isTooLarge = (action: Action, encodedBytes: number): boolean =>
  encodedBytes > LIMITS.writeBytes || (payloadOf(action)?.length ?? 0) > LIMITS.payloadBytes;

/** What is wrong with a write whatever the namespace holds, if anything. */
export async function flaw(bytes: Uint8Array, network: string): Promise<Refusal | undefined> {
  const { ns, order, action, signers } = decode(Write, bytes);
  const { digest, isStripped, signersAt } = scan(new Input(bytes));
  if (isTooLarge(action, bytes.length)) return { kind: "too_large" };
  const shares = signers.kind === "key" ? [signers] : signers.shares;
  const invitation = action.kind === "data" ? action.invitation : null;
  const batch = batchIn(action);
  if (batch && batchFlaw(batch)) return batchFlaw(batch);
  if (batch && (invitation || signers.kind !== "key")) return { kind: "malformed" };
  const signersFit =
    within(shares, LIMITS.owners) &&
    ascending(shares.map(({ key }) => key)) &&
    (signers.kind === "key" || !invitation);
  if (isStripped || !signersFit || !actionFits(action, ns)) return { kind: "malformed" };
  if (
    order.kind === "since" &&
    !(action.kind === "change" && (isGrant(action.change) || thaws(action.change)))
  )
    return { kind: "malformed" };
  if (action.kind === "create" && ns !== network) {
    const named = action.policy.network;
    if (named.kind !== "id" || named.id !== network) return { kind: "wrong_network" };
  }
  const holds = (key: string, purpose: Purpose, signed: Hash, signature: Uint8Array) =>
    verify(key, message(purpose, signed), signature);
  const checks = shares.map(({ key, signature }) => holds(key, "write", digest, signature));
  if (invitation) {
    const termsEnd = signersAt - SIGNATURE_BYTES;
    const terms = invitationDigest(ns, shares[0]!.key, invitation, bytes.subarray(termsEnd - 8, termsEnd));
    checks.push(holds(invitation.issuer, "invitation", terms, invitation.signature));
  }
  return (await Promise.all(checks)).includes(false) ? { kind: "bad_signature" } : undefined;
}

const within = (values: unknown[], most: number): boolean => values.length >= 1 && values.length <= most;
const ascending = <T>(all: T[]): boolean => all.every((one, at) => at === 0 || all[at - 1]! < one);
const nameFits = (name: string): boolean => toBytes(name).length <= LIMITS.nameBytes;

function actionFits(action: Action, ns: string): boolean {
  if (action.kind !== "create") return action.kind === "data" || changeFits(action.change);
  const { name, owners, changes } = action.policy;
  return (
    namespaceId(encode(FirstPolicy, action.policy)) === ns &&
    nameFits(name) &&
    ownersFit(owners) &&
    changes.length <= LIMITS.firstChanges &&
    changes.every(changeFits)
  );
}

export function ownersFit({ threshold, keys }: Owners): boolean {
  const reachable = threshold >= 1 && threshold <= keys.length;
  return reachable && within(keys, LIMITS.owners) && ascending(keys) && keys.every(isUsable);
}

function changeFits(change: Change): boolean {
  if (
    "roles" in change &&
    !(
      change.roles.length > (change.kind === "grant_roles" ? 1 : 0) &&
      ascending(change.roles.map((role) => ROLES.indexOf(role)))
    )
  )
    return false;
  if ("keys" in change) return within(change.keys, LIMITS.keysPerChange) && change.keys.every(isUsable);
  if ("owners" in change) return ownersFit(change.owners);
  if (change.kind === "resume") return change.era >= 1 && change.era <= LIMITS.era;
  if (change.kind === "set") {
    const places = change.settings.map(({ kind }) => SETTING_NAMES.indexOf(kind));
    if (places.length === 0 || !ascending(places)) return false;
  }
  const { members = null, sites = [], maxPayload, writesPerKey, bytesPerKey, extendMs } = settingsOf(change);
  if ([writesPerKey, bytesPerKey].some((rate) => rate && rate.amount * rate.perMs === 0)) return false;
  if (extendMs === 0 || (maxPayload ?? 0) > LIMITS.payloadBytes) return false;
  return [null, 3, 5, 7].includes(members) && sites.length <= LIMITS.members && sites.every(nameFits);
}

/** The types of docs/formats.md. A variant's `kind` is the word that the command line and HTTP use for it. */

import {
  bool,
  bytes,
  checkFlag,
  type Codec,
  DecodeError,
  encoded,
  exactU64,
  fixed,
  hash,
  hex,
} from "./codec.js";
import { list, oneOf, option, string, struct, u16, u32, u64, u8, type Value, variants } from "./codec.js";
import { parseKey } from "./printed.js";

export const LIMITS = {
  payloadBytes: 1 << 20,
  writeBytes: (1 << 20) + 8192,
  messageBytes: 8 << 20,
  pageBytes: 1 << 20,
  pageEntries: 1 << 17,
  batchEntries: 1024,
  keysPerChange: 16_384,
  owners: 32,
  firstChanges: 16,
  nameBytes: 255,
  members: 7,
  era: 1 << 20,
} as const;

export const NsId = hex(32, "a namespace's ID");
const keyBytes = hex(32, "a public key");
export const PublicKey: Codec<string> = {
  read: (input) => (input.choice(1), keyBytes.read(input)),
  write: (output, key) => output.u8(0).put(keyBytes, parseKey(key)),
};
const DiskId = hex(16, "a disk's ID");
const Signature = fixed(64);

/** The first `length` bits of an ID, as a string of 0 and 1. */
export function bitsOf(id: string, length: number): string {
  let bits = "";
  for (let at = 0; bits.length < length; at++) bits += parseInt(id[at]!, 16).toString(2).padStart(4, "0");
  return bits.slice(0, length);
}

export const Prefix: Codec<string> = {
  read(input) {
    const length = u16.read(input);
    const bits = Array.from(input.take(Math.ceil(length / 8)), (byte) =>
      byte.toString(2).padStart(8, "0"),
    ).join("");
    if (length > 256 || bits.includes("1", length)) throw new DecodeError("a prefix has spare bits");
    return bits.slice(0, length);
  },
  write(output, bits) {
    output.put(u16, bits.length);
    for (let at = 0; at < bits.length; at += 8) output.u8(parseInt(bits.slice(at, at + 8).padEnd(8, "0"), 2));
  },
};

export const Owners = struct({ threshold: u8, keys: list(PublicKey) });
export type Owners = Value<typeof Owners>;
export const ROLES = ["reader", "writer", "inviter", "admin"] as const;
export const Role = oneOf(...ROLES);
export type Role = Value<typeof Role>;
export const Grants = variants({ stand: {}, fall: {}, fall_after: { seq: u64 } });
export type Grants = Value<typeof Grants>;
/** A key that has rested may use the whole amount at once, and regains it evenly over the period. */
export const Rate = struct({ amount: u64, perMs: u64 });
export type Rate = Value<typeof Rate>;
const SETTINGS = {
  public: { value: bool },
  open: { value: bool },
  closeAt: { value: option(u64) },
  recovery: { value: option(hex(32, "a commitment")) },
  maxAgeMs: { value: option(u64) },
  maxBytes: { value: option(u64) },
  ownCommittee: { value: bool },
  members: { value: option(u8) },
  sites: { value: list(string) },
  maxPayload: { value: option(u32) },
  writesPerKey: { value: option(Rate) },
  bytesPerKey: { value: option(Rate) },
  extendMs: { value: option(u64) },
  closeBy: { value: option(u64) },
  app: { value: option(NsId) },
  batches: { value: bool },
  withdrawals: { value: bool },
};
/** In the order in which a change lists them. */
export const SETTING_NAMES = Object.keys(SETTINGS) as (keyof typeof SETTINGS)[];
export const Setting = variants(SETTINGS);
export type Setting = Value<typeof Setting>;
/** What a withdrawal repeats: those in an app's catalog up to an entry, or a write that a recovery left out. */
const Original = variants({
  app: { app: NsId, era: u32, seq: u64 },
  lost: { write: hex(32, "a write's hash") },
});
export const Change = variants({
  grant: { role: Role, keys: list(PublicKey) },
  revoke: { keys: list(PublicKey), grants: Grants },
  set_public: { public: bool },
  set_open: { open: bool },
  set_owners: { owners: Owners },
  set_recovery: { commitment: option(hex(32, "a commitment")) },
  recover: { owners: Owners },
  close: {},
  close_at: { time: option(u64) },
  trim: { floor: u64 },
  delete: {},
  set_retention: { maxAgeMs: option(u64), maxBytes: option(u64) },
  set_placement: { ownCommittee: bool, members: option(u8), sites: list(string) },
  resume: { era: u32, open: bool },
  set: { settings: list(Setting) },
  grant_roles: { roles: list(Role), keys: list(PublicKey) },
  app_grant: { roles: list(Role), keys: list(PublicKey) },
  set_overseers: { app: NsId, keys: list(PublicKey) },
  withdraw: { roles: list(Role), keys: list(PublicKey), copyOf: option(Original) },
});
export type Change = Value<typeof Change>;

export const NodeInfo = struct({
  key: PublicKey,
  disk: DiskId,
  name: string,
  operator: PublicKey,
  site: string,
  address: string,
  url: string,
});
export type NodeInfo = Value<typeof NodeInfo>;
export const FirstPolicy = struct({
  network: variants({
    id: { id: NsId },
    founding: {
      settings: struct({ members: u8, ownCommittees: bool, tickets: bool }),
      operators: list(struct({ key: PublicKey, name: string })),
      nodes: list(NodeInfo),
      committees: list(struct({ prefix: Prefix, seats: list(u32) })),
    },
  }),
  name: string,
  owners: Owners,
  changes: list(Change),
});
export type FirstPolicy = Value<typeof FirstPolicy>;

const Scope = variants({ write: {}, write_and_read: {}, app: { app: NsId, mayRead: bool } });
const Scoped = struct({ issuer: PublicKey, scope: Scope, expires: u64, signature: Signature });
/** `app` is a catalog's ID, if the invitation is for a whole app. */
export type Invitation = Omit<Value<typeof Scoped>, "scope"> & { mayRead: boolean; app?: string };
export const Invitation: Codec<Invitation> = {
  read(input) {
    const { scope, ...rest } = Scoped.read(input);
    if (scope.kind !== "app") return { ...rest, mayRead: scope.kind === "write_and_read" };
    if (Math.floor(rest.expires / 2 ** 48) !== 1)
      throw new DecodeError("an app's invitation is of version 1");
    return { ...rest, mayRead: scope.mayRead, app: scope.app };
  },
  write(output, { app, mayRead, ...rest }) {
    const kind = checkFlag(mayRead) ? "write_and_read" : "write";
    Scoped.write(output, { ...rest, scope: app === undefined ? { kind } : { kind: "app", app, mayRead } });
  },
};
/** The scope `sent` is the query that it goes with. Only nodes make the third scope. */
export const Token = struct({
  scope: oneOf("any", "sent"),
  key: keyBytes,
  expires: u64,
  signature: Signature,
});
export type Token = Value<typeof Token>;

const Terms = struct({
  operator: PublicKey,
  app: PublicKey,
  issued: u64,
  expires: u64,
  maxNamespaces: u64,
  maxBytes: u64,
  signature: Signature,
});
/** Begins a ticket that lapses, and is followed by that time. */
const LAPSING = 255;
/** Held as its encoding: a client only passes it on, and its limits may be past what a number holds. */
export const Ticket = encoded({
  ...Terms,
  read(input) {
    if (u8.read(input) === LAPSING) u64.read(input);
    else input.at--;
    return Terms.read(input);
  },
});

export const WriteId = variants({
  auto: { deadline: u64, nonce: exactU64 },
  named: { deadline: u64, name: hex(16, "a write's name") },
});
export type WriteId = Value<typeof WriteId>;
const Predecessor = struct({ id: WriteId, signing: option(exactU64) });
export type Predecessor = Value<typeof Predecessor>;
export const Order = variants({
  free: {},
  after: { id: WriteId },
  signing: { nonce: exactU64, after: option(Predecessor) },
  /** A grant whose signers knew of the entries up to `seq`, so it may give back what those withdrew. */
  since: { era: u32, seq: u64, after: option(WriteId) },
});
export type Order = Value<typeof Order>;
export const Payload = variants({
  bytes: { bytes },
  hash: { hash },
  /** `payloads` has those from `index` on, each behind its length. */
  batch: { count: u32, index: u32, link: hash, payloads: bytes },
});
export type Payload = Value<typeof Payload>;
export const Action = variants({
  data: { payload: Payload, invitation: option(Invitation) },
  create: { policy: FirstPolicy },
  change: { change: Change },
});
export type Action = Value<typeof Action>;
const share = { key: PublicKey, signature: Signature };
export const Signers = variants({ key: share, owners: { shares: list(struct(share)) } });
export const Write = struct({
  ns: NsId,
  id: WriteId,
  order: Order,
  expectSeq: option(u64),
  action: Action,
  signers: Signers,
});
export type Write = Value<typeof Write>;
export type Body = Omit<Write, "signers">;

export const Refusal = variants({
  malformed: {},
  too_large: {},
  bad_signature: {},
  wrong_network: {},
  revoked: { at: u64 },
  issuer_revoked: { at: u64 },
  names_revoked_key: { at: u64 },
  invitation_expired: {},
  closed: {},
  deleted: { at: u64 },
  conflict: { at: u64 },
  seq_passed: { lastSeq: u64 },
  expired: { now: u64 },
  predecessor_lost: {},
});
export type Refusal = Value<typeof Refusal>;
export const NotYet = variants({
  no_namespace: {},
  not_writer: {},
  not_entitled: {},
  seq_ahead: { lastSeq: u64 },
  predecessor_missing: {},
  deadline_too_far: { now: u64 },
  no_ticket: {},
  over_quota: {},
  blocked: {},
  disk_full: {},
  other_era: {},
  frozen: { era: u32 },
  over_rate: { retryMs: u64 },
  over_size: { maxPayload: u32 },
  closes_early: { closeAt: u64 },
  unplaceable: {},
  forgotten: {},
  ticket_lapsed: {},
  outdated: {},
  no_batches: {},
  over_burst: { entries: u32, bytes: u32 },
  network_outdated: {},
  withdrawn: { at: u64 },
  no_withdrawals: {},
  withheld: { era: u32, kept: u64, lastSeq: u64 },
});
export type NotYet = Value<typeof NotYet>;
export const Verdict = variants({ saved: { seq: u64 }, refused: { why: Refusal } });
export const Decline = variants({
  invalid: { why: Refusal },
  not_yet: { why: NotYet },
  busy: { retryMs: u32 },
  unavailable: {},
  not_reader: {},
  token_time: { now: u64 },
  trimmed: { floor: u64 },
  deleted: { at: u64 },
});
export type Decline = Value<typeof Decline>;

export const Proof = struct({ items: u32, siblings: list(hash) });
export type Proof = Value<typeof Proof>;
export const Statement = struct({ committee: Prefix, generation: u64, term: u64, index: u64, root: hash });
export const Certificate = struct({
  statement: Statement,
  signatures: list(struct({ member: u32, signature: Signature })),
});
export type Certificate = Value<typeof Certificate>;
export interface Certified<T> {
  item: T;
  position: number;
  proof: Proof;
  certificate: Certificate;
}
export const certified = <T>(item: Codec<T>): Codec<Certified<T>> =>
  struct({ item, position: u32, proof: Proof, certificate: Certificate });

export const Head = struct({ ns: NsId, size: u64, root: hash, policyHash: hash, time: u64 });
export type Head = Value<typeof Head>;
export const Receipt = struct({ ns: NsId, write: hash, verdict: Verdict });
export type Receipt = Value<typeof Receipt>;
const Member = struct({ number: u32, node: PublicKey, disk: DiskId });
const Members = list(Member);
export const Charter = struct({ committee: Prefix, generation: u64, members: Members, outgoing: Members });
export type Charter = Value<typeof Charter>;
export const Handover = certified(Charter);
export type Handover = Certified<Charter>;

export const Decree = struct({
  era: u32,
  lost: list(PublicKey),
  courier: PublicKey,
  committees: list(
    struct({
      committee: Prefix,
      keeps: list(Prefix),
      members: list(struct({ member: Member, start: hex(16, "a start's ID") })),
      seed: hex(32, "a seed's hash"),
    }),
  ),
});
export type Decree = Value<typeof Decree>;
export const DecreeProof = struct({ rotations: list(encoded(Write)), write: encoded(Write) });
export type DecreeProof = Value<typeof DecreeProof>;

export const Edge = struct({ size: u64, hashes: list(hash) });
export type Edge = Value<typeof Edge>;
export const Page = struct({
  left: Edge,
  runs: list(struct({ time: u64, count: u32, writes: bytes })),
  right: list(hash),
  head: certified(Head),
});
export type Page = Value<typeof Page>;
export const PolicyPage = struct({
  entries: list(struct({ seq: u64, time: u64, write: encoded(Write) })),
  more: bool,
  head: certified(Head),
});
export type PolicyPage = Value<typeof PolicyPage>;

export const VERSION = 1;
export const Query = variants({
  read: { from: u64, limit: u32 },
  follow: {},
  policy: { from: u64 },
  locate: {},
  locate_after: { committee: Prefix, generation: u64 },
  decree: { era: u32 },
  read_on: { from: u64, limit: u32, read: u64 },
  fill: { from: u64, limit: u32 },
});
export type Query = Value<typeof Query>;
export const Request = variants({
  write: { tag: u64, write: encoded(Write) },
  query: { tag: u64, ns: NsId, token: option(Token), query: Query },
  cancel: { tag: u64 },
  founding: {},
  ping: {},
  ticket: { ticket: Ticket },
  // Only `keelway recover` sends it.
  recover: {},
  newest: { tag: u64, after: u64 },
});
export type Request = Value<typeof Request>;
export const Reply = variants({
  hello: { version: u16, network: NsId, node: PublicKey, time: u64 },
  founding: { policy: encoded(FirstPolicy) },
  verdicts: {
    verdicts: list(struct({ tag: u64, position: u32, verdict: Verdict })),
    proof: Proof,
    certificate: Certificate,
  },
  declined: { tag: u64, why: Decline },
  page: { tag: u64, page: Page },
  live: { page: Page },
  policy: { tag: u64, page: PolicyPage },
  located: { tag: u64, chain: list(Handover), leader: PublicKey, members: list(NodeInfo), size: u64 },
  decree: { tag: u64, proof: DecreeProof },
  /** Only the stewards' tools ask for this. */
  recovered: {},
  stewards: { rotations: list(encoded(Write)), decrees: list(hex(32, "a hash")) },
  held: { committees: list(Prefix) },
  steer: {
    steer: variants({
      to: { hubs: list(struct({ node: PublicKey, url: string, isInsider: bool })) },
      welcome: {},
      full: {},
      over: {},
    }),
  },
});
export type Reply = Value<typeof Reply>;
export type ReplyOf<Kind extends Reply["kind"]> = Extract<Reply, { kind: Kind }>;

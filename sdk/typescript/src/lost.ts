/** What recoveries have left out and owners must repeat, which the stewards have put in the roster. */

import { History, LESSER, RANK } from "./app-history.js";
import type { Client } from "./client.js";
import { DEADLINE_AHEAD_MS, settledBy } from "./clock.js";
import { bytes, decode, encode, hash, type Hash, list, struct, u32, type Value } from "./format/codec.js";
import { decreeIn, RECORD as DECREE_RECORD, same } from "./format/decree.js";
import type { Directory } from "./format/directory.js";
import { Domain, hashing, toHex } from "./format/hash.js";
import type { Entry } from "./format/page.js";
import { settingsOf } from "./format/settings.js";
import { type Change, type Grants, LIMITS, type Owners, type Role, Write } from "./format/types.js";
import { namedEra, signedAs } from "./format/write.js";
import { resumedEra, sharedEntries } from "./lineage.js";
import { ReadError } from "./outcome.js";
import { lineageOf, type Policy } from "./policy.js";
import { MARKS, rankOfRevocation } from "./revokers.js";

/** The deadline of a decree before which the roster holds any. */
const AFTER_LOSSES = 253_402_300_798_000;
/** The first byte of a roster entry that holds some. */
const RECORD = 7;

const Sealed = struct({ label: hash, check: hash, text: bytes });
type Sealed = Value<typeof Sealed>;

/** Whether the roster holds any for the namespaces of `era`. */
export const hasLosses = (directory: Directory, era: number): boolean =>
  decode(Write, directory.decreeWrite(era)!).id.deadline === AFTER_LOSSES;

/** Those of the namespace that has this policy. */
export async function lostWrites(
  client: Client,
  directory: Directory,
  { era, entries }: Policy,
  timeoutMs: number,
): Promise<Write[]> {
  if (!hasLosses(directory, era)) return [];
  const key = hashOf(entries[0]!.write);
  const own = await readSealed(client, era, hashing(Domain.LostLabel).hash(key).digest(), timeoutMs);
  return own.flatMap((sealed) => open(sealed, key) ?? []);
}

/** They come before the decree of `era`, which an interrupted recovery may have yet to record. */
async function readSealed(client: Client, era: number, label: Hash, timeoutMs: number): Promise<Sealed[]> {
  const reader = await client.read(client.network, { from: "earliest", follow: true, timeoutMs });
  const [batches, all] = [reader.batches(), new Map<Hash, Sealed>()];
  try {
    for (;;) {
      const next = await settledBy(batches.next(), performance.now() + timeoutMs);
      if (!next || next.done) throw new ReadError("timeout", client.network);
      for (const { write, data } of next.value) {
        if (write.signers.kind !== "owners") continue;
        if (data[0] === DECREE_RECORD && decreeIn(write).era >= era) return [...all.values()];
        for (const one of data[0] === RECORD ? decode(list(Sealed), data.subarray(1)) : [])
          if (one.label === label) all.set(one.check, one);
      }
    }
  } finally {
    reader.close();
  }
}

function open({ check, text }: Sealed, key: Hash): Write | undefined {
  let mask = "";
  const plain = Uint8Array.from(text, (byte, at) => {
    if (at % 32 === 0)
      mask = hashing(Domain.LostStream)
        .hash(key)
        .hash(check)
        .put(u32, at / 32)
        .digest();
    return byte ^ mask.charCodeAt(at % 32);
  });
  return hashing(Domain.LostCheck).hash(key).put(bytes, plain).digest() === check
    ? decode(Write, plain)
    : undefined;
}

function areSigners({ threshold, keys }: Owners, { signers }: Write): boolean {
  const shares = signers.kind === "key" ? [signers] : signers.shares;
  return shares.length >= threshold && shares.every(({ key }) => keys.includes(key));
}

const hashOf = (write: Write): Hash => signedAs(encode(Write, write)).hash;

export const changeOf = ({ action }: Write): Change | undefined =>
  action.kind === "change" ? action.change : undefined;

const isIn = (entries: Entry[], write: Write): boolean =>
  entries.some(
    (one) => changeOf(one.write)?.kind === changeOf(write)?.kind && hashOf(one.write) === hashOf(write),
  );

export function ownersIn({ write }: Entry): Owners[] {
  const change = changeOf(write);
  if (write.action.kind === "create") return [write.action.policy.owners];
  return change && "owners" in change ? [change.owners] : [];
}

/** How many entries come before the first recovery that can have lost a write. */
function surelyBefore({ id }: Write, entries: Entry[]): number {
  const first = entries.findIndex(
    (entry) =>
      resumedEra(entry) > 0 && (id.kind === "named" || id.deadline <= entry.time + DEADLINE_AHEAD_MS),
  );
  return first < 0 ? entries.length : first;
}

/** Leaders take no new overseers, so a change of overseers that was lost ends that app's oversight. */
function endedOversights(lost: Write[], entries: Entry[]): Change[] {
  const apps = lost.flatMap((write) => {
    const change = changeOf(write);
    return change?.kind === "set_overseers" && !isIn(entries, write) ? [change.app] : [];
  });
  const now = new History(apps.length > 0 ? entries : []);
  return [...new Set(apps)].sort().flatMap((app) => now.endOfOversight(app));
}

/**
 * Gives the rank with which a revocation counts for the app. Outside a catalog all count alike. A signer whose grant is
 * lost passes for an admin, so that no ban is lost with it.
 */
function revokers(lost: Write[], entries: Entry[]): (write: Write, keys: string[]) => number {
  const history = new History(lost.some((write) => changeOf(write)?.kind === "revoke") ? entries : []);
  const named = lost
    .map(changeOf)
    .flatMap((change) => (change && "owners" in change ? change.owners.keys : []));
  const isMarked = (write: Write) => {
    const change = changeOf(write);
    return change !== undefined && settingsOf(change).app === write.ns;
  };
  const isCatalog = history.isCatalog || lost.some(isMarked);
  const rankOf = (key: string) => {
    if (!isCatalog || history.everOwners.has(key) || named.includes(key)) return RANK.owner;
    const had = (role: Role) => history.given(key, role).length > 0;
    if (had("admin") || !had("inviter")) return RANK.admin;
    return history.appGiven.of(key).some(({ role }) => RANK[role] > 0) ? RANK.inviter : 0;
  };
  return ({ signers }, keys) =>
    rankOfRevocation(keys, signers.kind === "key" ? rankOf(signers.key) : RANK.owner);
}

/** A recovery's plan has checked `lost` against the history that saved them. */
export function repeats(lost: Write[], entries: Entry[]): Change[] {
  const [allOwners, revoked] = [entries.flatMap(ownersIn), new Map<string, [number, number][]>()];
  const rankBehind = revokers(lost, entries);
  /** Notes up to which number a revoked key's grants stand, and by whose word. Returns whether that takes anything more. */
  const tighten = (key: string, grants: Grants, rank: number) => {
    const trusted = grants.kind === "fall_after" ? grants.seq : grants.kind === "fall" ? 0 : Infinity;
    const soFar = revoked.get(key) ?? [];
    const isTighter = soFar.every(([until, by]) => trusted < until || rank > by);
    if (isTighter) revoked.set(key, [...soFar, [trusted, rank]]);
    return isTighter;
  };
  for (const { write } of entries) {
    const change = changeOf(write);
    if (change?.kind !== "revoke") continue;
    const rank = rankBehind(write, change.keys);
    for (const key of change.keys) tighten(key, change.grants, rank);
  }
  let [owners, parted] = [allOwners.at(-1)!, 0];
  for (const write of lost) {
    const change = changeOf(write);
    if (
      (change?.kind === "recover" || (change?.kind === "set_owners" && areSigners(owners, write))) &&
      !change.owners.keys.some((key) => revoked.has(key)) &&
      !isIn(entries, write)
    )
      [owners, parted] = [change.owners, surelyBefore(write, entries)];
  }
  // Owners whom the log has had since the loss, and replaced, are not brought back.
  const had = allOwners.slice(-1 - entries.slice(parted).flatMap(ownersIn).length);
  const isNew = !had.some((former) => same(former, owners));
  if (!isNew) owners = allOwners.at(-1)!;
  const changes = endedOversights(lost, entries);
  if (isNew) changes.push({ kind: "set_owners", owners });
  const lineage = lineageOf({ entries });
  for (const write of lost) {
    const change = changeOf(write);
    if (change?.kind !== "revoke") continue;
    let { grants } = change;
    if (grants.kind === "fall_after") {
      const seq = Math.min(grants.seq, sharedEntries(lineage, namedEra(write.order)));
      grants = seq > 0 ? { kind: "fall_after", seq } : { kind: "fall" };
    }
    const rank = rankBehind(write, change.keys);
    const isDue = (key: string) => !owners.keys.includes(key) && !MARKS.includes(key);
    const keys = change.keys.filter((key) => isDue(key) && tighten(key, grants, rank));
    const mark = MARKS.slice(rank, rank + 1);
    while (keys.length > 0)
      changes.push({
        kind: "revoke",
        keys: [...keys.splice(0, LIMITS.keysPerChange - mark.length), ...mark],
        grants,
      });
  }
  return [
    ...changes,
    ...withdrawals(lost, entries, (key) => !owners.keys.includes(key) && !revoked.has(key)),
  ];
}

/** A key may have been granted again since a withdrawal was repeated. So each repeat names its original, and is made once. */
function withdrawals(lost: Write[], entries: Entry[], mayLose: (key: string) => boolean): Change[] {
  const done = new Set<string>();
  const named = lost.map(changeOf).flatMap((change) => (change && "owners" in change ? change.owners : []));
  const owners = new Set([...entries.flatMap(ownersIn), ...named].flatMap(({ keys }) => keys));
  const repeat = (write: Write): Change[] => {
    const change = changeOf(write);
    if (change?.kind !== "withdraw") return [];
    const original = change.copyOf?.kind === "lost" ? change.copyOf.write : toHex(hashOf(write));
    const [stem, { signers }] = [original.slice(0, -LESSER.length), write];
    const isLesser = signers.kind === "key" && (!owners.has(signers.key) || same(change.keys, [signers.key]));
    const copyOf = { kind: "lost", write: isLesser ? stem + LESSER : original } as const;
    const isNew = (name: string) => !done.has(name) && done.add(name);
    const keys = change.keys.filter((key) => isNew(`${stem} ${change.roles.join()} ${key}`) && mayLose(key));
    return keys.length > 0 ? [{ ...change, keys, copyOf }] : [];
  };
  if (lost.some((write) => changeOf(write)?.kind === "withdraw"))
    for (const { write } of entries) repeat(write);
  return lost.flatMap(repeat);
}

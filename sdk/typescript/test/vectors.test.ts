import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { parseKey, printKey } from "../src/format/printed.js";
import { socketUrl } from "../src/urls.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { batchOf } from "../src/format/batch.js";
import { bytes, type Codec, decode, DecodeError, encode, encoded, hash, Input } from "../src/format/codec.js";
import { checkCovers, checkHead, Directory, headLeaf, receiptLeaf } from "../src/format/directory.js";
import { Bounds } from "../src/closing-bounds.js";
import { Closing } from "../src/format/closing.js";
import { toHex } from "../src/format/hash.js";
import { Entry, OpenPage, policyEntries, policyHash, provesPolicy } from "../src/format/page.js";
import { isPoint, isUsable, message, verify } from "../src/format/signature.js";
import { climb, Frontier, ProofError, subtrees } from "../src/format/tree.js";
import * as types from "../src/format/types.js";
import {
  flaw,
  inEra,
  namespaceId,
  needsEra,
  parseId,
  printId,
  scan,
  sign,
  signedAs,
} from "../src/format/write.js";
import { invite, Key, parseInvitation, parseTicket, token } from "../src/key.js";
import { sha256 as webSha256 } from "../src/platform/web.js";
import { sha256 as nodeSha256 } from "../src/platform/node.js";

type Named = { name: string; bytes: string };
type Judged = Named & { error: string | null };
type Texts<Names extends string> = Record<Names, string>;

const vectors = <T>(name: string) =>
  JSON.parse(readFileSync(new URL(`../../../../vectors/${name}.json`, import.meta.url), "utf8")) as T;
const read = <T>(codec: Codec<T>, hex: string) => decode(codec, hexToBytes(hex));
const snake = (name: string) =>
  /^\w+/
    .exec(name)![0]
    .replace(/\B[A-Z]/g, "_$&")
    .toLowerCase();

/** Decodes a value, and checks that it encodes to the same bytes. */
function roundTrip<T>(codec: Codec<T>, hex: string): T {
  const value = read(codec, hex);
  assert.equal(bytesToHex(encode(codec, value)), hex);
  return value;
}

async function judge({ name, error }: Judged, check: () => unknown): Promise<void> {
  const found = await Promise.resolve()
    .then(check)
    .then(
      () => null,
      (thrown: unknown) => (thrown instanceof ProofError ? thrown.code : thrown),
    );
  assert.equal(found, error && snake(error), name);
}

const ids = vectors<{
  keys: Texts<"public" | "seed">[];
  network: Texts<"bytes" | "id">;
  first_policies: Texts<"bytes" | "id" | "name">[];
  write_ids: (Texts<"bytes" | "printed" | "text"> & { id: { deadline: number } })[];
}>("ids");
const keys = await Promise.all(ids.keys.map(({ seed }) => Key.fromSeed(seed)));
const keyOf = (key: string) => keys.find((held) => held.public === key)!;
const { entries, invalid } = vectors<{
  entries: (Texts<"leaf" | "root" | "policy_hash"> & {
    seq: number;
    time: number;
    stripped_bytes: string | null;
    write: Texts<"bytes" | "digest" | "hash" | "message"> & {
      action: { kind: string; change?: { kind: string } };
    };
  })[];
  invalid: Judged[];
}>("writes");

test("keys, namespaces and write IDs", () => {
  assert.deepEqual(
    keys.map((key) => key.public),
    ids.keys.map((key) => key.public),
  );
  for (const { bytes, id } of [ids.network, ...ids.first_policies]) {
    roundTrip(types.FirstPolicy, bytes);
    assert.equal(namespaceId(hexToBytes(bytes)), id);
  }
  for (const { bytes, printed, text, id } of ids.write_ids) {
    assert.deepEqual(parseId(text, id.deadline), roundTrip(types.WriteId, bytes));
    assert.equal(printId(parseId(text, id.deadline)), printed);
  }
});

test("keys as they are printed", () => {
  const { keys, key_texts } = vectors<{
    keys: Texts<"public" | "printed">[];
    key_texts: { text: string; key: string | null }[];
  }>("ids");
  for (const key of keys)
    assert.deepEqual([printKey(key.public), parseKey(key.printed)], [key.printed, key.public]);
  for (const { text, key } of key_texts) {
    if (key) assert.equal(parseKey(text), key);
    else assert.throws(() => parseKey(text), TypeError, text);
    assert.equal(
      socketUrl(`https://node.example#${text}`),
      key ? `wss://node.example/v1/socket#${key}` : undefined,
    );
  }
});

test("the keys that a policy may hold", () => {
  const cases = vectors<{ keys_in_policies: { key: string; valid: boolean }[] }>("ids").keys_in_policies;
  assert.deepEqual(
    cases.map(({ key }) => isUsable(key)),
    cases.map(({ valid }) => valid),
  );
});

test("both platforms hash alike", () => {
  for (const { write } of entries)
    assert.equal(webSha256(hexToBytes(write.bytes)), nodeSha256(hexToBytes(write.bytes)));
});

test("exactly the signatures that ZIP-215 accepts from usable keys", async () => {
  const { cases, unusable_keys } = vectors<{
    cases: (Texts<"name" | "key" | "message" | "signature"> & { valid: boolean })[];
    unusable_keys: string[];
  }>("signatures");
  for (const { name, key, message, signature, valid } of cases) {
    assert.equal(await verify(key, new Uint8Array(hexToBytes(message)), hexToBytes(signature)), valid, name);
  }
  assert.deepEqual(unusable_keys.filter(isUsable), []);
});

test("the quick test for a point agrees with decoding it", () => {
  for (let n = 0; n < 500; n++) {
    const key = Buffer.from(nodeSha256(Buffer.from(`${n}`)), "latin1");
    assert.equal(isPoint(bytesToHex(key)), ed25519.utils.isValidPublicKey(key), bytesToHex(key));
  }
});

test("every kind of write is signed and hashed to the same tree", async () => {
  const [tree, policy] = [new Frontier(), [] as Entry[]];
  for (const { seq, time, leaf, root, policy_hash, stripped_bytes, write } of entries) {
    const { signers, ...body } = roundTrip(types.Write, write.bytes);
    const by =
      signers.kind === "key" ? keyOf(signers.key) : signers.shares.map(({ key }) => keyOf(key)).reverse();
    const signed = await sign(body, by);
    assert.deepEqual([bytesToHex(signed.bytes), toHex(signed.hash)], [write.bytes, write.hash]);
    assert.equal(bytesToHex(message("write", scan(new Input(signed.bytes)).digest)), write.message);
    assert.equal(await flaw(signed.bytes, ids.network.id), undefined);

    const entry = new Entry(body.ns, seq, time, new Input(hexToBytes(stripped_bytes ?? write.bytes)));
    assert.equal(entry.kind, snake((write.action.change ?? write.action).kind));
    assert.equal(entry.signer, [by].flat().at(-1)!.public);
    tree.push(entry.leaf());
    if (body.action.kind !== "data" || body.action.invitation) policy.push(entry);
    assert.deepEqual([entry.leaf(), tree.root(), policyHash(policy)].map(toHex), [leaf, root, policy_hash]);
  }
});

test("a lot's rules are signed alike, and give the same closing times", async () => {
  const closing = new Closing();
  const lot = vectors<{
    app: string;
    entries: { seq: number; time: number; closes_at: number | null; write: Texts<"bytes"> }[];
  }>("rules");
  for (const { seq, time, closes_at, write } of lot.entries) {
    const { signers, ...body } = roundTrip(types.Write, write.bytes);
    const entry = new Entry(body.ns, seq, time, new Input(hexToBytes(write.bytes)));
    assert.equal(signers.kind, "key");
    assert.equal(bytesToHex((await sign(body, keyOf(entry.signer))).bytes), write.bytes);
    assert.equal(await flaw(hexToBytes(write.bytes), ids.network.id), undefined);
    closing.see(entry);
    assert.equal(closing.closesAt, closes_at);
    const invitation = body.action.kind === "data" && body.action.invitation;
    if (!invitation) continue;
    const terms = { expires: lot.entries[0]!.time + 60_000, mayRead: true, app: true };
    assert.deepEqual(
      parseInvitation(await invite(keyOf(invitation.issuer), lot.app, entry.signer, terms)),
      invitation,
    );
  }
});

test("invalid writes", async () => {
  for (const { name, bytes, error } of invalid) {
    const checking = flaw(hexToBytes(bytes), ids.network.id);
    if (error === "Undecodable") await assert.rejects(checking, DecodeError, name);
    else assert.equal((await checking)?.kind, snake(error!), name);
  }
});

test("invitations and tokens", async () => {
  const { invitations, tokens } = vectors<{
    invitations: (Texts<"ns" | "guest"> & {
      invitation: Texts<"bytes" | "issuer"> & { expires: number; may_read: boolean };
    })[];
    tokens: (Texts<"ns" | "key" | "text"> & { expires: number })[];
  }>("capabilities");
  for (const { ns, guest, invitation } of invitations) {
    const terms = { expires: invitation.expires, mayRead: invitation.may_read };
    const text = await invite(keyOf(invitation.issuer), ns, guest, terms);
    assert.equal(bytesToHex(encode(types.Invitation, parseInvitation(text))), invitation.bytes);
  }
  for (const { ns, key, expires, text } of tokens) assert.equal(await token(keyOf(key), ns, expires), text);
});

test("tickets", () => {
  const { tickets } = vectors<{ tickets: Texts<"text" | "request_bytes">[] }>("tickets");
  for (const { text, request_bytes } of tickets) {
    const request = encode(types.Request, { kind: "ticket", ticket: parseTicket(text) });
    assert.equal(bytesToHex(request), request_bytes);
  }
});

test("trees and proofs", () => {
  const file = vectors<{
    leaves: string[];
    trees: (Texts<"bytes" | "root"> & { size: number })[];
    spans: { from: number; to: number; subtrees: { level: number }[] }[];
    proofs: (Texts<"bytes" | "root"> & { positions: number[] })[];
  }>("trees");
  const leaves = file.leaves.map((leaf) => read(hash, leaf));
  for (const { size, bytes, root } of file.trees) {
    const tree = new Frontier();
    for (const leaf of leaves.slice(0, size)) tree.push(leaf);
    assert.deepEqual([bytesToHex(encode(types.Edge, tree)), toHex(tree.root())], [bytes, root]);
  }
  for (const span of file.spans)
    assert.deepEqual(
      subtrees(span.from, span.to),
      span.subtrees.map(({ level }) => 2 ** level),
    );
  for (const { bytes, root, positions } of file.proofs) {
    const known = positions.map((position) => ({ position, hash: leaves[position]! }));
    for (const leaf of known) {
      const all = climb(roundTrip(types.Proof, bytes), known, leaf.position);
      assert.deepEqual([all.root, climb(all.proof, [leaf]).root].map(toHex), [root, root]);
    }
  }
});

test("handovers, then heads", async () => {
  const file = vectors<{ founding: string; handovers: Judged[]; heads: (Judged & { leaf: string })[] }>(
    "certificates",
  );
  const directory = new Directory(hexToBytes(file.founding));
  assert.equal(directory.network, ids.network.id);
  for (const handover of file.handovers)
    await judge(handover, () => directory.learn(roundTrip(types.Handover, handover.bytes)));
  for (const vector of file.heads) {
    const head = roundTrip(types.certified(types.Head), vector.bytes);
    assert.equal(toHex(headLeaf(head.item)), vector.leaf);
    await judge(vector, () => (checkHead(head), directory.verify(head.certificate)));
  }
});

test("decrees and eras", async () => {
  const { steps, resume, trim, needs_era, requests, replies } = vectors<{
    trim: { era: number; bytes: string; hash: string };
    needs_era: { action_bytes: string; expect_seq: number | null; needs: boolean }[];
    steps: (Judged & { kind: "decree" | "handover" | "head" })[];
    resume: { era: number; open: boolean; bytes: string };
    requests: Named[];
    replies: Named[];
  }>("eras");
  const directory = new Directory(hexToBytes(ids.network.bytes));
  for (const step of steps) {
    await judge(step, () => {
      if (step.kind === "decree") return directory.learnDecree(roundTrip(types.DecreeProof, step.bytes));
      if (step.kind === "handover") return directory.learn(roundTrip(types.Handover, step.bytes));
      return directory.verify(roundTrip(types.certified(types.Head), step.bytes).certificate);
    });
  }
  const change = { kind: "resume", era: resume.era, open: resume.open };
  assert.deepEqual(roundTrip(types.Write, resume.bytes).action, { kind: "change", change });
  assert.deepEqual(
    roundTrip(types.Write, trim.bytes).order,
    inEra(trim.era, read(types.Write, resume.bytes).id),
  );
  assert.equal(toHex(signedAs(hexToBytes(trim.bytes)).hash), trim.hash);
  for (const one of needs_era)
    assert.equal(
      needsEra({ action: read(types.Action, one.action_bytes), expectSeq: one.expect_seq }),
      one.needs,
    );
  const request = roundTrip(types.Request, requests[0]!.bytes);
  assert.deepEqual(request.kind === "query" && request.query, { kind: "decree", era: 1 });
  assert.equal(roundTrip(types.Reply, replies[0]!.bytes).kind, "decree");
});

const pages = vectors<{
  pages: (Judged & { first: number; last: number })[];
  policy_pages: (Named & { valid: boolean })[];
}>("pages");

test("pages", async () => {
  for (const vector of pages.pages) {
    await judge(vector, () => {
      const page = new OpenPage(roundTrip(types.Page, vector.bytes));
      assert.deepEqual([page.first, page.end.size], [vector.first, vector.last]);
      for (const { seq } of page.entries) assert.equal(toHex(page.rootAt(seq)), entries[seq - 1]!.root);
    });
  }
  for (const { name, bytes, valid } of pages.policy_pages) {
    const page = roundTrip(types.PolicyPage, bytes);
    assert.equal(provesPolicy(policyEntries(page), page.head.item), valid, name);
  }
});

test("batches", async () => {
  const { entries, pages, undecodable } = vectors<{
    entries: {
      seq: number;
      index: number;
      root: string;
      payloads: string[];
      write: Texts<"bytes" | "hash">;
    }[];
    pages: (Judged & { first: number; last: number })[];
    undecodable: Named[];
  }>("batches");
  for (const { payloads, write } of entries.filter((one) => one.index === 0 && one.payloads.length > 1)) {
    const { signers, ...body } = roundTrip(types.Write, write.bytes);
    const action = batchOf(payloads.map((payload) => hexToBytes(payload)));
    const signed = await sign({ ...body, action }, keyOf((signers as { key: string }).key));
    assert.deepEqual([bytesToHex(signed.bytes), toHex(signed.hash)], [write.bytes, write.hash]);
  }
  for (const vector of pages) {
    await judge(vector, () => {
      const page = new OpenPage(roundTrip(types.Page, vector.bytes));
      assert.deepEqual([page.first, page.end.size], [vector.first, vector.last]);
      for (const { seq, data, batch } of page.entries) {
        const { root, payloads, index } = entries[seq - 1]!;
        assert.deepEqual([toHex(page.rootAt(seq)), bytesToHex(data)], [root, payloads[0] ?? ""]);
        assert.equal(batch?.first ?? seq, seq - index);
      }
    });
  }
  for (const { name, bytes } of undecodable)
    assert.throws(() => scan(new Input(hexToBytes(bytes))), DecodeError, name);

  const sound = hexToBytes(pages[1]!.bytes);
  const shown = (bytes: Uint8Array) =>
    new OpenPage(decode(types.Page, bytes)).entries.map((e) => [e.seq, e.time, e.batch, e.id, e.data]);
  const truth = shown(sound);
  sound.forEach((byte, at) => {
    try {
      assert.deepEqual(shown(sound.with(at, byte ^ 0x81)), truth);
    } catch (error) {
      if (!(error instanceof ProofError || error instanceof DecodeError)) throw error;
    }
  });
});

test("no damaged page shows other entries", () => {
  const sound = hexToBytes(pages.pages[1]!.bytes);
  const shown = (bytes: Uint8Array) =>
    new OpenPage(decode(types.Page, bytes)).entries.map((e) => [e.seq, e.time, e.write]);
  const truth = shown(sound);
  sound.forEach((byte, at) => {
    try {
      assert.deepEqual(shown(sound.with(at, byte ^ 0x81)), truth);
    } catch (error) {
      if (!(error instanceof ProofError || error instanceof DecodeError)) throw error;
    }
  });
});

test("requests, replies and reasons", () => {
  const { requests, replies, outcomes, verdicts } = vectors<{
    requests: Named[];
    replies: Named[];
    outcomes: Record<"declines" | "not_yets" | "refusals", Named[]>;
    verdicts: { bytes: string; receipts: Texts<"leaf" | "ns" | "write_hash">[] };
  }>("wire");
  const kinds = <T extends { kind: string }>(codec: Codec<T>, all: Named[]) =>
    all.map(({ bytes }) => roundTrip(codec, bytes).kind);
  const names = (all: Named[]) => all.map(({ name }) => snake(name));
  assert.match(kinds(types.Request, requests).join(), /^write,query,query,query,query,cancel,founding,ping/);
  assert.equal(kinds(types.Reply, replies).join(), "hello,founding,declined,page,live,policy,located");
  assert.deepEqual(kinds(types.Decline, outcomes.declines), names(outcomes.declines));
  assert.deepEqual(kinds(types.NotYet, outcomes.not_yets), names(outcomes.not_yets));
  assert.deepEqual(kinds(types.Refusal, outcomes.refusals), names(outcomes.refusals));

  const reply = roundTrip(types.Reply, verdicts.bytes);
  assert(reply.kind === "verdicts");
  const leaves = reply.verdicts.map(({ position, verdict }, at) => {
    const { ns, write_hash } = verdicts.receipts[at]!;
    return { position, hash: receiptLeaf({ ns, write: read(hash, write_hash), verdict }) };
  });
  assert.deepEqual(
    leaves.map(({ hash }) => toHex(hash)),
    verdicts.receipts.map(({ leaf }) => leaf),
  );
  checkCovers(reply.certificate, reply.proof, [verdicts.receipts[0]!.ns], leaves);
});

test("the receipt's file is proved and made again, and exports' pages open", async () => {
  const checked = { receipts: 0, pages: 0 };
  for (const file of ["files", "eras"].flatMap((name) => vectors<{ files: Named[] }>(name).files)) {
    const input = new Input(hexToBytes(file.bytes), 10);
    const directory = new Directory(bytes.read(input).subarray(1));
    while (!input.isEmpty) {
      const record = new Input(bytes.read(input));
      const kind = record.u8();
      if (kind === 1) await directory.learn(types.Handover.read(record));
      if (kind === 8) await directory.learnDecree(types.DecreeProof.read(record));
      if (kind === 4) {
        const page = types.Page.read(record);
        await directory.verify(page.head.certificate);
        checked.pages += Math.sign(new OpenPage(page).entries.length);
      }
      if (kind === 5) {
        const receipt = types.certified(types.Receipt).read(record);
        await directory.verify(receipt.certificate);
        record.skip(1);
        assert.equal(
          bytesToHex(directory.receiptFile(receipt, encoded(types.Write).read(record))),
          file.bytes,
        );
        checked.receipts++;
      }
    }
  }
  assert(checked.receipts > 0 && checked.pages > 0);
});

test("a close is concluded from one history", () => {
  type Step = { kind: string; era: number; bytes: string };
  for (const { name, steps } of vectors<{ cases: { name: string; steps: Step[] }[] }>("closing").cases) {
    let bounds!: Bounds;
    for (const { kind, era, bytes, ...expected } of steps) {
      const page = read(types.PolicyPage, bytes);
      const [entries, head] = [policyEntries(page), page.head.item];
      if (kind === "policy") bounds = new Bounds(entries, head, era);
      else if (kind === "unread") bounds.learn(entries[0]!.time, era);
      else if (kind === "entry") bounds.see(entries[0]!);
      else if (kind === "dropped") bounds.learnDropped(head, era);
      else bounds.seeHead(head, era);
      const { closesAt, closed } = bounds.state;
      assert.deepEqual({ unread: bounds.unread ?? null, closes_at: closesAt, closed }, expected, name);
    }
  }
});

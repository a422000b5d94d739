import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { connect, invite, Key, saved, token } from "keelway";
import { folderStore, keyFile } from "keelway/node";
import { cli, client, dev, home, numbers, owner, texts } from "./network.js";

test("names, keys and receipts are the command line's", async (t) => {
  const bus = await client(t);
  const ns = await bus.create("shared");
  assert.equal((JSON.parse(cli("ns", "create", "shared", "--json")) as { ns: string }).ns, ns);
  saved(await bus.change(ns, { kind: "set_placement", ownCommittee: true, members: null, sites: [] }));
  const writer = bus.writer("shared");
  const all = await Promise.all(numbers(9).map((text) => writer.write(text)));
  for (const written of [all[0]!, all[5]!, all[8]!]) {
    writeFileSync(join(home, "receipt"), written.receipt!());
    assert.match(
      cli("verify", join(home, "receipt"), "--network", dev.network),
      new RegExp(`saved at ${saved(written)}`),
    );
  }
  assert.match(cli("write", "shared", "5", "--id", all[5]!.id!), new RegExp(`saved at ${saved(all[5]!)}`));
});

test("only a key with a ticket creates namespaces", async (t) => {
  const key = await Key.generate();
  await assert.rejects((await client(t, { key })).create("own"), /not_yet: .*ticket/);
  const tickets = [cli("ticket", "issue", key.public, "--key", "dev-operator")];
  const bus = await client(t, { key, tickets });
  assert.equal(await bus.create("own"), bus.namespace("own"));
});

test("a guest writes in order by invitation, reads by token, and is revoked", async (t) => {
  const [bus, guest] = [await client(t), await Key.generate()];
  const ns = await bus.create("guests");
  await assert.rejects(bus.read(ns, { key: guest }), { code: "not_reader" });
  const invitation = await invite(owner, ns, guest.public, { expires: bus.time() + 60_000, mayRead: true });
  const stranger = await bus.write(ns, "x", { key: await Key.generate(), invitation });
  assert.equal(stranger.outcome === "refused" && stranger.reason, "bad_signature");
  const writer = bus.writer(ns, { key: guest, invitation });
  await Promise.all([writer.write("0"), writer.write("1")]);
  saved(await writer.write("2"));
  assert.deepEqual(
    (await bus.policy(ns)).map(({ seq }) => seq),
    [1, 2],
  );
  const invited: number[] = [];
  for await (const { seq, write } of await bus.read(ns)) {
    if (write.action.kind === "data" && write.action.invitation) invited.push(seq);
  }
  assert.deepEqual(invited, [2, 3]);

  const anybody = await client(t, { key: undefined });
  assert.deepEqual(
    await texts(anybody.read(ns, { token: await token(guest, ns, bus.time() + 60_000) })),
    numbers(3),
  );
  await assert.rejects(anybody.read(ns, { token: await token(guest, ns, 1) }), { code: "token_expired" });
  const following = texts(await bus.read(ns, { key: guest, follow: true }));
  const ended = assert.rejects(following, { code: "not_reader" });
  saved(await bus.revoke(ns, guest.public));
  const [first, second] = await Promise.all([writer.write("3"), writer.write("4")]);
  assert.throws(() => saved(first), /refused: the key was revoked/);
  assert.throws(() => saved(second), /refused: an earlier write/);
  await ended;
});

test("one reader follows many namespaces, and resumes from a saved cursor", async (t) => {
  const store = folderStore(join(home, "cursors"));
  const bus = await client(t, { store });
  const rooms = numbers(30).map((n) => `room ${n}`);
  const opening = bus.read(rooms, { follow: true, wait: true, savedAs: "../rooms" });
  await Promise.all(rooms.map((room) => bus.create(room)));
  const reader = await opening;
  await Promise.all(
    rooms.flatMap((room) => numbers(4).map((n) => bus.write(room, `${room}.${n}`).then(saved))),
  );
  const before = await texts(reader, 50);
  await reader.save();
  const elsewhere = await client(t, { store, urls: dev.urls[2]! });
  const after = await texts(elsewhere.read(rooms, { savedAs: "../rooms" }));
  assert.deepEqual([before.length + after.length, new Set([...before, ...after]).size], [120, 120]);

  const windows = `\ufeff${reader.cursor().toUpperCase().replaceAll("\n", "\r\n\r\n")}\r\n`;
  assert.deepEqual((await texts(bus.read(rooms, { resume: windows }))).sort(), after.sort());
  await assert.rejects(bus.read(rooms, { resume: "\nroom:4" }), /line 2/);
});

test("a reader that falls behind holds little and misses nothing", async (t) => {
  const bus = await client(t);
  const ns = await bus.create("large");
  const reader = await bus.read(ns, { from: "next", follow: true });
  const [writer, payload] = [bus.writer(ns), new Uint8Array(1 << 19)];
  for (let n = 0; n < 40; n++) void writer.write(payload.fill(n));
  saved((await writer.flush())!);
  const firstBytes = [];
  for await (const entry of reader) if (firstBytes.push(String(entry.data[0])) === 40) break;
  assert.deepEqual(firstBytes, numbers(40));
});

test("closing ends a waiting loop and open writes", async (t) => {
  const bus = await client(t);
  const ns = await bus.create("closing");
  const [first, second] = [await bus.read(ns, { follow: true }), await bus.read(ns, { follow: true })];
  const [quiet, loud] = [texts(first), texts(second)];
  first.close();
  assert.deepEqual(await quiet, []);
  const writing = bus.write(ns, "x");
  bus.close();
  assert.equal((await writing).outcome, "unknown");
  await assert.rejects(loud, { code: "stopped" });
});

test("bad input names its cure", async (t) => {
  const bus = await client(t);
  const ns = await bus.create("input");
  await assert.rejects(connect({ ...dev, urls: "localhost:7400" }), /is not a node's URL/);
  await assert.rejects(bus.grant(ns, "alice"), /"alice" is not a public key/);
  await assert.rejects(bus.write(ns, "x", { expectSeq: 1.5 }), /not a whole number/);
  await assert.rejects(bus.read(ns, { from: -1 }), RangeError);
  assert.throws(() => bus.write(ns, "x", { invitation: "abc" }), /not an invitation/);
  assert.throws(() => bus.write(ns, { bid: 1 } as never), /JSON.stringify/);
  const weak = await bus.grant(ns, "00".repeat(32));
  assert.throws(() => saved(weak), /refused: .*weak key/);

  const path = join(home, "windows.key");
  writeFileSync(path, `\ufeff${"AB".repeat(32)}\r\n\r\n`);
  assert.equal((await keyFile(path)).public, (await Key.fromSeed("ab".repeat(32))).public);
  await assert.rejects(crypto.subtle.exportKey("pkcs8", (await keyFile(path)).secret));
  writeFileSync(path, "ab");
  await assert.rejects(keyFile(path), /windows.key: a seed is 64 hexadecimal digits/);
});

test("a named batch is a repeat in a later run, also where signatures are randomized", async (t) => {
  const { subtle } = crypto;
  const sign = subtle.sign.bind(subtle);
  // A salt's signature is never sent, so any bytes can stand for a randomized one.
  t.mock.method(
    subtle,
    "sign",
    (algorithm: AlgorithmIdentifier, key: CryptoKey, signed: Uint8Array<ArrayBuffer>) =>
      algorithm === "Ed25519" && Buffer.from(signed).includes("keelway1 salts")
        ? Promise.resolve(crypto.getRandomValues(new Uint8Array(64)).buffer)
        : sign(algorithm, key, signed),
  );
  const [bus, fresh] = [await client(t), await Key.generate()];
  const ns = await bus.create(t.name);
  saved(await bus.set(ns, { batches: true, open: true }));
  const pay = async (key: Key) =>
    saved(await bus.writeBatch(ns, ["debit", "credit"], { key, id: "payment" }));
  assert.deepEqual([await pay(fresh), await pay(new Key(fresh.secret, fresh.public, fresh.salter))], [3, 3]);
  const seed = "07".repeat(32);
  assert.deepEqual([await pay(await Key.fromSeed(seed)), await pay(await Key.fromSeed(seed))], [5, 5]);
});

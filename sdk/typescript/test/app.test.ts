import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { Key, saved } from "keelway";
import { cli, client, dev, gateway, home } from "./network.js";

const keys = (count: number) => Promise.all(Array.from({ length: count }, () => Key.generate()));
const ticketFor = (key: Key) => ({
  tickets: [...(dev.tickets ?? []), cli("ticket", "issue", key.public, "--key", "dev-operator").trim()],
});

test("an app's grant keeps a key that a leaked inviter let in, in either order", async (t) => {
  const [bus, [desk, ...bidders]] = [await client(t), await keys(4)];
  const app = bus.app(await bus.create(t.name));
  const lot = await app.create("kept");
  await app.grant(desk!.public, { role: "inviter" });
  saved(
    await bus.grant(
      lot,
      bidders.map((key) => key.public),
      { key: desk },
    ),
  );
  await app.grant(bidders[0]!.public);
  await app.revoke(desk!.public, { grants: "fall" });
  await app.grant(bidders[1]!.public);
  const bids = await Promise.all(bidders.map((key) => bus.write(lot, "bid", { key })));
  assert.deepEqual(
    bids.map(({ outcome }) => outcome),
    ["saved", "saved", "not_yet"],
  );
});

test("no role reaches what is no lot of the app, and no invitation a catalog that has granted", async (t) => {
  t.mock.method(console, "warn", () => {});
  const [bus, [seller, guest]] = [await client(t), await keys(2)];
  const [app, vault] = [bus.app(await bus.create(t.name)), await bus.create("vault")];
  const sale = await app.create("sale");
  await bus.app(sale).grant(seller!.public);
  saved(await bus.grant(app.catalog, seller!.public));
  for (const ns of [vault, "ab".repeat(32)])
    saved(await bus.write(app.catalog, JSON.stringify({ ns }), { key: seller }));
  await app.grant(seller!.public, { role: "inviter" });
  await assert.rejects(app.revoke((await Key.generate()).public), { name: "WriteError" });
  assert.equal((await bus.head(vault)).lastSeq, 1);
  const invitation = await app.invite(guest!.public, { expires: bus.time() + 600_000 });
  assert.equal((await bus.write(sale, "{}", { key: guest, invitation })).outcome, "not_yet");
});

test("only an owner creates a lot, and a seller's own is foreign until the house owns and lists it", async (t) => {
  const [seller, cheat] = await keys(2);
  const bus = await client(t, ticketFor(seller!));
  const app = bus.app(await bus.create(t.name));
  const house = (await bus.policy(app.catalog))[0]!.signer;
  saved(await bus.grant(app.catalog, seller!.public, { role: "admin" }));
  await assert.rejects(bus.app(app.catalog, { key: seller }).create("urn"), { name: "WriteError" });
  assert.equal((await bus.head(bus.namespace("urn", seller!.public))).lastSeq, 0);

  const ns = await bus.create("vase", { key: seller });
  saved(await bus.write(app.catalog, JSON.stringify({ ns }), { key: seller }));
  const owners = { threshold: 1, keys: [house] };
  saved(await bus.change(ns, { kind: "set_owners", owners }, { key: seller }));
  await assert.rejects(app.revoke(cheat!.public), new RegExp(ns));
  await assert.rejects(app.sync(), new RegExp(ns));
  saved(await bus.write(app.catalog, JSON.stringify({ ns })));
  await app.revoke(cheat!.public);
  assert.equal((await bus.write(ns, "bid", { key: cheat })).outcome, "refused");
});

test("a rotation hands over each lot, where the new owner bans the old one and its admin", async (t) => {
  const [bus, [heir, desk]] = [await client(t), await keys(2)];
  const app = bus.app(await bus.create(t.name));
  const [house, lot] = [(await bus.policy(app.catalog))[0]!.signer, await app.create("handed over")];
  await app.grant(desk!.public, { role: "admin" });
  await app.rotate(heir!.public);
  await app.rotate(heir!.public);
  await bus.app(app.catalog, { key: heir }).rotate(house);
  await app.rotate(heir!.public);
  cli("ns", "rotate", app.catalog, heir!.public, "--app");
  const bids = () =>
    Promise.all(
      [{}, { key: desk }, { key: heir }].map(async (as) => (await bus.write(lot, "bid", as)).outcome),
    );
  assert.deepEqual(await bids(), ["not_yet", "saved", "saved"]);
  await bus.app(app.catalog, { key: heir }).revoke(house, { grants: "fall" });
  assert.deepEqual(await bids(), ["refused", "refused", "saved"]);
});

test("a rotation fails if it may have missed a lot", async (t) => {
  const [bus, [ann, ben]] = [await client(t), await keys(2)];
  const [trimmed, split] = [
    bus.app(await bus.create("trimmed market")),
    bus.app(await bus.create("split market")),
  ];
  await trimmed.create("unlisted since");
  saved(await bus.change(trimmed.catalog, { kind: "trim", floor: 3 }));
  await assert.rejects(trimmed.rotate(ann!.public), { code: "trimmed" });
  await assert.rejects(trimmed.rotate(ann!.public), { name: "WriteError" });
  const lot = await split.create("given away");
  saved(await bus.change(lot, { kind: "set_owners", owners: { threshold: 1, keys: [ben!.public] } }));
  await assert.rejects(split.rotate(ann!.public), new RegExp(lot));
  saved(await bus.write(split.catalog, "still its owner's"));
});

test("neither a sync nor a repeated rotation passes over a lot that lacks what it was to give", async (t) => {
  const [bus, buyer, cheat] = [await client(t), await Key.generate(), await Key.generate()];
  const app = bus.app(await bus.create(t.name));
  const house = (await bus.policy(app.catalog))[0]!.signer;
  const toBuyer = { kind: "set_owners" as const, owners: { threshold: 1, keys: [buyer.public] } };
  for (let times = 2; times > 0; times--) await app.rotate(buyer.public);
  await bus.app(app.catalog, { key: buyer }).rotate(house);

  const sold = await app.create("sold");
  saved(await bus.grant(sold, house, { role: "reader" }));
  saved(await bus.change(sold, toBuyer));
  await app.sync();
  t.mock.method(console, "warn", () => {});
  assert.equal((await bus.revoke(app.catalog, cheat.public)).outcome, "not_yet");
  await assert.rejects(app.sync(), new RegExp(sold));

  await app.create("kept");
  saved(await bus.change(app.catalog, toBuyer));
  await assert.rejects(app.rotate(buyer.public), { name: "WriteError" });
});

test("a takeover reaches the lots that have the catalog's commitment", async (t) => {
  const [bus, spare] = [await client(t), await Key.generate()];
  const app = bus.app(await bus.create(t.name));
  const early = await app.create("before the commitment");
  cli("ns", "set", app.catalog, "--recovery", spare.public);
  await app.sync();
  const late = await app.create("after the commitment");
  for (let times = 2; times > 0; times--) await bus.app(app.catalog, { key: spare }).recover(spare.public);
  for (const ns of [app.catalog, early, late]) {
    saved(await bus.write(ns, "bid", { key: spare }));
    assert.equal((await bus.write(ns, "bid")).outcome, "not_yet");
  }
});

test("a grant skips a stranger's namespace, and a ban fails there", async (t) => {
  const [warn, key] = [t.mock.method(console, "warn", () => {}), await Key.generate()];
  const bus = await client(t, ticketFor(key));
  const app = bus.app(await bus.create(t.name));
  const [feed, diary] = [await bus.create("feed", { key }), await bus.create("diary", { key })];
  saved(await bus.change(feed, { kind: "set", settings: [{ kind: "public", value: true }] }, { key }));
  for (const ns of [feed, diary]) saved(await bus.write(app.catalog, JSON.stringify({ ns })));
  await app.grant(key.public);
  assert.equal(warn.mock.callCount(), 2);
  await assert.rejects(app.revoke(key.public));
});

test("an admin's list of bans may name another admin who is banned already", async (t) => {
  const [bus, [moderator, former, cheat]] = [await client(t), await keys(3)];
  const app = bus.app(await bus.create(t.name));
  saved(await bus.grant(app.catalog, moderator!.public, { role: "admin" }));
  await app.grant(former!.public, { role: "admin" });
  await app.grant(cheat!.public);
  const ban = () => bus.app(app.catalog, { key: moderator }).revoke([former!.public, cheat!.public]);
  await assert.rejects(ban(), { name: "WriteError" });
  await app.revoke(former!.public);
  await ban();
  assert.equal((await bus.write(await app.create("next"), "bid", { key: cheat })).outcome, "refused");
});

test("a wider fall ends the copies that the first spared", async (t) => {
  const [bus, [old, key, thief]] = [await client(t), await keys(3)];
  const catalog = await bus.create(t.name);
  const { signer: me } = (await bus.policy(catalog))[0]!;
  const handTo = (owner: string) => ({
    kind: "set_owners" as const,
    owners: { threshold: 1, keys: [owner] },
  });
  saved(await bus.change(catalog, handTo(old!.public)));
  await bus.app(catalog, { key: old }).grant(thief!.public, { role: "inviter" });
  saved(await bus.change(catalog, handTo(me), { key: old }));
  const grants = { kind: "fall_after" as const, seq: (await bus.head(catalog)).lastSeq };
  saved(await bus.change(catalog, { kind: "revoke", keys: [old!.public], grants }));
  const lot = await bus.app(catalog).create("between");
  saved(await bus.grant(lot, key!.public, { key: thief }));
  await bus.app(catalog).revoke(old!.public, { grants: "fall" });
  assert.equal((await bus.write(lot, "bid", { key: thief })).outcome, "refused");
  assert.equal((await bus.write(lot, "bid", { key })).outcome, "not_yet");
});

for (const seed of [1, 2, 3])
  test(`random changes of an app, by this client and the command line, agree with a model: ${seed}`, async (t) => {
    let [state, writesLeft, isTrimmed, failure] = [seed, Infinity, false, ""];
    const draw = (count: number) => (state = (state * 48271) % 0x7fffffff) % count;
    const url = await gateway(t, {
      request(request, answer) {
        if (request.kind !== "write" || writesLeft-- > 0) return [request];
        answer({ kind: "declined", tag: request.tag, why: { kind: "not_yet", why: { kind: "disk_full" } } });
        return [];
      },
    });
    const [bus, cut, users] = [await client(t), await client(t, { urls: [url] }), await keys(8)];
    const profile = `cut${seed}`;
    cli("profile", "add", profile, "--network", dev.network, "--node", url, "--key", "dev");
    const app = cut.app(await bus.create(t.name));
    /** Whether it ended well. */
    const either = async (call: () => Promise<unknown>, ...args: string[]) => {
      const flags = ["--profile", profile, "--home", home];
      writesLeft = draw(3) ? Infinity : draw(4);
      try {
        await (draw(2)
          ? call()
          : promisify(execFile)(process.env.KEELWAY_BIN ?? "keelway", [...args, ...flags]));
        return true;
      } catch (error) {
        failure = String(error);
        return false;
      }
    };
    const [listed, granted, banned] = [new Set<string>(), new Set<Key>(), new Set<Key>()];
    const everListed = new Set<string>();
    /** The keys whose interrupted change may have reached the catalog. */
    const [maybeGranted, maybeBanned] = [new Set<Key>(), new Set<Key>()];
    const check = async (lots: Iterable<string>, keys: Key[]) => {
      for (const lot of lots)
        for (const key of keys) {
          const { outcome } = await bus.write(lot, "bid", { key });
          if (banned.has(key) || outcome === "refused") assert(outcome === "refused" && maybeBanned.has(key));
          else
            assert(outcome === "saved" ? maybeGranted.has(key) : !granted.has(key) || maybeBanned.has(key));
        }
    };
    for (let step = 0; step < 40; step++) {
      const [kind, user, name] = [draw(10), users[draw(users.length)]!, `lot ${seed}.${draw(6)}`];
      if (kind < 4) {
        if (await either(() => app.create(name), "ns", "create", name, "--app", app.catalog)) {
          listed.add(name);
          everListed.add(name);
          await check([name], users);
        } else assert(writesLeft < 0);
      } else if (kind < 7) {
        maybeGranted.add(user);
        if (await either(() => app.grant(user.public), "app", "grant", app.catalog, user.public)) {
          assert(!banned.has(user));
          granted.add(user);
          await check(listed, [user]);
        } else assert(writesLeft < 0 || maybeBanned.has(user));
      } else if (kind < 9) {
        maybeBanned.add(user);
        const revoke = () => app.revoke(user.public);
        const isWhole = await either(revoke, "app", "revoke", app.catalog, user.public, "--ungranted");
        if (isWhole || writesLeft >= 0) {
          assert(isWhole || (isTrimmed && /only trimmed entries|^ReadError.*trimmed/.test(failure)), failure);
          banned.add(user);
          await check(isWhole ? everListed : listed, [user]);
        }
      } else {
        saved(await bus.change(app.catalog, { kind: "trim", floor: 1_000_000 }));
        isTrimmed = true;
        listed.clear();
      }
    }
  });

test("a ban succeeds once each trimmed listing has been made again", async (t) => {
  const [bus, [cheat]] = [await client(t), await keys(1)];
  const catalog = await bus.create(t.name);
  const app = bus.app(catalog);
  await Promise.all(["relisted vase", "relisted urn"].map((name) => app.create(name)));
  for (let round = 0; round < 2; round++) {
    saved(await bus.change(catalog, { kind: "trim", floor: 1_000_000 }));
    await app.create("relisted vase");
    await assert.rejects(app.revoke(cheat!.public), { code: "trimmed" });
    await app.create("relisted urn");
    await app.revoke(cheat!.public);
  }
});

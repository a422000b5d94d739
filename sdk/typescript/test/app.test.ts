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

test("neither a role nor an invitation reaches what is no lot of the app", async (t) => {
  t.mock.method(console, "warn", () => {});
  const [bus, [seller, guest]] = [await client(t), await keys(2)];
  const [app, vault] = [bus.app(await bus.create(t.name)), await bus.create("vault")];
  const sale = await app.create("sale");
  await bus.app(sale).create("vase");
  saved(await bus.grant(app.catalog, seller!.public));
  for (const ns of [vault, "ab".repeat(32)])
    saved(await bus.write(app.catalog, JSON.stringify({ ns }), { key: seller }));
  await app.grant(seller!.public, { role: "inviter" });
  await assert.rejects(app.revoke((await Key.generate()).public), { name: "WriteError" });
  assert.equal((await bus.head(vault)).lastSeq, 1);
  const invitation = await app.invite(guest!.public, { expires: bus.time() + 600_000 });
  assert.equal((await bus.write(sale, "{}", { key: guest, invitation })).outcome, "not_yet");
});

test("an invitation counts in no catalog that only a seller has filled", async (t) => {
  const [seller, guest] = await keys(2);
  const bus = await client(t, ticketFor(seller!));
  const app = bus.app(await bus.create(t.name));
  const [shop, lot] = [await app.create("shop"), await app.create("beside the shop")];
  saved(await bus.grant(shop, seller!.public, { role: ["writer", "reader"] }));
  await bus.app(shop, { key: seller }).create("vase");
  await app.grant((await bus.policy(shop))[0]!.signer, { role: "inviter" });
  const invitation = await app.invite(guest!.public, { expires: bus.time() + 600_000 });
  const bid = async (ns: string) => (await bus.write(ns, "{}", { key: guest, invitation })).outcome;
  assert.deepEqual([await bid(shop), await bid(lot)], ["not_yet", "saved"]);
});

test("a seller's lot follows the catalog's owners, and joint owners need an admin", async (t) => {
  const [seller, ann, ben] = await keys(3);
  const bus = await client(t, ticketFor(seller!));
  const app = bus.app(await bus.create(t.name), { key: seller });
  const handTo = (...keys: string[]) => ({
    kind: "set_owners" as const,
    owners: { threshold: keys.length, keys: keys.sort() },
  });
  saved(await bus.grant(app.catalog, seller!.public, { role: ["writer", "reader"] }));
  const lot = await app.create("vase");
  saved(await bus.change(app.catalog, handTo(ann!.public)));
  await app.create("vase");
  assert.equal((await bus.write(lot, "bid")).outcome, "not_yet");
  saved(
    await bus.revoke(app.catalog, (await bus.policy(app.catalog, { key: ann }))[0]!.signer, { key: ann }),
  );
  await app.create("vase");
  assert.equal((await bus.write(lot, "bid")).outcome, "refused");
  saved(await bus.change(app.catalog, handTo(ann!.public, ben!.public), { key: ann }));
  await assert.rejects(app.create("urn"), { name: "WriteError" });
});

test("a rotation hands on a seller's lot, where the new owner bans the old one and its admin", async (t) => {
  const [seller, heir, desk] = await keys(3);
  const bus = await client(t, ticketFor(seller!));
  const app = bus.app(await bus.create(t.name));
  const house = (await bus.policy(app.catalog))[0]!.signer;
  saved(await bus.grant(app.catalog, seller!.public, { role: ["writer", "reader"] }));
  const lot = await bus.app(app.catalog, { key: seller }).create("vase");
  await app.grant(desk!.public, { role: "admin" });
  await app.rotate(heir!.public);
  const bids = () =>
    Promise.all(
      [{}, { key: desk }, { key: heir }].map(async (as) => (await bus.write(lot, "bid", as)).outcome),
    );
  assert.deepEqual(await bids(), ["not_yet", "saved", "saved"]);
  await bus.app(app.catalog, { key: heir }).revoke([house, desk!.public], { grants: "fall" });
  assert.deepEqual(await bids(), ["refused", "refused", "saved"]);
});

test("a rotation fails while a former owner may oversee a seller's lot", async (t) => {
  const [seller, ann, ben] = await keys(3);
  const bus = await client(t, ticketFor(seller!));
  const market = async (name: string) => {
    const app = bus.app(await bus.create(`${name} market`));
    saved(await bus.grant(app.catalog, seller!.public, { role: ["writer", "reader"] }));
    await bus.app(app.catalog, { key: seller }).create(name);
    return app;
  };
  const [joint, trimmed, begun] = [await market("joint"), await market("trimmed"), await market("begun")];
  await assert.rejects(joint.rotate([ann!.public, ben!.public], { threshold: 2 }), { name: "WriteError" });
  saved(await bus.change(trimmed.catalog, { kind: "trim", floor: 4 }));
  await assert.rejects(trimmed.rotate(ann!.public), { code: "trimmed" });
  saved(
    await bus.change(begun.catalog, { kind: "set_owners", owners: { threshold: 1, keys: [ann!.public] } }),
  );
  await assert.rejects(bus.app(begun.catalog, { key: ann }).rotate(ann!.public), { code: "not_reader" });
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

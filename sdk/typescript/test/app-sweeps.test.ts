import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Client, Key, saved, WriteError } from "keelway";
import { History } from "../src/app-history.js";
import { decode } from "../src/format/codec.js";
import { Domain, hashing, toHex } from "../src/format/hash.js";
import { type Change, Owners, type Request, Write } from "../src/format/types.js";
import { memoryStore } from "./memory.js";
import { client, gateway, owner } from "./network.js";

const keys = (count: number) => Promise.all(Array.from({ length: count }, () => Key.generate()));
const commitmentOf = (key: Key) =>
  toHex(
    hashing(Domain.Recovery)
      .put(Owners, { threshold: 1, keys: [key.public] })
      .digest(),
  );
const writeIn = (request: Request) => (request.kind === "write" ? decode(Write, request.write) : undefined);

function changeIn(request: Request): Change | undefined {
  const action = writeIn(request)?.action;
  return action?.kind === "change" ? action.change : undefined;
}

/** Holds the first request that `isHeld` picks while `meanwhile` runs. A call that `isKilled` lands that one, and no later write. */
async function paused(
  t: TestContext,
  call: (slow: Client) => Promise<unknown>,
  isHeld: (request: Request) => boolean,
  isKilled: boolean,
  meanwhile: () => Promise<unknown>,
): Promise<void> {
  let work: Promise<unknown> | undefined;
  const url = await gateway(t, {
    request(request, answer, pass) {
      if (!work && isHeld(request)) {
        (work = meanwhile()).finally(() => pass!(request)).catch(() => undefined);
        return [];
      }
      if (!(work && isKilled && request.kind === "write")) return [request];
      answer({ kind: "declined", tag: request.tag, why: { kind: "not_yet", why: { kind: "disk_full" } } });
      return [];
    },
  });
  const ended = call(await client(t, { urls: [url], discover: false }));
  // A grant that a withdrawal has overtaken rightly fails.
  await ended.catch((error: unknown) => {
    const isOvertaken = error instanceof WriteError && error.written.reason === "withdrawn";
    if (!isKilled && !isOvertaken) throw error;
  });
  await work;
}

for (let seed = 1; seed <= Number(process.env.SWEEP_SEEDS ?? 4); seed++)
  test(`every lot ends as a plain model of the catalog says, however calls overlap: ${seed}`, async (t) => {
    t.mock.method(console, "warn", () => {});
    let state = seed * 7919;
    const draw = (count: number) => (state = (state * 48271) % 0x7fffffff) % count;
    const [bus, [partner, heir, ...users], cheats] = [await client(t), await keys(4), await keys(2)];
    const catalog = await bus.create(t.name);
    const me = (await bus.policy(catalog))[0]!.signer;
    const lots = [await bus.app(catalog).create(`${t.name}/a`), await bus.app(catalog).create(`${t.name}/b`)];
    const drawAct = (depth: number): (() => Promise<void>) => {
      const [user, cheat, flag, name] = [users[draw(2)]!, cheats[draw(2)]!.public, !draw(2), `lot ${state}`];
      const calls: ((on: Client) => Promise<unknown>)[] = [
        (on) => on.app(catalog).grant(user.public),
        (on) =>
          flag ? on.app(catalog).withdraw(user.public) : on.withdraw(catalog, user.public).then(saved),
        (on) => (flag ? on.app(catalog).revoke(cheat) : on.revoke(catalog, cheat).then(saved)),
        (on) => on.set(catalog, { recovery: flag ? commitmentOf(user) : null }).then(saved),
        (on) => on.set(catalog, { recovery: commitmentOf(user) }).then(saved),
        async (on) => lots.push(await on.app(catalog).create(name)),
        (on) => on.app(catalog).rotate(me, { keepRecovery: flag }),
        (on) => on.app(catalog).rotate([me, partner!.public], { keepRecovery: flag }),
        (on) => on.app(catalog).grant(flag ? me : partner!.public, { role: "inviter" }),
      ];
      const [call, isKilled] = [calls[draw(calls.length)]!, !draw(8)];
      const others = Array.from({ length: depth > draw(2) ? 1 + draw(3) : 0 }, () => drawAct(depth - 1));
      let left = 1 + draw(13);
      const isHeld = ({ kind }: Request) => (kind === "write" || kind === "query") && --left === 0;
      const meanwhile = async () => {
        for (const other of others) await other();
      };
      return async () => {
        if (others.length > 0) await paused(t, call, isHeld, isKilled, meanwhile);
        if (others.length === 0 || isKilled) await call(bus);
      };
    };
    const check = async (as: { key?: Key }) => {
      const [entries, due] = [await bus.policy(catalog, as), new Map<string, string[]>()];
      let [owners, recovery]: [string[], string | null] = [[me], null];
      for (const { write, settings } of entries) {
        const change = write.action.kind === "change" ? write.action.change : undefined;
        if (settings.recovery !== undefined) recovery = settings.recovery;
        if (change?.kind === "app_grant") due.set(change.keys[0]!, change.roles);
        if (change?.kind === "withdraw") due.delete(change.keys[0]!);
        if (change?.kind === "revoke") due.set(change.keys[0]!, ["revoked"]);
        if (change?.kind !== "set_owners") continue;
        for (const key of owners) if (!change.owners.keys.includes(key)) due.delete(key);
        owners = change.owners.keys;
      }
      for (const ns of lots) {
        const lot = new History(await bus.policy(ns, as));
        const held: Map<string, string[]> = lot.rolesOf(
          [me, partner!.public, ...users.map((key) => key.public)],
          () => true,
        );
        for (const key of lot.revoked.keys()) held.set(key, ["revoked"]);
        assert.deepEqual([lot.owners.keys, lot.recovery, held], [owners, recovery, due]);
      }
    };
    for (let step = 0; step < 12; step++) {
      await drawAct(2)();
      await check({});
    }
    await bus.app(catalog).rotate(heir!.public);
    await check({ key: heir });
  });

test("a killed sweep brings no former recovery key back", async (t) => {
  t.mock.method(console, "warn", () => {});
  const [bus, leaked] = [await client(t), await Key.generate()];
  const catalog = await bus.create(t.name);
  const lot = await bus.app(catalog).create(`${t.name}/lot`);
  await paused(
    t,
    (slow) => slow.set(catalog, { recovery: commitmentOf(leaked) }),
    (request) => writeIn(request)?.ns === lot,
    true,
    () => bus.set(catalog, { recovery: null }),
  );
  assert.equal(new History(await bus.policy(lot)).recovery, null);
});

test("a killed creation adds no removed owner", async (t) => {
  const [bus, partner] = [await client(t), await Key.generate()];
  const app = bus.app(await bus.create(t.name));
  const [me, name] = [(await bus.policy(app.catalog))[0]!.signer, `${t.name}/lot`];
  await app.rotate([me, partner.public]);
  const isCopy = (request: Request) => changeIn(request)?.kind === "set_owners";
  await paused(
    t,
    (slow) => slow.app(app.catalog).create(name),
    isCopy,
    true,
    () => app.rotate(me),
  );
  assert.equal((await bus.write(name, "bid", { key: partner })).outcome, "not_yet");
});

test("a first extension overwrites no closing time that came meanwhile", async (t) => {
  const bus = await client(t);
  const [lot, closeAt] = [await bus.create(t.name), bus.time() + 86_400_000];
  saved(await bus.set(lot, { closeAt: bus.time() + 600_000 }));
  saved(await bus.write(lot, "bid"));
  let tries = 0;
  const extend = (slow: Client) => slow.set(lot, { extendMs: 3_600_000 }).then(saved);
  await paused(
    t,
    extend,
    (request) => !!changeIn(request) && ++tries === 2,
    false,
    () => bus.set(lot, { closeAt }),
  );
  const settings = (await bus.policy(lot)).slice(2).map((entry) => entry.settings);
  assert.deepEqual(settings, [{ closeAt }, { extendMs: 3_600_000 }]);
});

test("a plain ban in a catalog fails where it cannot reach a lot, and reads no policy of any other namespace", async (t) => {
  t.mock.method(console, "warn", () => {});
  let policies = 0;
  const url = await gateway(t, {
    request(request) {
      if (request.kind === "query" && request.query.kind === "policy") policies++;
      return [request];
    },
  });
  const [bus, [manager, cheat]] = [await client(t, { urls: [url], discover: false }), await keys(2)];
  const catalog = await bus.create(t.name);
  const lot = await bus.app(catalog).create(`${t.name}/lot`);
  saved(await bus.grant(catalog, manager!.public, { role: "admin" }));
  assert.equal((await bus.revoke(catalog, cheat!.public, { key: manager })).outcome, "not_yet");
  policies = 0;
  saved(await bus.revoke(lot, cheat!.public));
  assert.equal(policies, 0);
});

test("a grant gives back no role that was withdrawn after its call", async (t) => {
  const [bus, key] = [await client(t), await Key.generate()];
  const ns = await bus.create(t.name);
  const writes = async () => (await bus.write(ns, "bid", { key })).outcome === "saved";
  saved(await bus.withdraw(ns, key.public));
  await Promise.all([bus.grant(ns, key.public), bus.withdraw(ns, key.public)]);
  assert(!(await writes()));
  const withdraw = () => sleep(1000).then(() => bus.withdraw(ns, key.public));
  await paused(
    t,
    (slow) => slow.grant(ns, key.public),
    (request) => !!changeIn(request),
    false,
    withdraw,
  );
  assert(!(await writes()));
  saved(await bus.grant(ns, key.public));
  assert(await writes());
});

test("a role that falls in the catalog ends in its lots", async (t) => {
  const [bus, [stolen, thief]] = [await client(t), await keys(2)];
  const catalog = await bus.create(t.name);
  const [app, taken] = [bus.app(catalog), bus.app(catalog, { key: stolen })];
  const old = await app.create(`${t.name}/old`);
  await app.rotate(stolen!.public);
  await taken.grant(thief!.public, { role: "admin" });
  await taken.rotate(owner.public);
  const lots = [old, await app.create(`${t.name}/new`)];
  saved(await bus.revoke(catalog, stolen!.public, { grants: { kind: "fall" } }));
  for (const lot of lots) assert.notEqual((await bus.write(lot, "bid", { key: thief })).outcome, "saved");
  await assert.rejects(app.grant(thief!.public), /revoked/);
});

test("a key that a fall has spared is not banned after a handover or a withdrawal", async (t) => {
  const [bus, [founder, heir, desk, bidder]] = [await client(t), await keys(4)];
  const catalog = await bus.create(t.name);
  const [app, founders, heirs] = [owner, founder, heir].map((key) => bus.app(catalog, { key }));
  const lot = await app!.create(`${t.name}/lot`);
  await app!.rotate(founder!.public);
  await founders!.grant([heir!.public, desk!.public], { role: "inviter" });
  await founders!.rotate(heir!.public);
  await heirs!.grant(desk!.public, { role: "admin" });
  await heirs!.grant(bidder!.public);
  saved(await bus.revoke(catalog, founder!.public, { key: heir, grants: { kind: "fall" } }));
  await heirs!.withdraw(desk!.public, { role: "admin" });
  await heirs!.rotate(owner.public);
  await app!.sync();
  await app!.grant([desk!.public, heir!.public]);
  for (const key of [desk, heir, bidder]) saved(await bus.write(lot, "bid", { key }));
});

test("a catalog's ban that is retried by its bytes reaches the lots", async (t) => {
  const [bus, other, cheats] = [await client(t), await client(t), await keys(2)];
  const [key] = await keys(1);
  const catalog = await bus.create(t.name);
  const lot = await bus.app(catalog).create(`${t.name}/lot`);
  for (const signed of [catalog, lot]) saved(await bus.grant(signed, key!.public, { role: "admin" }));
  // One client has made the outcome with another key, and one has only the key that signed it.
  for (const [at, retrier] of [bus, other].entries()) {
    const cheat = cheats[at]!;
    saved(await bus.grant(lot, cheat.public));
    const expectSeq = saved(await bus.write(catalog, "a note")) + 2;
    const ban: Change = { kind: "revoke", keys: [cheat.public], grants: { kind: "stand" } };
    const early = await bus.change(catalog, ban, { expectSeq, key: at === 0 ? key! : owner });
    saved(await bus.write(catalog, "another"));
    assert.equal(saved(await retrier.submit(early.write!)), expectSeq);
    assert.notEqual((await bus.write(lot, "bid", { key: cheat })).outcome, "saved");
  }
});

test("a ban that joint owners sign reaches the lots of their unmarked catalog", async (t) => {
  const [bus, [partner, cheat]] = [await client(t), await keys(2)];
  const catalog = await bus.create(t.name);
  const owners = { threshold: 2, keys: [owner.public, partner!.public].sort() };
  saved(await bus.change(catalog, { kind: "set_owners", owners }));
  const lot = await bus.app(catalog).create(`${t.name}/lot`);
  saved(await bus.grant(lot, cheat!.public));
  saved(await bus.revoke(catalog, cheat!.public, { key: [owner, partner!] }));
  assert.notEqual((await bus.write(lot, "bid", { key: cheat })).outcome, "saved");
});

test("a rotation that the catalog would refuse leaves the recovery keys", async (t) => {
  const [bus, [heir, banned]] = [await client(t), await keys(2)];
  const catalog = await bus.create(t.name);
  const app = bus.app(catalog);
  await app.create(`${t.name}/lot`);
  saved(await bus.change(catalog, { kind: "set_recovery", commitment: commitmentOf(heir!) }));
  await app.revoke(banned!.public);
  await assert.rejects(app.rotate(banned!.public), /revoked/);
  await assert.rejects(app.rotate(heir!.public, { threshold: 2 }), WriteError);
  const [[buyer], vase] = [await keys(1), await app.create(`${t.name}/vase`)];
  saved(await bus.change(vase, { kind: "revoke", keys: [buyer!.public], grants: { kind: "stand" } }));
  await assert.rejects(app.rotate(buyer!.public), /revoked/);
  saved(await bus.change(vase, { kind: "set_owners", owners: { threshold: 1, keys: [heir!.public] } }));
  await assert.rejects(app.rotate(buyer!.public), WriteError);
  await bus.app(catalog, { key: heir }).recover(heir!.public);
});

test("a late withdrawal by a lot's admin is mended by its second look", async (t) => {
  const [bus, [bidder, seller]] = [await client(t), await keys(2)];
  const catalog = await bus.create(t.name);
  const app = bus.app(catalog);
  const lot = await app.create(`${t.name}/lot`);
  await app.grant(bidder!.public);
  await app.grant(owner.public, { role: "admin" });
  saved(await bus.change(lot, { kind: "set_owners", owners: { threshold: 1, keys: [seller!.public] } }));
  await paused(
    t,
    (slow) => slow.app(catalog).withdraw(bidder!.public),
    (request) => writeIn(request)?.ns === lot,
    false,
    () => app.sync().then(() => app.grant(bidder!.public)),
  );
  saved(await bus.write(lot, "bid", { key: bidder }));
});

test("a catalog's ban stays in the outbox until it has reached the lots", async (t) => {
  t.mock.method(console, "warn", () => {});
  const [bus, cheats] = [await client(t), await keys(2)];
  const catalog = await bus.create(t.name);
  const lot = await bus.app(catalog).create(`${t.name}/lot`);
  // The first run ends before the catalog has the ban, and the second when it asks whether that is a catalog.
  for (const [at, stop] of ["revoke", "trim"].entries()) {
    const [values, cheat] = [new Map<string, Uint8Array>(), cheats[at]!];
    saved(await bus.grant(lot, cheat.public));
    const url = await gateway(t, {
      request(request) {
        if (changeIn(request)?.kind !== stop) return [request];
        first.close();
        return [];
      },
    });
    const first = await client(t, { urls: [url], discover: false, store: memoryStore(values) });
    assert.equal((await first.revoke(catalog, cheat.public)).outcome, "unknown");
    const next = await client(t, { store: memoryStore(values) });
    assert.equal((await Promise.all(next.recovered.map(({ written }) => written))).map(saved).length, 1);
    assert.notEqual((await bus.write(lot, "bid", { key: cheat })).outcome, "saved");
    while (values.size > 0) await sleep(10);
  }
});

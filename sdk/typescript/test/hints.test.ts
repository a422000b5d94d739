import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { Reply } from "../src/format/types.js";
import { behind, dev, gateway, type Meddler } from "./network.js";

const hinting = (url: string): Meddler => ({
  reply: (reply): Reply[] => (reply.kind === "verdicts" ? [{ kind: "hint", url }, reply] : [reply]),
});

test("a hint moves a writer, unless it has one URL or discovers no nodes", async (t) => {
  const hub = dev.urls[2]!;
  const lone = await behind(t, {}, { urls: await gateway(t, hinting(hub)) });
  const all = [lone, await behind(t, hinting(hub), { discover: false }), await behind(t, hinting(hub))];
  for (const { bus, ns } of all) await bus.write(ns, "before");
  while (all[2]!.bus.url !== hub) await setTimeout(10);
  for (const { bus, ns } of all) assert.equal((await bus.write(ns, "after")).outcome, "saved");
  assert.deepEqual(
    all.map(({ bus }) => bus.url === hub),
    [false, false, true],
  );
});

test("a client stays with its node while the one that was hinted at says nothing", async (t) => {
  const silent = createServer((socket) => t.after(() => socket.destroy())).listen(0, "127.0.0.1");
  t.after(() => silent.close());
  await once(silent, "listening");
  const { bus, ns, left } = await behind(
    t,
    hinting(`ws://127.0.0.1:${(silent.address() as AddressInfo).port}`),
  );
  await Promise.all([once(silent, "connection"), bus.write(ns, "before")]);
  assert.equal((await bus.write(ns, "after")).outcome, "saved");
  assert.deepEqual(left, []);
});

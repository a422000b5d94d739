/** An app's ban or withdrawal outlasts the program that began its sweep. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Key, saved } from "keelway";
import { decode } from "../src/format/codec.js";
import { Write } from "../src/format/types.js";
import { memoryStore } from "./memory.js";
import { client, gateway } from "./network.js";

for (const call of ["revoke", "withdraw"] as const)
  test(`an app's ${call} stays in the outbox until it has reached the lots`, async (t) => {
    const [bus, cheat, values] = [await client(t), await Key.generate(), new Map<string, Uint8Array>()];
    const catalog = await bus.create(t.name);
    const lot = await bus.app(catalog).create(`${t.name}/lot`);
    await bus.app(catalog).grant(cheat.public);
    // The first change is the catalog's, and the second is its copy.
    let changes = 0;
    const url = await gateway(t, {
      request(request) {
        const action = request.kind === "write" ? decode(Write, request.write).action : undefined;
        if (action?.kind !== "change" || action.change.kind !== call || ++changes === 1) return [request];
        first.close();
        return [];
      },
    });
    const first = await client(t, { urls: [url], discover: false, store: memoryStore(values) });
    await assert.rejects(first.app(catalog)[call](cheat.public));
    const next = await client(t, { store: memoryStore(values) });
    const left = await Promise.all(next.recovered.map(({ written }) => written));
    assert.equal(left.map(saved).length, 2);
    assert.notEqual((await bus.write(lot, "bid", { key: cheat })).outcome, "saved");
    while (values.size > 0) await sleep(10);
  });

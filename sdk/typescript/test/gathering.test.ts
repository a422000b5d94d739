/** What only this client adds to gathering: joint owners, `submit`, and the IDs of entries. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Client, Key, saved, type Writer, type Written } from "keelway";
import { batchIn } from "../src/format/batch.js";
import { decode } from "../src/format/codec.js";
import { Write } from "../src/format/types.js";
import { client, gateway, numbers, texts } from "./network.js";

const isGathered = ({ id }: Written) => id?.includes("+") ?? false;

async function withBatches(bus: Client, name: string): Promise<string> {
  const ns = await bus.create(name);
  saved(await bus.set(ns, { batches: true }));
  return ns;
}

const burst = (writer: Writer) => Promise.all(numbers(100).map((line) => writer.write(line)));

/** Writes until it gathers, and gives the last outcomes. */
async function warm(writer: Writer): Promise<Written[]> {
  for (;;) {
    const all = await burst(writer);
    all.forEach(saved);
    if (all.some(isGathered)) return all;
  }
}

test("joint owners' writes are saved singly", async (t) => {
  const bus = await client(t);
  const [ns, key] = [await withBatches(bus, t.name), [await Key.generate(), await Key.generate()]];
  const owners = { threshold: 2, keys: key.map((one) => one.public).sort() };
  saved(await bus.change(ns, { kind: "set_owners", owners }));
  const writer = bus.writer(ns, { key });
  for (let round = 0; round < 5; round++) (await burst(writer)).forEach(saved);
  assert.equal((await texts(bus.read(ns, { key: key[0]! }))).length, 500);
});

test("an entry has the ID that its gathered write was told", async (t) => {
  const bus = await client(t);
  const ns = await withBatches(bus, t.name);
  const [all, ids] = [await warm(bus.writer(ns)), [] as string[]];
  for await (const { id } of await bus.read(ns, { from: saved(all[0]!) })) ids.push(id);
  assert.deepEqual(
    ids,
    all.map(({ id }) => id),
  );
});

for (const isLost of [false, true])
  test(`submit gives a gathered write its own number, if its batch ${isLost ? "is replaced" : "lands"}`, async (t) => {
    let isFailing = false;
    const url = await gateway(t, {
      request(request, answer) {
        if (!isFailing || request.kind !== "write" || !batchIn(decode(Write, request.write).action))
          return [request];
        answer({ kind: "declined", tag: request.tag, why: { kind: "not_yet", why: { kind: "disk_full" } } });
        return [];
      },
    });
    const bus = await client(t, { urls: [url] });
    const ns = await withBatches(bus, t.name);
    const writer = bus.writer(ns);
    const last = saved((await warm(writer)).at(-1)!);
    isFailing = true;
    const failed = await burst(writer);
    isFailing = false;
    const first = failed.findIndex(isGathered);
    assert.ok(first >= 0);
    for (const [at, written] of failed.entries()) {
      // A retry by its ID saves the first payload alone, in place of the batch.
      if (isLost && at === first) saved(await bus.write(ns, String(at), { id: written.id! }));
      assert.equal(saved(await bus.submit(written.write!)), last + 1 + at);
    }
    assert.deepEqual(await texts(bus.read(ns, { from: last + 1 })), numbers(100));
  });

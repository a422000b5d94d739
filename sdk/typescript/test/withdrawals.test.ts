import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { decode, encode, Input } from "../src/format/codec.js";
import { toHex } from "../src/format/hash.js";
import { Entry } from "../src/format/page.js";
import { Change, Write } from "../src/format/types.js";
import { flaw, signedAs } from "../src/format/write.js";
import { repeats } from "../src/lost.js";

const vectors = JSON.parse(
  readFileSync(new URL("../../../../vectors/withdrawals.json", import.meta.url), "utf8"),
) as {
  entries: { seq: number; time: number; write: { ns: string; bytes: string; hash: string } }[];
  kept: number;
  lost: number[];
  repeats: string[];
};

test("withdrawals and the grants since them have the bytes and hashes of the vectors", async () => {
  for (const { write } of vectors.entries.slice(1)) {
    const bytes = hexToBytes(write.bytes);
    assert.deepEqual(encode(Write, decode(Write, bytes)), bytes);
    assert.equal(toHex(signedAs(bytes).hash), write.hash);
    assert.equal(await flaw(bytes, ""), undefined);
  }
});

test("a resumption repeats a lost withdrawal once", () => {
  const entries = vectors.entries.map(
    ({ seq, time, write }) => new Entry(write.ns, seq, time, new Input(hexToBytes(write.bytes))),
  );
  const [kept, lost] = [entries.slice(0, vectors.kept), vectors.lost.map((seq) => entries[seq - 1]!.write)];
  const due = (log: Entry[]) => repeats(lost, log).map((change) => bytesToHex(encode(Change, change)));
  assert.deepEqual(due(kept), vectors.repeats);
  assert.deepEqual(due([...kept, ...entries.slice(vectors.lost.at(-1))]), vectors.repeats.toSpliced(1, 1));
  assert.deepEqual(due(entries), []);
});

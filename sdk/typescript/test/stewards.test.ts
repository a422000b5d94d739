/** Whose decrees count after a recovery that has lost a change of stewards. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { hexToBytes } from "@noble/hashes/utils.js";
import { bytes, decode, encode } from "../src/format/codec.js";
import { decreeIn, RECORD } from "../src/format/decree.js";
import { Directory } from "../src/format/directory.js";
import { Domain, hashing, toHex } from "../src/format/hash.js";
import { type Action, Decree, DecreeProof, FirstPolicy, Write } from "../src/format/types.js";
import { FREE, namespaceId, parseId, sign } from "../src/format/write.js";
import { Key } from "../src/key.js";

const vectors = <T>(name: string) =>
  JSON.parse(readFileSync(new URL(`../../../../vectors/${name}.json`, import.meta.url), "utf8")) as T;
const { steps } = vectors<{ steps: { kind: string; error: string | null; bytes: string }[] }>("eras");
const sound = steps.find(({ kind, error }) => kind === "decree" && !error)!;
const model = decreeIn(decode(Write, decode(DecreeProof, hexToBytes(sound.bytes)).write));
const [founder, partner, heir] = await Promise.all([Key.generate(), Key.generate(), Key.generate()]);
const first = decode(FirstPolicy, hexToBytes(vectors<{ network: { bytes: string } }>("ids").network.bytes));
const founding = encode(FirstPolicy, { ...first, owners: { threshold: 1, keys: [founder.public] } });

async function byFounder(id: string, action: Action): Promise<Uint8Array> {
  const body = { ns: namespaceId(founding), id: parseId(id, 0), order: FREE, expectSeq: null, action };
  return (await sign(body, founder)).bytes;
}

function rotation(...keys: Key[]): Promise<Uint8Array> {
  const owners = { threshold: 1, keys: keys.map((key) => key.public).sort() };
  return byFounder("rotation", { kind: "change", change: { kind: "set_owners", owners } });
}

async function decree(era: number) {
  const content = encode(Decree, { ...model, era });
  const payload = Uint8Array.of(RECORD, ...content);
  const write = await byFounder(`era ${era}`, {
    kind: "data",
    payload: { kind: "bytes", bytes: payload },
    invitation: null,
  });
  return {
    proof: { rotations: [], write },
    name: toHex(hashing(Domain.Payload).raw(encode(bytes, payload)).digest()),
  };
}

for (const isToldFirst of [false, true])
  test(`a lost rotation gives way to one that is heard ${isToldFirst ? "before" : "after"} the decree`, async () => {
    const [directory, lost, { proof, name }] = [
      new Directory(founding),
      await rotation(founder, partner),
      await decree(1),
    ];
    const tell = (url: string, rotation: Uint8Array, decrees: (typeof name)[]) =>
      directory.learnStewards(url, { kind: "stewards", rotations: [rotation], decrees });
    await tell("one", lost, []);
    if (isToldFirst) await tell("one", await rotation(heir), [name]);
    await directory.learnDecree(proof);
    await tell("cut off", lost, []);
    if (!isToldFirst) await tell("one", await rotation(heir), [name]);
    await assert.rejects(directory.learnDecree((await decree(2)).proof), { code: "former_stewards" });
  });

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { handingOver } from "../src/app-handover.js";
import { History } from "../src/app-history.js";
import { NOTHING_NEW, Rights } from "../src/app-rights.js";
import { decode, encode, Input } from "../src/format/codec.js";
import { Entry } from "../src/format/page.js";
import { Change, type Role } from "../src/format/types.js";

interface Life {
  logs: { time: number; bytes: string }[][];
  cases: {
    log: number;
    time: number;
    key: string;
    asked: {
      keys: string[];
      roles: Role[] | null;
      grants_fall: boolean;
      is_sync?: boolean;
      withdrawn?: Record<string, Role[]>;
    } | null;
    handover?: { owners: string[]; keeps_recovery: boolean };
    changes: string[];
  }[];
}

/** Grants may come in any order among themselves. */
function comparable(changes: Change[]) {
  const hex = (change: Change) => bytesToHex(encode(Change, change));
  return [changes.map((one) => (one.kind.startsWith("grant") ? "grant" : hex(one))), changes.map(hex).sort()];
}

test("a namespace lacks the same changes as in the vectors", () => {
  const file = new URL("../../../../vectors/apps.json", import.meta.url);
  for (const { logs, cases } of JSON.parse(readFileSync(file, "utf8")) as Life[])
    for (const { log, time: now, key, asked, handover, changes } of cases) {
      const entries = (log: number) =>
        logs[log]!.map(
          ({ time, bytes }, at) => new Entry(bytes.slice(0, 64), at + 1, time, new Input(hexToBytes(bytes))),
        );
      const history = (log: number) =>
        new History(entries(log).filter(({ time, kind }) => time <= now && kind !== "data"));
      const [rights, lot] = [new Rights(history(0)), history(log)];
      const change = asked && {
        keys: new Set(asked.keys),
        roles: asked.roles ?? undefined,
        grantsFall: asked.grants_fall,
        isSync: asked.is_sync ?? false,
        withdrawn: asked.withdrawn && {
          keys: new Set(Object.keys(asked.withdrawn)),
          roles: Object.values(asked.withdrawn)[0]!,
        },
      };
      const found = handover
        ? handingOver(rights, lot, key, { threshold: 1, keys: handover.owners }, handover.keeps_recovery)
        : !change
          ? rights.missing(lot, key, NOTHING_NEW)
          : log === 0
            ? rights.unrecorded(key, change)
            : rights.missing(lot, key, change);
      assert.deepEqual(comparable(found), comparable(changes.map((hex) => decode(Change, hexToBytes(hex)))));
    }
});

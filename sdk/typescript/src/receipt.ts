/** Receipts that show their time. */

import { decode } from "./format/codec.js";
import { eraOf } from "./format/decree.js";
import { Write } from "./format/types.js";
import { split } from "./format/write.js";
import { ReadError, type Written } from "./outcome.js";
import { type Access, type Queries, TIME } from "./queries.js";

const UNREADABLE: ReadError["code"][] = ["not_reader", "token_expired", "trimmed", "frozen"];

/** The number that each shared receipt gives. A gathered write's own may be a later one. */
export const firstSeqs = new WeakMap<() => Uint8Array, number>();

export async function datedReceipt(
  queries: Queries,
  written: Written,
  access: Access,
  timeoutMs: number,
): Promise<Uint8Array | undefined> {
  const file = written.receipt?.();
  if (!file || !written.write || written.outcome !== "saved") return file;
  const [{ ns }, { era = 0 }] = [decode(Write, split(written.write).at(-1)!), written];
  const seq = firstSeqs.get(written.receipt!) ?? written.seq;
  try {
    const dating = await queries.ask(ns, { kind: "read", from: seq, limit: 1 }, access, timeoutMs).then(
      ({ page }) => page,
      async (error: ReadError) => {
        if (!UNREADABLE.includes(error.code)) throw error;
        return (await queries.ask(ns, TIME, {}, timeoutMs)).head;
      },
    );
    const { item, certificate } = "runs" in dating ? dating.head : dating;
    return item.size >= seq && eraOf(certificate.statement) === era
      ? queries.link.directory.datedFile(file, dating)
      : file;
  } catch (error) {
    if (error instanceof ReadError) return file;
    throw error;
  }
}

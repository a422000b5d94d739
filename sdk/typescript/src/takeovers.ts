/** A takeover that names no era is signed for the present one, which its signers may have no right to read. */

import { settledBy } from "./clock.js";
import { PRESENT_ERA, type Queries } from "./queries.js";

/** The longest that a takeover waits to hear its era. */
const ERA_WITHIN_MS = 10_000;

/**
 * Asks for the decree that the namespace is under, which a node answers with no committee. If no answer comes in half
 * of `timeoutMs`, it gives the latest era that is known. An era that is too old only holds a write back.
 */
export async function presentEra(queries: Queries, ns: string, timeoutMs: number): Promise<number> {
  const query = { kind: "decree", era: PRESENT_ERA } as const;
  const question = { ns, query, access: {}, timeoutMs: ERA_WITHIN_MS, endsAtDecree: true };
  const asking = new Promise((end) => queries.start({ ...question, answer: end, fail: end }));
  await settledBy(asking, performance.now() + timeoutMs / 2);
  return queries.link.directory.era(ns);
}

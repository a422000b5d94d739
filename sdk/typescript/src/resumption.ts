/**
 * The steps by which owners let a recovered namespace go on.
 *
 * Before a namespace opens, its log says all that its copies were known to have taken away. The steps follow from the
 * log as it is, so it is safe to start again.
 */

import { same } from "./format/decree.js";
import type { Entry } from "./format/page.js";
import { changeFor } from "./format/settings.js";
import type { Change, Write } from "./format/types.js";
import { namedEra } from "./format/write.js";
import { changeOf, repeats } from "./lost.js";
import { lineageOf, type Policy, resumesOf } from "./policy.js";

/**
 * The changes to send in order, or none if the namespace is already as asked. The last is the `resume` that was asked
 * for. If a deletion comes before it, it is refused as `deleted`, just as it is where the recovery kept the deletion.
 */
export async function resumption(
  policy: Policy,
  open: boolean,
  readLost: () => Promise<Write[]>,
): Promise<Change[]> {
  const [{ era, entries }, last] = [policy, resumesOf(policy).at(-1)];
  if (era === 0 || (last?.era === era && last.open === open)) return [];
  const steps: Change[] = [];
  if (open && !entries.some(({ kind }) => kind === "delete")) {
    const lost = await readLost();
    steps.push(...trim(lost, policy), ...bars(lost, policy), ...repeats(lost, entries));
    if (lost.some((write) => owesDeletion(write, policy))) steps.push({ kind: "delete" });
  }
  if (steps.length > 0 && last?.era !== era) steps.unshift({ kind: "resume", era, open: false });
  return [...steps, { kind: "resume", era, open }];
}

/** The trim to the floor from which this era's seed starts. Another era's seed may have started higher. */
function trim(lost: Write[], policy: Policy): Change[] {
  const changes = lost.filter(({ order }) => namedEra(order) === policy.era).map(changeOf);
  const change = changes.find((change) => change?.kind === "trim");
  const covers = ({ seq, write }: Entry) => {
    const saved = changeOf(write);
    return saved?.kind === "trim" && Math.min(seq, saved.floor) >= change!.floor;
  };
  return change && !policy.entries.some(covers) ? [change] : [];
}

/** A lost setting that keeps strangers out lapses once its field is set in the era that lost it, or in a later one. */
function bars(lost: Write[], policy: Policy): Change[] {
  return (["public", "open"] as const).flatMap((field) => {
    const bar = changeFor({ [field]: false });
    const eras = lost.filter((write) => same(changeOf(write), bar)).map(({ order }) => namedEra(order));
    const first = lineageOf(policy).find(({ era }) => era >= Math.max(...eras))?.first ?? Infinity;
    const isSet = policy.entries.some(({ seq, settings }) => seq >= first && settings[field] !== undefined);
    return eras.length > 0 && !isSet ? [bar] : [];
  });
}

/** A lost deletion lapses once a later era has opened the namespace or taken data, which it never covered. */
function owesDeletion(lost: Write, policy: Policy): boolean {
  if (changeOf(lost)?.kind !== "delete") return false;
  const later = lineageOf(policy).find(({ era }) => era > namedEra(lost.order));
  if (!later) return true;
  const keepsShut = ({ seq, write }: Entry) => {
    const change = changeOf(write);
    return seq >= later.first && change !== undefined && !(change.kind === "resume" && change.open);
  };
  return later.first + policy.entries.filter(keepsShut).length > policy.size;
}

/**
 * Puts the signed writes of one ordered writer back into one lane when they are submitted again.
 *
 * In lanes of their own they would each back off at random, and most would then come before their predecessors.
 */

import type { Write, WriteId } from "./format/types.js";
import { printId } from "./format/write.js";
import type { Lane } from "./lane.js";

export interface Place {
  lane: Lane;
  /** Whether an earlier write of the lane may sweep this one along as it fails. */
  isBehind: boolean;
  /** To be called once the write has its outcome. */
  done?: () => void;
}

export class Chains {
  /** By the open write that is last in each. */
  private readonly lanes = new Map<string, Lane>();

  constructor(private readonly newLane: () => Lane) {}

  place({ ns, id, order }: Write): Place {
    const name = (id: WriteId) => `${ns} ${printId(id)}`;
    const before = order.kind === "after" ? name(order.id) : "";
    const known = this.lanes.get(before);
    this.lanes.delete(before);
    const isBehind = known?.last !== undefined && !known.broken;
    const lane = isBehind ? known : this.newLane();
    // Several keys may use one name.
    if (id.kind === "named") return { lane, isBehind };
    this.lanes.set(name(id), lane);
    return { lane, isBehind, done: () => void this.lanes.delete(name(id)) };
  }
}

/**
 * A grant gives back a withdrawn role only if it names an entry since that withdrawal. A call that is told so signs its
 * grant again under the same ID. It takes the number from a certified head, since a node could name a later one, and
 * keep the grant to undo a withdrawal that is still to come.
 */

import type { Written } from "./outcome.js";
import type { Head } from "./points.js";

/** A try is lost only to a further withdrawal from one of its keys. */
const TRIES = 4;

export const isWithdrawn = (written: Written): boolean =>
  written.outcome === "not_yet" && written.reason === "withdrawn";

/** The outcome of a grant whose first try came to `written`. `readHead` gives none if the grant must stay as it is. */
export async function giveBack(
  written: Written,
  readHead: () => Promise<Head | undefined>,
  send: (since: Head) => Promise<Written>,
): Promise<Written> {
  for (let tries = 0; tries < TRIES && isWithdrawn(written); tries++) {
    const head = await readHead().catch(() => undefined);
    if (!head) break;
    written = await send(head);
  }
  return written;
}

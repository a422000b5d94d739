/**
 * Bounded room for open writes, which those that wait for a dead committee cannot use up.
 *
 * Most of it is firm: a write keeps its place there until it ends. The rest is spare: once all is full, the oldest
 * writes there give way to a newcomer of another flow. A sound committee answers long before its write is the oldest.
 * A flow never displaces itself, so a lone burst loses only its end.
 */

const ALL_BYTES = 256 << 20;
const FIRM_BYTES = 192 << 20;

/** One namespace's data is a flow, and so are its changes of policy. */
interface Guest {
  ns: string;
  isData: boolean;
  weight: number;
}

export class Room<T extends Guest> {
  private bytes = 0;
  private firmBytes = 0;
  /** The oldest first. */
  private readonly spare = new Set<T>();

  /** Counts a write, whether or not it fits. */
  enter(write: T): void {
    this.bytes += write.weight;
    if (this.firmBytes + write.weight <= FIRM_BYTES) this.firmBytes += write.weight;
    else this.spare.add(write);
  }

  leave(write: T): void {
    this.bytes -= write.weight;
    if (!this.spare.delete(write)) this.firmBytes -= write.weight;
  }

  /** Stops counting a write that is about to leave. */
  turnAway(write: T): void {
    this.leave(write);
    write.weight = 0;
  }

  /** The writes that must leave for one that has just entered, or `undefined` if it must itself. */
  makeWay({ ns, isData }: T): T[] | undefined {
    const leaving: T[] = [];
    let excess = this.bytes - ALL_BYTES;
    for (const other of excess > 0 ? this.spare : []) {
      if (excess <= 0 || (other.ns === ns && other.isData === isData)) break;
      excess -= other.weight;
      leaving.push(other);
    }
    return excess > 0 ? undefined : leaving;
  }
}

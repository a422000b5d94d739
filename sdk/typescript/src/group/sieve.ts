/**
 * Finds what a worker rejects in a batch, by giving it the halves. Each namespace's pieces stay in order, and all of
 * them are given before anything newer is read.
 */

import { cutAt, cutsOf, isWork, type Piece } from "../app-pieces.js";

export class Sieve {
  inHand: Piece[] = [];
  private waiting: Piece[][] = [];

  /** Takes what has been read. A write that was rejected before gets a batch of its own, after the other namespaces. */
  push(pieces: Piece[]): void {
    const [suspects, first, lone, last] = [new Set<string>(), [] as Piece[], [] as Piece[][], [] as Piece[]];
    for (const piece of pieces) {
      if (piece.tries) {
        const [cut] = cutsOf(piece);
        const [suspect, ...rest] = cut === undefined ? [piece] : cutAt(piece, cut);
        suspects.add(piece.ns);
        lone.push([suspect]);
        last.push(...rest);
      } else (suspects.has(piece.ns) ? last : first).push(piece);
    }
    this.waiting = this.waiting.concat([first], lone, [last]);
  }

  next(): Piece[] | undefined {
    let pieces: Piece[] | undefined;
    do pieces = this.waiting.shift();
    while (pieces?.length === 0);
    this.inHand = pieces ?? [];
    return pieces;
  }

  /** Whether the last batch is only the notice of a dead letter, and has had the last of its `tries`. */
  holdsSpentNotice(tries: number): boolean {
    return (
      this.inHand.length === 1 && this.inHand.every((one) => !isWork(one) && (one.tries ?? 0) + 1 >= tries)
    );
  }

  /**
   * The last batch is rejected. Returns the one write or notice that is to blame, once that is known. No later piece of
   * its namespace is given then.
   */
  reject(): Piece | undefined {
    const [pieces, [piece]] = [this.inHand, this.inHand];
    const namespaces = [...new Set(pieces.map(({ ns }) => ns))];
    if (namespaces.length > 1) {
      const early = new Set(namespaces.slice(0, namespaces.length >> 1));
      this.waiting.unshift(...[true, false].map((is) => pieces.filter(({ ns }) => early.has(ns) === is)));
    } else if (pieces.length > 1) {
      this.waiting.unshift(pieces.slice(0, pieces.length >> 1), pieces.slice(pieces.length >> 1));
    } else if (piece) {
      const cuts = cutsOf(piece);
      if (cuts.length === 0 && (isWork(piece) || piece.notice)) {
        this.waiting = this.waiting.map((later) => later.filter(({ ns }) => ns !== piece.ns));
        return piece;
      }
      // One that only moves a place has nothing in it to blame.
      const halves = cuts.length > 0 ? cutAt(piece, cuts[(cuts.length - 1) >> 1]!) : [piece];
      this.waiting.unshift(...halves.map((half) => [half]));
    }
    return undefined;
  }
}

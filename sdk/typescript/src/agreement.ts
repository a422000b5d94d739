/** Whether so many answers have contradicted the client that it is no longer one node's fault. */

/** It takes an answer for each known node, within these bounds. */
const [FEWEST, MOST] = [2, 3];

export class Agreement {
  private answers = 0;
  private readonly urls = new Set<string | undefined>();

  /** Counts an answer from `url`. One node is never enough while the client knows of another. */
  isReachedWith(url: string | undefined, known: number): boolean {
    this.urls.add(url);
    return ++this.answers >= Math.min(MOST, Math.max(FEWEST, known)) && this.urls.size >= Math.min(2, known);
  }
}

/**
 * A group's dead-letter namespace, which records all that the group goes past without having dealt with it.
 *
 * A recovery can lose a letter and keep its entry. So each namespace's place comes with a note of its last letter.
 *
 * Groups may read each other's letters. A letter that quotes one says so, and is never quoted in turn.
 */

import { letterId } from "../app-notes.js";
import type { Piece } from "../app-pieces.js";
import { bare, isError, markAt, NO_ANSWER } from "../app-starts.js";
import type { Client } from "../client.js";
import { type Place, printPlace } from "../feed.js";
import type { Entry } from "../format/page.js";
import { parseId, printId, type Signer } from "../format/write.js";
import { NO_ENTRY } from "../lane.js";
import { upTo } from "../lineage.js";
import { ReadError, saved, type Written } from "../outcome.js";
import { isUnused } from "../writes.js";

/** A longer payload might not fit one letter as JSON text, so it goes as Base64, in parts of the second size. */
const TEXT_BYTES = 128 << 10;
const PART_BYTES = 512 << 10;

/** How long a worker that starts waits to learn whether its dead-letter namespace exists. */
const CHECK_MS = 3000;

const utf8 = new TextDecoder("utf-8", { ignoreBOM: true, fatal: true });
const base64 = (bytes: Uint8Array) => btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));

function textOf(data: Uint8Array): string | undefined {
  try {
    return utf8.decode(data);
  } catch {
    return undefined;
  }
}

interface Letter {
  seq: number;
  kind: string;
  part?: number;
  /** A letter that quotes a letter holds the name of its own write, which no copy of the payload has. */
  quotes_letter?: string | undefined;
}

/** An entry's payload, if that has the form of a letter. */
function asLetter({ data }: Entry): Record<string, unknown> | undefined {
  try {
    const letter = JSON.parse(utf8.decode(data)) as Record<string, unknown>;
    return ["group", "error", "ns"].every((field) => typeof letter[field] === "string") ? letter : undefined;
  } catch {
    return undefined;
  }
}

function lettersOf(entry: Entry): Letter[] {
  const [{ ns, seq, time, kind, signer, batch, data }, quoted] = [entry, asLetter(entry)];
  const name = quoted?.quotes_letter;
  if (typeof name === "string" && !/\p{Surrogate}/u.test(name) && printId(parseId(name, 0)) === entry.id)
    return [];
  const place = { ns, seq, time, kind, signer, batch, quotes_letter: quoted && "" };
  if (kind !== "data") return [place];
  const text = data.length <= TEXT_BYTES ? textOf(data) : undefined;
  const parts = Math.ceil(data.length / PART_BYTES);
  const whole = parts <= 1 && (text === undefined ? { data_b64: base64(data) } : { data: text });
  if (whole) return [{ ...place, ...whole }];
  return Array.from({ length: parts }, (_, at) => ({
    ...place,
    data_b64: base64(data.subarray(at * PART_BYTES, (at + 1) * PART_BYTES)),
    part: at + 1,
    parts,
  }));
}

/** The number of the letter that has a write's name. An earlier letter may have had other words for the error. */
const numberIn = (written: Written): number =>
  written.outcome === "refused" && written.reason === "conflict" ? written.at : saved(written);

/** Whatever keeps the note of one namespace's last letter. */
export type Noted = Pick<Piece, "letter">;

export class DeadLetters {
  constructor(
    private readonly client: Client,
    private readonly ns: string,
    private readonly group: string,
    private readonly key: Signer,
  ) {}

  /** A namespace that does not answer passes, since only a bad entry needs it, and waits for it. */
  async check(source: string): Promise<void> {
    if (this.ns === source || this.ns === this.group)
      throw new TypeError("dead letters need a namespace of their own: create one");
    try {
      if ((await this.client.size(this.ns, { timeoutMs: CHECK_MS })) === 0)
        throw new TypeError("the dead-letter namespace does not exist: create it");
    } catch (error) {
      if (!isError(error, ...NO_ANSWER)) throw error;
      console.warn(
        "the dead-letter namespace does not answer: until it does, a bad entry holds up its own namespace",
      );
    }
  }

  /** The note of a namespace's last letter, if it is among these places. */
  noteIn(places: Map<string, Place>, ns: string): Noted["letter"] {
    const id = letterId(this.ns, ns);
    return places.has(id) ? [id, places.get(id)!] : undefined;
  }

  /**
   * Throws if a recovery may have lost letters for the entries up to `place`. A seek to a plain number accepts that.
   * Otherwise it brings their note into the present era.
   */
  async checkNote(noted: Noted, ns: string, place: Place): Promise<void> {
    const [[id, note] = [], era] = [noted.letter, this.client.knownEra(this.ns)];
    if (!note?.seq || (note.era ?? 0) >= era) return;
    const held = (why: string) => new ReadError("held", ns, { at: place.seq, why });
    let { seq } = note;
    try {
      await this.look({ resume: printPlace(this.ns, bare(seq, note.era)), to: seq + 1 });
    } catch (error) {
      if (!(error instanceof ReadError) || error.code === "stopped") throw error;
      if (!["trimmed", "diverged", "not_reader"].includes(error.code))
        throw held(`its dead letters cannot be checked after a recovery: ${error.message}`);
      if (error.code !== "trimmed" && place.root) {
        const cure = `seek to an earlier number to try them again, or to ${printPlace(ns, bare(place.seq, place.era))} to go on without them`;
        throw held(
          `a recovery of ${this.ns} may have lost dead letters for the entries up to there: ${cure}`,
        );
      }
      if (error.code !== "trimmed") seq = 0;
    }
    noted.letter = [id!, markAt(seq, era)];
  }

  /**
   * Records a piece's entries or its notice, in order. Each letter is named for what it records, so that a worker which
   * takes over adds no second one. Once all are there, the note moves to the last.
   *
   * A key that may not read cannot see whether an earlier letter is trimmed. Its names therefore hold the note, so they
   * stay the same until the group has gone past the piece, and are new if it comes back.
   */
  async record(keeper: Noted, { ns, entries, notice, before, after }: Piece, error: string): Promise<void> {
    const { group } = this;
    if (ns === this.ns) throw new Error("the group reads its own dead letters");
    const noted = { letter: keeper.letter };
    const since = (await this.mayRead())
      ? undefined
      : `${noted.letter?.[1].seq ?? 0}@${noted.letter?.[1].era ?? 0}`;
    for (const letter of [...entries.flatMap(lettersOf), ...(notice ? [notice] : [])]) {
      const era = upTo(after.lineage ?? [], letter.seq).at(-1)?.era ?? after.era ?? 0;
      const id = `${group} ${ns} ${letter.kind} ${letter.seq}@${era} ${"part" in letter ? letter.part : 0}`;
      const seq = await this.keep(id, since, { ...letter, group, error, era: era || undefined });
      const present = this.client.knownEra(this.ns);
      // The answer has told the client of any recovery, which the new note must not hide.
      await this.checkNote(noted, ns, before);
      noted.letter = [letterId(this.ns, ns), markAt(Math.max(seq, noted.letter?.[1].seq ?? 0), present)];
    }
    keeper.letter = noted.letter;
  }

  private async mayRead(): Promise<boolean> {
    try {
      await this.look({ from: 1, to: 1 });
      return true;
    } catch (error) {
      if (!(error instanceof ReadError) || ["timeout", "stopped"].includes(error.code)) throw error;
      return error.code !== "not_reader";
    }
  }

  /**
   * Sees to it that the namespace has a letter of this name, and gives its number. A name stays taken once its letter is
   * trimmed, so the next letter is named after that one. A key that may not read gives the note as `since`.
   */
  private async keep(name: string, since: string | undefined, letter: object): Promise<number> {
    const { client, ns, key } = this;
    for (let id = since ? `${name} since ${since}` : name; ;) {
      const text = JSON.stringify(letter, (field, value: unknown) =>
        field === "quotes_letter" && value === "" ? id : value,
      );
      const asked = await client.write(ns, text, { key, id, expectSeq: NO_ENTRY });
      if (isUnused(asked)) return numberIn(await client.write(ns, text, { key, id }));
      const at = numberIn(asked);
      if (since) return at;
      try {
        await this.look({ from: at, to: at });
        return at;
      } catch (error) {
        if (!isError(error, "trimmed")) throw error;
      }
      id = `${name} after ${at}`;
    }
  }

  private async look(range: { from?: number; resume?: string; to: number }): Promise<void> {
    const reader = await this.client.read(this.ns, { ...range, key: this.key });
    await reader.batches().next();
    reader.close();
  }
}

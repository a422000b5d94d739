/** A group's dead-letter namespace, which records all that the group goes past without having dealt with it. */

import type { Piece } from "../app-pieces.js";
import { isError } from "../app-starts.js";
import type { Client } from "../client.js";
import type { Entry } from "../format/page.js";
import type { Signer } from "../format/write.js";
import { NO_ENTRY } from "../lane.js";
import { upTo } from "../lineage.js";
import { saved, type Written } from "../outcome.js";
import { isUnused } from "../writes.js";

/** A longer payload might not fit one letter as JSON text, so it goes as Base64, in parts of the second size. */
const TEXT_BYTES = 128 << 10;
const PART_BYTES = 512 << 10;

const utf8 = new TextDecoder("utf-8", { ignoreBOM: true, fatal: true });
const base64 = (bytes: Uint8Array) => btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));

function textOf(data: Uint8Array): string | undefined {
  try {
    return utf8.decode(data);
  } catch {
    return undefined;
  }
}

function lettersOf({
  ns,
  seq,
  time,
  kind,
  signer,
  batch,
  data,
}: Entry): { seq: number; kind: string; part?: number }[] {
  const place = { ns, seq, time, kind, signer, batch };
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

/** The number of the letter that has a write's name. It is 0 if the write only asked, and there is none. */
function numberIn(written: Written): number {
  if (isUnused(written)) return 0;
  // An earlier letter may have had other words for the error.
  return written.outcome === "refused" && written.reason === "conflict" ? written.at : saved(written);
}

export class DeadLetters {
  constructor(
    private readonly client: Client,
    private readonly ns: string,
    private readonly group: string,
    private readonly key: Signer,
  ) {}

  async check(source: string): Promise<void> {
    if (this.ns === source || this.ns === this.group)
      throw new TypeError("dead letters need a namespace of their own: create one");
    if ((await this.client.size(this.ns, {})) === 0)
      throw new TypeError("the dead-letter namespace does not exist: create it");
  }

  /**
   * Records a piece's entries or its notice, in order. Each letter is named for what it records, so that a worker which
   * takes over adds no second one.
   */
  async record({ ns, entries, notice, after }: Piece, error: string): Promise<void> {
    const { group } = this;
    if (ns === this.ns) throw new Error("the group reads its own dead letters");
    for (const letter of [...entries.flatMap(lettersOf), ...(notice ? [notice] : [])]) {
      const era = upTo(after.lineage ?? [], letter.seq).at(-1)?.era ?? after.era ?? 0;
      const id = `${group} ${ns} ${letter.kind} ${letter.seq}@${era} ${"part" in letter ? letter.part : 0}`;
      await this.keep(id, JSON.stringify({ ...letter, group, error, era: era || undefined }));
    }
  }

  /**
   * Sees to it that the namespace has a letter of this name. A name stays taken once its letter is trimmed, so the next
   * letter is named after that one. A key that may not read takes every earlier letter for trimmed.
   */
  private async keep(name: string, text: string): Promise<void> {
    const { client, ns, key } = this;
    let id = name;
    for (let at; (at = numberIn(await client.write(ns, text, { key, id, expectSeq: NO_ENTRY })));) {
      try {
        for await (const entry of await client.read(ns, { from: at, to: at, key }))
          if (entry.seq === at) return;
      } catch (error) {
        if (!isError(error, "trimmed", "not_reader")) throw error;
      }
      id = `${name} after ${at}`;
    }
    numberIn(await client.write(ns, text, { key, id }));
  }
}

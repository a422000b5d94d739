/**
 * Borsh, as codecs that are put together the way docs/formats.md writes its types.
 *
 * Decoding throws only `DecodeError`, and allocates in proportion to its input. A `u64` is a number,
 * which rounds past 2^53, so whatever a user may fill with such values is hashed from its bytes.
 */

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";

/** A digest as 32 one-byte characters: cheap to make, and compared with `===`. */
export type Hash = string & { readonly __hash: unique symbol };

export class DecodeError extends Error {
  override name = "DecodeError";
}

export class Input {
  constructor(
    readonly bytes: Uint8Array,
    public at = 0,
  ) {}

  get isEmpty(): boolean {
    return this.at === this.bytes.length;
  }

  /** Passes over `length` bytes, and returns where they start. */
  skip(length: number): number {
    const start = this.at;
    if (length > this.bytes.length - start) throw new DecodeError("the bytes end too soon");
    this.at += length;
    return start;
  }

  take(length: number): Uint8Array {
    return this.bytes.subarray(this.skip(length), this.at);
  }

  u8(): number {
    return this.bytes[this.skip(1)]!;
  }

  /** A variant's number, below `count`. */
  choice(count: number): number {
    const number = this.u8();
    if (number >= count) throw new DecodeError(`there is no variant ${number}`);
    return number;
  }

  u32(): number {
    const { bytes } = this;
    const at = this.skip(4);
    return (bytes[at]! | (bytes[at + 1]! << 8) | (bytes[at + 2]! << 16) | (bytes[at + 3]! << 24)) >>> 0;
  }
}

/** Below this, a loop copies faster than making a view does. */
const SHORT_BYTES = 64;

export class Output {
  bytes: Uint8Array<ArrayBuffer> = new Uint8Array(1024);
  at = 0;

  /** Makes room for `length` bytes, and returns where they go. */
  protected claim(length: number): number {
    const start = this.at;
    this.at += length;
    if (this.at > this.bytes.length) {
      const old = this.bytes;
      this.bytes = new Uint8Array(Math.max(this.at, 2 * old.length));
      this.bytes.set(old);
    }
    return start;
  }

  u8(value: number): this {
    const at = this.claim(1);
    this.bytes[at] = value;
    return this;
  }

  u32(value: number): this {
    const at = this.claim(4);
    for (let byte = 0; byte < 4; byte++) this.bytes[at + byte] = value >>> (8 * byte);
    return this;
  }

  u64(value: number): this {
    return this.u32(value).u32(value / 2 ** 32);
  }

  raw(source: Uint8Array, from = 0, to = source.length): this {
    const at = this.claim(to - from);
    const { bytes } = this;
    if (to - from > SHORT_BYTES) bytes.set(source.subarray(from, to), at);
    else for (let byte = from; byte < to; byte++) bytes[at + byte - from] = source[byte]!;
    return this;
  }

  hash(hash: Hash): this {
    const at = this.claim(32);
    const { bytes } = this;
    for (let byte = 0; byte < 32; byte++) bytes[at + byte] = hash.charCodeAt(byte);
    return this;
  }

  put<T>(codec: Codec<T>, value: T): this {
    codec.write(this, value);
    return this;
  }

  /** Returns a copy of what was written, and starts afresh. */
  drain(): Uint8Array<ArrayBuffer> {
    const bytes = this.bytes.slice(0, this.at);
    this.at = 0;
    return bytes;
  }
}

export interface Codec<T> {
  read(input: Input): T;
  write(output: Output, value: T): void;
}
export type Value<C> = C extends Codec<infer T> ? T : never;
type Fields = Record<string, Codec<unknown>>;
type Values<F extends Fields> = { [Name in keyof F]: Value<F[Name]> };
type Variant<V extends Record<string, Fields>> = { [K in keyof V]: { kind: K } & Values<V[K]> }[keyof V];

const scratch = new Output();

export function encode<T>(codec: Codec<T>, value: NoInfer<T>): Uint8Array<ArrayBuffer> {
  scratch.at = 0;
  return scratch.put(codec, value).drain();
}

export function decode<T>(codec: Codec<T>, bytes: Uint8Array): T {
  const input = new Input(bytes);
  const value = codec.read(input);
  if (!input.isEmpty) throw new DecodeError("bytes are left over");
  return value;
}

function whole(value: number, bits: number): number {
  if (Number.isInteger(value) && value >= 0 && value < 2 ** bits) return value;
  throw new RangeError(`${value} is not a whole number from 0 to 2^${bits} - 1`);
}

export const u8: Codec<number> = { read: (i) => i.u8(), write: (o, v) => o.u8(whole(v, 8)) };
export const u16: Codec<number> = {
  read: (i) => i.u8() + 256 * i.u8(),
  write: (o, v) => o.u8(whole(v, 16)).u8(v >> 8),
};
export const u32: Codec<number> = { read: (i) => i.u32(), write: (o, v) => o.u32(whole(v, 32)) };
export const u64: Codec<number> = {
  read: (i) => i.u32() + 2 ** 32 * i.u32(),
  write: (o, v) => o.u64(whole(v, 64)),
};
export const exactU64: Codec<bigint> = {
  read: (i) => BigInt(i.u32()) + (BigInt(i.u32()) << 32n),
  write: (o, v) => o.u32(Number(v & 0xffffffffn)).u32(Number((v >> 32n) & 0xffffffffn)),
};
export function checkFlag(value: unknown): boolean {
  if (typeof value === "boolean") return value;
  throw new TypeError(`a flag is true or false, not of type ${typeof value}`);
}
export const bool: Codec<boolean> = {
  read: (i) => i.choice(2) === 1,
  write: (o, v) => o.u8(checkFlag(v) ? 1 : 0),
};
export const bytes: Codec<Uint8Array> = {
  read: (i) => i.take(i.u32()),
  write: (o, v) => o.u32(v.length).raw(v),
};
export const hash: Codec<Hash> = {
  read: (i) => String.fromCharCode(...i.take(32)) as Hash,
  write: (o, v) => o.hash(v),
};

export const fixed = (length: number): Codec<Uint8Array> => ({
  read: (i) => i.take(length),
  write: (o, v) => o.raw(v),
});

/** `length` bytes, held as lower-case hexadecimal. */
export function hex(length: number, what: string): Codec<string> {
  const form = new RegExp(`^[0-9a-fA-F]{${2 * length}}$`);
  return {
    read: (i) => bytesToHex(i.take(length)),
    write(output, text) {
      if (!form.test(text)) {
        throw new TypeError(`${JSON.stringify(text)} is not ${what}: give ${2 * length} hexadecimal digits`);
      }
      output.raw(hexToBytes(text));
    },
  };
}

const utf8 = { in: new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }), out: new TextEncoder() };
export const toBytes = (data: string | Uint8Array): Uint8Array =>
  typeof data === "string" ? utf8.out.encode(data) : data;

export const string: Codec<string> = {
  read(input) {
    const text = bytes.read(input);
    try {
      return utf8.in.decode(text);
    } catch {
      throw new DecodeError("a string is not UTF-8");
    }
  },
  write(output, text) {
    if (typeof text !== "string") throw new TypeError(`a name is a string, not of type ${typeof text}`);
    bytes.write(output, toBytes(text));
  },
};

export const option = <T>(codec: Codec<T>): Codec<T | null> => ({
  read: (i) => (bool.read(i) ? codec.read(i) : null),
  write: (o, v) => (v === null ? o.u8(0) : o.u8(1).put(codec, v)),
});

export const list = <T>(codec: Codec<T>): Codec<T[]> => ({
  read(input) {
    const values = [];
    for (let count = input.u32(); count > 0; count--) values.push(codec.read(input));
    return values;
  },
  write(output, values) {
    output.u32(values.length);
    for (const value of values) codec.write(output, value);
  },
});

export function struct<F extends Fields>(fields: F): Codec<Values<F>> {
  const all = Object.entries(fields);
  return {
    read(input) {
      const value: Record<string, unknown> = {};
      for (const [name, codec] of all) value[name] = codec.read(input);
      return value as Values<F>;
    },
    write(output, value) {
      for (const [name, codec] of all) codec.write(output, value[name]);
    },
  };
}

/** Variants without fields, held as their names. */
export const oneOf = <const Name extends string>(...names: Name[]): Codec<Name> => ({
  read: (i) => names[i.choice(names.length)]!,
  write(output, name) {
    if (!names.includes(name))
      throw new TypeError(`${JSON.stringify(name)} is not one of ${names.join(", ")}`);
    output.u8(names.indexOf(name));
  },
});

/** Variants, numbered in the order given, and held as `{kind, ...fields}`. */
export function variants<V extends Record<string, Fields>>(all: V): Codec<Variant<V>> {
  const kinds = oneOf(...Object.keys(all));
  const bodies = new Map(Object.entries(all).map(([kind, fields]) => [kind, struct(fields)]));
  return {
    read(input) {
      const kind = kinds.read(input);
      return { kind, ...bodies.get(kind)!.read(input) } as Variant<V>;
    },
    write(output, value) {
      const kind = value.kind as string;
      output.put(kinds, kind).put(bodies.get(kind)!, value);
    },
  };
}

/** A value that is checked by `codec` and held as its encoding. */
export const encoded = (codec: Codec<unknown>): Codec<Uint8Array> => ({
  read(input) {
    const start = input.at;
    codec.read(input);
    return input.bytes.subarray(start, input.at);
  },
  write: (o, v) => o.raw(v),
});

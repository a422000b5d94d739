/** Secret keys, and what a key can sign with no network: invitations and tokens. */

import { ed25519 } from "@noble/curves/ed25519.js";
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { base64urlnopad } from "@scure/base";
import { checkFlag, type Codec, decode, encode, u64 } from "./format/codec.js";
import { digitsOf, parseKey, printKey } from "./format/printed.js";
import { isPoint, isUsable, message } from "./format/signature.js";
import { Invitation, type Query, Ticket, Token } from "./format/types.js";
import { invitationDigest, type Signer, tokenDigest } from "./format/write.js";
import { only } from "./options.js";

/** What comes before the seed in an Ed25519 key's PKCS #8 form. */
const PKCS8 = hexToBytes("302e020100300506032b657004220420");

const HMAC: HmacKeyGenParams = { name: "HMAC", hash: "SHA-512" };

/** An Ed25519 key that WebCrypto holds. Code can sign with it, and cannot read it. */
export class Key implements Signer {
  /** The public key, as 64 hexadecimal digits. */
  readonly public: string;

  /** Whether this platform gives the same signature each time. It is found out at the first batch. */
  private isSteady: boolean | undefined;

  /** `secret` and `salter` can be stored in IndexedDB or sent to a worker, and stay unreadable there. */
  constructor(
    readonly secret: CryptoKey,
    publicKey: string,
    readonly salter?: CryptoKey,
  ) {
    this.public = parseKey(publicKey);
  }

  /** The public key with a checksum, for people to copy. */
  get printed(): string {
    return printKey(this.public);
  }

  static async generate(): Promise<Key> {
    const pair = await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]);
    const { privateKey, publicKey } = pair;
    const raw = new Uint8Array(await crypto.subtle.exportKey("raw", publicKey));
    return new Key(privateKey, bytesToHex(raw), await crypto.subtle.generateKey(HMAC, false, ["sign"]));
  }

  /** `seed` is 32 bytes, or their hexadecimal digits as a key file holds them. */
  static async fromSeed(seed: Uint8Array | string): Promise<Key> {
    const digits = typeof seed === "string" ? seed.trim() : bytesToHex(seed);
    if (!/^[0-9a-f]{64}$/i.test(digits))
      throw new TypeError("a seed is 64 hexadecimal digits and nothing else");
    const pkcs8 = new Uint8Array(concatBytes(PKCS8, hexToBytes(digits)));
    const secret = await crypto.subtle.importKey("pkcs8", pkcs8, "Ed25519", false, ["sign"]);
    const salter = await crypto.subtle.importKey("raw", pkcs8, HMAC, false, ["sign"]);
    return new Key(secret, bytesToHex(ed25519.getPublicKey(hexToBytes(digits))), salter);
  }

  async sign(signed: Uint8Array<ArrayBuffer>): Promise<Uint8Array> {
    return new Uint8Array(await crypto.subtle.sign("Ed25519", this.secret, signed));
  }

  /** A signature, as in other clients, unless the platform randomizes those, as Safari does. */
  async salt(signed: Uint8Array<ArrayBuffer>): Promise<Uint8Array> {
    const signature = await this.sign(signed);
    this.isSteady ??= equalBytes(signature, await this.sign(signed));
    if (this.isSteady || !this.salter) return signature;
    return new Uint8Array(await crypto.subtle.sign(HMAC, this.salter, signed));
  }
}

/** Lists up to this long get the full test for a real key, which takes over a millisecond a key. */
const FULLY_CHECKED_KEYS = 16;

/**
 * Throws unless every key can be a public key, so that a secret one never reaches the log. The command
 * line's secrets are never points of the curve. Of other strings, 15 in 16 fail the full test.
 */
export function checkPublic(keys: string[]): void {
  const isReal = (key: string) =>
    isPoint(key) && (keys.length > FULLY_CHECKED_KEYS || ed25519.Point.fromHex(key).isTorsionFree());
  // A key that is misspelt or weak is left to the rules of form.
  const at = keys.map(digitsOf).findIndex((key) => key !== undefined && isUsable(key) && !isReal(key));
  if (at >= 0) {
    throw new TypeError(
      `key ${at + 1} of ${keys.length} is a secret key or has a wrong digit: give the public key`,
    );
  }
}

export interface Terms {
  /** Milliseconds since the Unix epoch, by the network's clock: see `Client.time`. */
  expires: number;
  /** Whether the guest may also read. */
  mayRead?: boolean;
  /** Whether the ID is that of an app's catalog, and the invitation is for all the app's namespaces. */
  app?: boolean;
}

/** Lets `guest` into the namespace with this ID at its first write. `issuer` must rank as an inviter then. */
export async function invite(issuer: Signer, ns: string, guest: string, terms: Terms): Promise<string> {
  only(terms, "expires", "mayRead", "app");
  const scope = { mayRead: terms.mayRead ?? false, app: checkFlag(terms.app ?? false) ? ns : undefined };
  // The top 16 bits of an invitation's expiry hold its version, which is 1.
  const expires = 2 ** 48 + Math.max(0, Math.min(terms.expires, 2 ** 48 - 1));
  const signature = await issuer.sign(
    message("invitation", invitationDigest(ns, guest, scope, encode(u64, expires))),
  );
  return base64urlnopad.encode(encode(Invitation, { issuer: issuer.public, ...scope, expires, signature }));
}

/** Lets its holder read the namespace with this ID as `reader`, until `expires`: at most an hour ahead. */
export async function token(reader: Signer, ns: string, expires: number): Promise<string> {
  return base64urlnopad.encode(encode(Token, await signToken(reader, ns, expires)));
}

/** With a query, it gives whoever carries it nothing else. */
export async function signToken(reader: Signer, ns: string, expires: number, query?: Query): Promise<Token> {
  const signature = await reader.sign(message("token", tokenDigest(ns, expires, query)));
  const scope = query ? "sent" : "any";
  // A signer's faulty answer must throw here, and not when the request is sent.
  return decode(Token, encode(Token, { scope, key: parseKey(reader.public), expires, signature }));
}

function parse<T>(codec: Codec<T>, text: string, what: string): T {
  try {
    return decode(codec, base64urlnopad.decode(text.trim()));
  } catch (cause) {
    throw new TypeError(`this is not ${what}: copy all of it, as it was issued`, { cause });
  }
}

export const parseInvitation = (text: string): Invitation => parse(Invitation, text, "an invitation");
export const parseToken = (text: string): Token => parse(Token, text, "a token");
export const parseTicket = (text: string): Uint8Array => parse(Ticket, text, "a ticket");

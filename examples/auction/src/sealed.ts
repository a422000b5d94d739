/**
 * Sealed bids, encrypted to the auctioneer with HPKE (RFC 9180). Nodes and rivals see who bid and when,
 * and not how much. The log still proves that each bid came before the close.
 */

import { Aes128Gcm, CipherSuite, DhkemP256HkdfSha256, HkdfSha256 } from "@hpke/core";
import type { Entry } from "keelway";

const suite = new CipherSuite({
  kem: new DhkemP256HkdfSha256(),
  kdf: new HkdfSha256(),
  aead: new Aes128Gcm(),
});

/** A bid opens only for its own lot and bidder, so a rival gains nothing by copying it. */
const context = (ns: string, bidder: string) => new TextEncoder().encode(`sealed bid ${ns} ${bidder}`).buffer;

export const newSeal = (): Promise<CryptoKeyPair> => suite.kem.generateKeyPair();

/** Every amount takes 8 bytes, so that a bid's length says nothing. */
export async function seal(to: CryptoKey, ns: string, bidder: string, amount: bigint): Promise<Uint8Array> {
  const plain = new DataView(new ArrayBuffer(8));
  plain.setBigUint64(0, amount);
  const { enc, ct } = await suite.seal({ recipientPublicKey: to, info: context(ns, bidder) }, plain.buffer);
  return new Uint8Array([...new Uint8Array(enc), ...new Uint8Array(ct)]);
}

/** The amount, unless the entry is no sealed bid by its signer. */
export async function unseal(
  recipientKey: CryptoKeyPair,
  { ns, signer, data }: Entry,
): Promise<bigint | undefined> {
  const [enc, ct] = [data.slice(0, suite.kem.encSize).buffer, data.slice(suite.kem.encSize).buffer];
  try {
    return new DataView(await suite.open({ recipientKey, enc, info: context(ns, signer) }, ct)).getBigUint64(
      0,
    );
  } catch {
    return undefined;
  }
}

/**
 * Keeps the owner who repeats a lost revocation in a catalog from lending it an owner's rank in the app. Such a repeat
 * lists one more key, which nobody holds and which names the rank of the first signer.
 */

import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";

/** By rank: an inviter of the catalog alone, one that also invites to the app, and an admin. */
export const MARKS: readonly string[] = [
  "Keelway: only a host revoked itk",
  "Keelway: an inviter revoked it b",
  "Keelway: an admin revoked thesec",
].map((text) => bytesToHex(utf8ToBytes(text)));

/** The rank that a revocation of these keys has, if its signer has `rank`. */
export function rankOfRevocation(keys: string[], rank: number): number {
  const marked = MARKS.findIndex((mark) => keys.includes(mark));
  return marked < 0 ? rank : Math.min(marked, rank);
}

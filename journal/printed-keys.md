# Keys that are printed with a checksum

## The problem

A public key was 64 hexadecimal digits. [The test for a real key](secret-or-public.md) lets one mistyped key in sixteen pass, and [no test of the bytes can do better](bugs/wrong-key-passes.md).
A grant to such a key is saved and helps nobody. A rotation to one loses the namespace.

That file concluded that a checksum needs bare digits to be refused. That was too strict. Slips come from people, and a person copies what was printed. So it is enough that printed keys have a checksum, and programs can go on passing digits.

## Options

| Encoding | Characters | Catches | Why, or why not |
|---|--:|---|---|
| A checksum in the case of the digits, as in EIP-55 | 64 | Most slips, unless the case is folded | Lists are documented to ignore case, and it still looks like a secret key |
| Base58Check | about 50 | All but one slip in 2^32 | It is case-sensitive, and has no prefix by which to know it |
| Digits and a CRC | 72 | Bursts of 32 bits | It would be our own format, and its first 64 digits would pass alone |
| **Bech32m (BIP 350), with the prefix `kw`** | 61 | Any four wrong characters, and all but one in a billion of the rest | Chosen. It ignores case and is safe in a URL. Rust has the `bech32` crate, and TypeScript's `@scure/base` was a dependency already |

Both clients take only the one spelling that they print, in any case. The Rust decoder by itself also takes the older Bech32 checksum and any padding, so the key is encoded again and compared.
The test tries every wrong, extra, missing and swapped character, and every shorter text, of four keys.

## Where each form appears

`FromStr` takes both, so every flag, setting, URL and HTTP parameter does.

The first plan made `Display` print the new form. But a data folder's label, the names of a node's notes and of tickets, and the URLs in the roster are all made with it, and released data holds them. So `Display` and JSON keep the digits, and text for people calls `printed()`.
A URL's `#KEY` is printed as digits for the same reason, and since clients of 0.4.0 read it. A wrong digit there fails the TLS handshake.

`read` shortens a key to its first 11 characters, so that it can be matched with `key list`. The words in an entry's JSON keep the digits, because programs may compare them.

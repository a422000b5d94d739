# The TypeScript client

## Its own code, not the Rust client as WebAssembly
A key must be non-extractable, so signing is an asynchronous WebCrypto call either way. A second implementation from docs/formats.md also tests
that page and the vectors. The cost is that the client's decisions are written twice; `conformance/` holds both to one set of scenarios.

## The library that said ZIP-215 and wasn't
`@noble/curves` 1.9.8 with `{zip215: true}` gave the wrong answer on 6 of the 57 cases in `vectors/signatures.json`. It hashes `R` as it would encode it,
not as it was sent, so it rejects a valid signature whose `R` has another spelling. One member could then have made a certificate that every
node accepts and every browser calls a lie. Version 2.5.2 gets all 57 right, and is the lowest that the package allows. Only the vectors showed it.

## Verifying certificates

| One Ed25519 check, awaited one at a time | Time |
|---|---|
| `@noble/curves` 1.9.8 | 3,190 µs, on the main thread |
| WebCrypto | 268 µs, on another |

A certificate has at least two signatures, so JavaScript alone would allow about 150 batches a second and nothing else. WebCrypto's rule is
stricter than ZIP-215 (trap 1), but only stricter: if the equation holds without the cofactor, it holds with it. So WebCrypto goes first, and the library
judges only what WebCrypto rejects. Keys of small order are refused before either.

## Reading is five hashes an entry
The payload, the digest, the write, the leaf and on average one inner node. At 200,000 entries a second there are 5 µs for all of it.

| SHA-256 of 100 bytes in Node 20 | Time |
|---|---|
| `@noble/hashes` 1.8 | 4.23 µs |
| `@chainsafe/as-sha256` (WebAssembly) | 2.44 µs |
| `crypto.hash` to a `Buffer` | 1.92 µs |
| `hash-wasm` | 1.43 µs |
| `crypto.hash` to a one-byte string | 0.60 µs |

We expected WebAssembly to win by sparing the native call. The cost was the result's buffer, not the call. So a hash is a string of 32 one-byte
characters throughout, which also compares with `===`. Hashes are taken from ranges of the page's bytes, and an entry decodes a field only when asked.
The first version built that way read 229,000 to 259,000 entries a second, so worker threads were not tried. Browsers use `@noble/hashes`: WebCrypto's digest is
asynchronous, and WebAssembly needs a looser content security policy.

## Writing
WebCrypto signs in 21 to 23 µs with 1,000 calls in flight, so a non-extractable key costs nothing against the target. One writer reached 20,700 writes a
second, with 121 µs of CPU each over all threads.

All figures are single runs on a 32-core host at a load average of 25 to 40. At a load average over 100, five runs gave 12,300 to 19,500 writes and 155,000
to 243,000 entries a second, so neither target has room to spare on a starved host.

## A blocked thread is not a silent node
In JavaScript a timer can fire before the socket is read: after a long computation, or when a hidden tab wakes. Judged by the wall clock, a healthy node
would be left each time. Version 0.2.0 counted at most 200 ms for each tick of its timer, which a hidden tab slows. [Racing another dial](typescript-links.md) replaced that.

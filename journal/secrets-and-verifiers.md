# Wiping secrets, and the second verifier

## Wiping
`SecretKey` said that it was wiped on drop. The library's key derives `Zeroize`, which only offers a method, and it is also `Copy`.
Adding `Drop` to our wrapper would have been half a cure: every write clones its key and moves it through channels and vectors, and
a move leaves the old bytes behind. So the secret now lives once, behind an `Arc`, and clones and moves copy a pointer. The test
installs an allocator that looks for the seed in each freed block. Stack copies inside the library are out of our reach, and the
documents say so.

## The IFMA verifier
Its makers mark it as alpha, and the figures in `docs/performance.md` lean on it. It stays the default where the processor allows,
and `KEELWAY_NO_IFMA` turns it off. That is a variable and no line in `node.toml` because clients verify too, and a Python program
has no settings file. The choice cannot change an outcome while the two agree, so reading it in a pure crate harms no replay.

Random bytes never pass the first check of a signature, so the fuzz target builds signatures from recipes: any secret and nonce,
small-order parts, raw encodings, and one flipped bit. Its first run, on a processor with IFMA, made 51,765 batches of up to 61
signatures in 421 s, and found no difference. That is a short run. It would miss a wrong carry that few values reach.

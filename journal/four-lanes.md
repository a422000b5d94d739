# Checking signatures without IFMA

## The problem

Without IFMA a signature cost a member 18 to 25 µs in a batch, which was three quarters of all its work at the peak. Three members then need 17 cores or more for 300,000 writes a second.
[Cached keys](gathering.md#what-failed) gain only 5 to 8%, and both libraries merge a repeated key's terms already.

The reference, `ed25519-zebra`, has two costs that a batch need not pay. It takes each point's square root alone, in scalar code. It also spreads one point's coordinates over the four lanes, and pays for that in shuffles.
The library that serves IFMA has kernels for AVX-512 and NEON, and none for AVX2.

## The design

`format/signature/lanes/` gives each lane a point of its own. It is safe Rust, apart from the calls that follow the test for the instructions.

| Choice | Why |
|---|---|
| Ten limbs of 25.5 bits, two to a word | Sums and copies move five vectors, not ten |
| Each lane takes a quarter of every multiplier | All lanes then add the same number of points, and digits may have any widths that add up to 32 bits |
| One running sum in place of Pippenger's buckets | Lanes would have to gather and scatter their buckets. Sorted by digit, the points go into one sum that stays in place, and a digit's value costs one addition, not two |
| Weights are signed numbers of 128 bits | Booth's digits then need no extra place |
| The last 224 doublings share the lanes | They belong to one point, so there is no other work for three lanes |

Arithmetic of our own is a risk, which is bounded in three ways. It signs nothing and sees no secret. The reference judges each signature of a batch that it refuses, so a false refusal only costs time.
For a false acceptance, a sum with weights that the forger cannot choose must come out as the identity, and a point with a zero z does not count as that.
The tests hold it against ZIP-215's equation and `curve25519-dalek`, and debug builds check the size of every limb that is multiplied. Nobody else has audited it.

`KEELWAY_NO_IFMA=1` still selects the reference alone, since that is what its users asked for. `KEELWAY_NO_IFMA=avx2` selects this code on a processor with IFMA.

## Measured

These figures are of `786e8e4e`. The table is in µs for each signature, with 200,000 keys and a Zipf skew. Each is the best of nine tries, on a Zen 4 host whose cores were all busy.

| Batch of | 1 | 2 | 4 | 8 | 16 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|---|---|
| The reference | 49 | 43 | 34 | 31 | 28 | 30 | 26 | 27 |
| Four lanes | 122 | 69 | 41 | 28 | 20 | 13 | 12 | 11 |

So batches of fewer than ten stay with the reference. In single runs on 32 cores without IFMA, all nodes' time for a write fell from at least 86.7 µs to 66.3 at 200,000 a second, and from 379 to 336 in the auction on 80 nodes.

## The roofline

A multiplication of four numbers compiles to 340 instructions, of which 102 multiply, and a squaring to 180. In a batch of 256, a signature needs about 57 additions of points and 1.7 roots.
That is about 65,000 instructions with its scalars and its hash, or 6 µs on a core of its own, by estimate. The multiplications take 37% of the profile, the roots 20%, and sorting, gathering and the sums between multiplications 14%.

I guessed at a gain of three times, and got two to two and a half. The likely reason is that this code fills the vector units, so it loses more than the reference does to a busy sibling thread.

| Not built | Estimated gain |
|---|---|
| Remembering each busy key's x, as a hint that the curve's equation checks | 7% of a check, for 8 MB a member |
| Summing the scalars without reducing each product | 3% |
| Sending each R's x with the batch | 15% on followers, for 32 more bytes a write on the links that are the limit between sites |
| Shorter weights | It would weaken the check |

## Eight lanes with IFMA

Signatures were still the largest part of [a member](member-cost.md) with IFMA. The library's batch is built for thousands of signatures, and an auction's jobs hold 16 to 160.
So the same sums now run over a second field, of eight lanes and five limbs, and the library checks only single signatures.

| Choice | Why |
|---|---|
| A multiplication carries its factors, and not its product | The instructions read 52 bits, so a sum of two carried numbers must be carried again anyway |
| Rotations in place of shifts, to multiply by 19 | The compiler made two multiplications of the shifts. This alone took 8% off |
| Weighted scalars are added up unreduced, and challenges are hashed eight at a time | The four lanes gain from these too. They were not timed apart |

`cargo run --release -p keelway-format --example signature_speed` gave these µs for each signature, in two runs in turn on a Zen 4 host whose cores were all busy. A signature alone took 17 to 18.

| Batch of | 4 | 8 | 16 | 32 | 64 | 128 | 512 | 2,048 |
|---|---|---|---|---|---|---|---|---|
| The library | 26, 30 | 14, 15 | 10, 11 | 9.4, 9.5 | 7.0, 8.2 | 6.4, 7.9 | 5.2, 6.3 | 4.0, 4.9 |
| Eight lanes | 19, 17 | 12, 10 | 7.8, 7.8 | 5.9, 5.8 | 4.7, 4.6 | 3.9, 3.9 | 3.6, 3.6 | 3.5, 3.4 |

A signature in a batch of 64 needs about 10 additions and 60 squarings of whole vectors, which is 5,400 IFMA instructions. Zen 4 starts one in a cycle, so the floor is 1.7 µs on a core of its own.
A batch also pays about 50 µs whatever it holds, most of it for the last 240 doublings, which follow each other. So batches begin at five signatures.

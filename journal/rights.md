# Grants that fall

## The problem
A leaked inviter key may have let in 200,000 bidders, and revoking it must be able to void them all. That revocation is also the most urgent write
a namespace ever gets, and it runs on the node's one thread, beside other namespaces' bids. So it may not walk the grants.

## Options
Only the chosen one was built and measured. The others were set aside by argument.

| Option | Why not |
|---|---|
| Delete the fallen grants at once | The cost grows with the number of grants. |
| One grant for each key and role, the first or the latest | A leaked issuer can re-grant honest writers and take them down with it, or the owner cannot rescue a writer by granting it again. |
| Any number of grants for each key | Anybody can own a namespace, and so could make one check scan a list of any length. |
| **At most 4 issuers for each key and role, judged on use** | Chosen. |

A revocation writes one number in the revoked key's row: the last at which its grants are trusted. A check looks the writer up once, and then follows
row numbers, not keys, up at most three links. A grant rests only on grants made before it, so granting a fallen inviter again does not bring its guests back.

## The table
Rows sit in chunks of 4,096 and the index holds 8 bytes for each key, so growing it never moves or rehashes a key. It is one hash table up to 4,096 keys, which keeps
a quiet namespace small, and 256 after that. Equal shards would all double within the same few bulk grants, so their shares of the keys are spread over a factor of two.
The hash is SipHash with a random seed, because whoever grants chooses the keys.

`cargo run --release -p keelway-log --example policy_speed`, one run on a 32-core host with a load average of about 18. Each figure is `judge` and `append` together.
The first three are medians of 2,000, and the fall is one sample.

| Keys | Data write | Grant | Revocation | All keys fall | Slowest single grant | Slowest bulk grant |
|---|---|---|---|---|---|---|
| 10 | 0.33 µs | 0.78 µs | 0.66 µs | 0.58 µs | 11 µs | 2 µs |
| 10,000 | 0.50 µs | 0.79 µs | 0.67 µs | 0.59 µs | 0.3 ms | 2.8 ms |
| 500,000 | 1.28 µs | 1.03 µs | 0.77 µs | 0.96 µs | 0.8 ms | 7.5 ms |
| 4,000,000 | 1.45 µs | 1.23 µs | 1.02 µs | 0.98 µs | 1.1 ms | 15 ms |

A full bulk grant names 16,384 keys, and holds the thread for some milliseconds whatever the table does. During a sale, smaller grants or invitations are kinder.

## Who may revoke
A revocation is for ever, so each rank got the least reach that does its job.

- "Any lower rank" would let a leaked inviter bar every bidder for good. An inviter reaches only keys whose every grant is its own.
- That rule has a hole: the inviter can grant a key that has no rights, and then revoke it. In an open namespace that is every bidder, so there an inviter revokes nobody.
  Elsewhere the hole remains for keys that have no rights yet. Closing it would mean that inviters cannot revoke at all.
- A former owner has no rank, so an admin would outrank it, and could revoke it with `Fall` to topple the other admins. Only owners revoke a key that was ever an owner.

## How it is checked
`keelway-check` has a naive policy that was written from `docs/rights.md` and shares no code with this one. Each run puts 256 random histories of 200 writes through both, and
after every write judges each earlier refusal again. They agreed from the first run, which by itself says little, so eight rules were broken in turn, such as
`<` for `<=` in `FallAfter` and `any` for `all` in an inviter's reach. The histories caught all eight, each within 2 s.

# A client called an honest node a liar for a long policy

Scripts: none
State: fixed, with limits

The model that fixed [the nodes' side](long-policy-stops-other-work.md) found it by reading. A client kept every policy entry until the last had proved them all, and gave up on its node past 1 GiB, or 256 MiB in TypeScript. That is about 7 million trims, or 1.7 million.
A worker looks for its namespace's close, a resumption reads the policy, and so does a reader after a recovery. None of them could then start. `revoke` on a full policy took 600 MB.

The running hash still covers every entry, but a client now keeps only what its caller needs, and only that counts against the limit.

| Caller | Keeps |
|---|---|
| A reader that weighs a recovery, in Rust and Python | The entries that begin eras |
| `revoke` and `withdraw` | The sum |
| Other uses within the clients, `ns policy`, `may-write` and the proxy | All but the trims that the next policy entry, a trim too, goes as far as |
| `policy()`, an export, `fate` of a change, and an archiver's claim | All |

A trim that is left out looks like data, which matters only to a soft close. So none is left out once an extension has been set, nor among the first 1,024 entries.

The tests are the two that are named "a long policy is proved without keeping its spent trims".

## What is left

Every such call still fetches all the entries, about 170 bytes for each trim, since a head commits to them by a chain. Only a certified sum could end that, which is a new format.
The callers that keep all still end at the limit, and blame their node.

# A member that keeps catching up never gets the certified head of a quiet namespace

Scripts: none
State: fixed

Storm 566670202 found it, and failed with "no progress: every member holds 2541ed96". It breaks the promise that [every member stores a certified head](../stored-heads.md) for all that it holds.
Nothing was lost, and no answer was wrong. But that member's backup could not have proved the namespace's last entries.

In that storm the leader kept no applied entries for members that lag, and a catch-up took 400 ms or more. Readers caused about four batches a second, so three of the seven members caught up again and again for over a minute.
One of them lacked the head of a namespace that had gone quiet. It asked the leader to restate that head, six times in the last eight seconds, and each time it then caught up past the batch that did.
A catch-up brings heads only with entries, and this member had all the entries. With the default window the same needs a member that stays further behind a busy committee than the window reaches.

The message suggested that entries were missing. The trace of messages showed empty lists, and the same `Restate` over and over.

| Option | Verdict |
|---|---|
| Keep entries for a member that is catching up, whatever the window | The window bounds memory, and a member that is slower than its committee would still never reach the log |
| Put heads in the catch-up's list | The list has only what changed since the member's log time, and a restatement changes nothing |
| Fetch the leader's stored head, beside asking for a new one | Chosen. Only a member that has caught up since it first asked does so, and no other sends anything more |

The member stores such a head only if its charter has signed it, in the namespace's present era, and it has the root of the member's own entries.

The tests are `a_member_that_catches_up_past_every_restatement_still_gets_the_head` and `a_member_that_lags_stores_no_fetched_head_under_false_signatures`, in `crates/sim/tests/traps/stored_heads.rs`.
The storm passes with the fix, and fails as before with `--without core.laggards_fetch_stored_heads`.

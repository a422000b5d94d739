# Repeating an old trim after a recovery dropped writes that the new era saved

Scripts: `old-trim-drops-new-era`
State: fixed

A model that tested recovery found it. An owner exported eleven entries and trimmed them, and a recovery kept six. New writes took 8 to 13. A stranger then submitted the old proposal again, and writes 8 to 11 were gone.

A trim held a bare number, and a recovery gives numbers again. So did `--grants after N` and `expect_seq`, and a deletion is a trim of everything.

Such a write now names its era, in [its nonce](recovered-lot-shuts-out-old-clients.md). A leader answers `not_yet: other_era` if the number reaches past the entries that the log shares with that era. Era 0 keeps its old spelling, so nothing changes where there has been no recovery. Followers and auditors do not repeat the rule, because logs of 0.5.0 may hold such entries.

A client signs for the era in which it last saw the namespace, and first asks its node for the decree if it has not seen it. TypeScript stores the write before it asks, since a first version that waited lost writes from the outbox. A proposal is made offline, so it takes the era that its home folder knows.

| Rejected | Why |
|---|---|
| An era in every write | It breaks offline signing, resending and every old reader |
| Asking for a head to learn the era | It was tried. It costs a batch, and makes a revocation wait for a read |
| Moving on to the new era after one `other_era` | It was tried. A plain retry then dropped the writes, so the client must first see the namespace again |
| Signing again for the era that a node names | A client that was paused through the recovery would drop the same writes |

It costs a round trip before a client's first such write to a namespace. In a recovered namespace, clients of 0.5.0 cannot make these entries. A number that a person types again after a recovery still means the new entries: nothing can tell otherwise.

The tests are `a_number_from_before_the_recovery_does_not_act_on_the_new_eras_entries`, `a_number_counts_in_a_later_era_only_if_its_entry_was_kept` and `test_an_idle_writer_and_an_old_number_do_not_pass_a_loss`.

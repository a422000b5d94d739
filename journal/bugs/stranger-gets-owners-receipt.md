# Anybody could sign as "the owners" and be told what their IDs held

Scripts: `stranger-gets-owners-receipt`, `stranger-confirms-owners-data`
State: fixed

Models that tested rights and the clients found it. A stranger signed the ID and content of an entry that the owners had signed together, and got a receipt that `verify` printed with the stranger as the signer.
The difference between `saved` and `conflict` also confirmed guesses at a private or deleted payload. The outside check had found a third form, an undersigned creation that was told `saved` at 1, and its judge had been loosened to allow that.

A used ID was answered before the signers were looked at, so that a retry always gets its number. For one key that is safe, since the key is part of the ID. For "the owners" it is not.

A policy now remembers its former sets of owners. A used ID is answered only to signers who were the owners at that entry or have been since, and any others get what an unused ID would get.
A repeated creation must be signed by the owners that it names, and the outside judge is strict again. Since any set of owners gets the same number, `verify` now says "the owners" and names no key. That also holds for the false receipts that 0.3.0 gave out.

A batch that 0.3.0 left in a journal may settle such a write. A follower takes that batch, and does not sign it.

The cost is that a check looks at no more than 67 sets of owners. A set that ruled only between the entry and the last 64 rotations is treated as a stranger.

The tests are `an_id_that_the_owners_used_shows_nothing_to_others_who_sign_as_owners`, `a_repeated_creation_is_saved_only_for_those_who_could_have_made_it` and `a_member_takes_a_batch_that_told_a_stranger_its_creation_was_saved`.

A model that ran the record check on the fix saw a revoked key's creation of an existing namespace refused as `expired`, where the order of checks says `revoked`. Such a creation was judged by its first policy alone. The revocations now count too, which `a_namespace_is_created_once_by_its_owner_on_its_network` checks.

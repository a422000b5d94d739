# A stranger's refused revocations choked a hot namespace

Scripts: `stranger-chokes-hot-namespace`
State: fixed

A model that tested rights found it. A key with no rights sent small, expired revocations among the bids, and the bids' median wait went from 10 ms to 5 s.

A revocation opens a section, so that a reader whom it cuts off has had every entry before it. The leader ended a section at any write with that shape, so each batch took only the bids between two of them.
It now ends one only at a revocation that the namespace accepts. Replayed copies are duplicates, and end none. A key that has the right to revoke can still slow its own namespace in this way.

The same reading showed that a leader judged urgency by its own wall clock. One that was over 30 s fast saw every revocation as expired, and gave it no priority. It now runs on from its last batch's time.

The tests are `a_strangers_refused_revocations_do_not_cut_the_bids_into_small_batches` and `a_revocation_goes_first_at_a_leader_whose_clock_is_fast`.

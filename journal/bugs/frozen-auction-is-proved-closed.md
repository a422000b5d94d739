# Every client called a frozen lot closed, and it later took bids

Scripts: `frozen-auction-is-proved-closed`
State: fixed

A model that tested the close found it. A recovery lost a later closing time. Clients said `closed: true`, and `may-write` said never again. A second recovery from a newer backup then opened the lot.

Clients dropped the head's era. A frozen log proves nothing final, since its owners have consented to no loss.

A frozen namespace's `closed` and `closes_at` are now null, and `may-write` says frozen before it says revoked or closed, as the committee does. The tests are `a_close_is_concluded_from_one_history` and those in `conformance/test_closing.py`.

# A resumption reopened a closed auction

Scripts: `resume-reopens-closed-auction`
State: fixed

A model that tested 0.6.0 found it. A close and a closing time lay behind a bad byte, and the backup held both. After a plain `ns resume` the lots took late bids.

The plan had a list of the kinds that are repeated, and each round of testing found another that it lacked. [One match with no wildcard](../resumption.md#every-kind-of-change) now covers every kind and setting. A lost close is not simply repeated, since the last bids may be lost too and it would name the wrong winner. `resume` leaves the namespace shut, and fails until the owners close it or set `close_at`.

The tests are `a_lost_close_keeps_the_namespace_shut_until_its_owners_say_which`, `the_last_word_on_every_other_field_is_repeated`, and `test_a_lost_close_keeps_the_namespace_shut_until_its_owner_decides` for all three clients. No format changes. A client of 0.6.0 still opens such a namespace.

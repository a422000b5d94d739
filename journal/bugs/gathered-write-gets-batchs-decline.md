# A gathered write was turned away for its batch's reason

Scripts: `gathered-write-gets-batchs-decline`
State: fixed

A model that tested 0.6.0 found it. After a change of leader, a write of one byte was told `over_size`, and landed.

The Rust writer sent a declined batch's first payload under the batch's own tag. A request that is on its way as the leader changes is declined twice, and the second answer was taken for the lone payload's.

That payload is now a request of its own, and the batch stays open beside it, so no bytes are swapped under a tag. A batch that is over its app's quota now also goes singly, in both clients, since some of its lines may fit.

The test is `a_batchs_second_decline_is_not_taken_for_its_first_lines`. A declined batch may be sent once more while its first payload is out.

# One `--seek` makes Rust's and TypeScript's workers hold the same shares

Scripts: `huge-seek-splits-group`
State: fixed

A model that tested groups and their sinks found it. After a seek to a number of 19 digits, half of the bids came twice.

Rust took the record and dropped every worker, and TypeScript passed over it. They also differed on `10000.0`, repeated fields, byte order marks, and the order of names that are not ASCII.

Both now follow one rule. A place that is not a cursor as readers print it is passed over, and its record still counts. To pass over the whole record would change who held what in logs that Rust's workers have already written. Such a seek [is also refused](seek-past-the-end-ends-workers.md).

The test is `vectors/groups.json`, which both ledgers take.

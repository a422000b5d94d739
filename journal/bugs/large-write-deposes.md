# One large write set off a storm of elections

Scripts: `large-write-deposes`
State: fixed

A model that tested under field conditions found it. On links of 50 Mbit/s a lone write of 1 MiB caused up to 17 elections, and each new leader sent it again.

A peer counted as heard only once a whole message had come, and the answer to a ping waited behind the batch. On slower links the leader also stepped down, because no follower could answer before it had the whole batch.

The driver now tells the core every 50 ms while a long message is still coming in. The follower takes that as a sign of life, and passes it back, so the leader treats it as a slow quorum and waits up to 15 s for a commit.

`traps/restless.rs` sends one write over a slow link, and fails without either half. The cost is 20 small messages a second on a link while one message takes that long. A batch that needs over 15 s to reach a majority still costs an election.

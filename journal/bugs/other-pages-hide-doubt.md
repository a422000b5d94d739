# A read with only a token never timed out beside other reads

Scripts: none
State: fixed

A model that read the TypeScript client noted it, and tests showed it in Rust too. A committee that is unsure of the time answers a token with `busy`. While the same client kept getting other pages, that read outlived its time-out without end.

A node also says `busy` while its link is full, so [other pages excuse that answer](typescript-leaves-busy-node.md). The answer for a doubt can be told by its wait, and is no longer excused.

The tests are `other_pages_do_not_excuse_a_read_whose_token_cannot_be_judged`, and "nor one whose token the committee cannot judge" in `sdk/typescript/test/backlog.test.ts`.

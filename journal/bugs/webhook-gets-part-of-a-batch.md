# A webhook got part of an atomic batch

Scripts: `webhook-gets-part-of-a-batch`
State: fixed

A model that tested atomic batches found it by reading, since the manual says that a worker never gets part of one. Ten batches of 150 kB waited for a group, whose webhook rejected one line. It had by then applied 75 of that batch's 100 entries, and the whole batch became a dead letter.

The worker did get whole batches, but `pipe` then cut its lines into bodies of 1 MB at any line's end. It now cuts only between atomic batches.

The script is the test. The cost is that one large batch makes a body of over 1 MB, which a webhook must be able to take.

# Approvers lose what they need to judge a move

Scripts: `slow-reviews-never-shrink`, `repair-waits-twice-dead-after`, `refused-move-stops-consented-move`
State: fixed

Models that tested the operator's tools found three faults of [approval](../approving-moves.md).

| How it showed | Cause | Fix |
|---|---|---|
| With `review_every = "40s"`, a quiet committee never shrank | The judgement woke the namespace, which slept again before the next try | The asked size and the owners are copied as it wakes, and kept until its policy changes or two reviews have passed |
| A repair took twice `dead_after` | A follower began to count a member's silence only when it was asked to approve | Every member asks its fellows in each review, and asks the possible heirs while one is silent |
| A refused `ns move` called off a move that had consent | Each request's consents replaced the last before they were checked | Consents that have allowed a move are kept apart from those that are only offered |

The tests are the last three in `traps/seizures.rs`. It costs each follower a question to each fellow member in each review.

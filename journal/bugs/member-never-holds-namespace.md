# A member never comes to hold a namespace and its certified head

Scripts: none
State: open for lack of time

The storms 310000000..310100000 ran on `2df3fbe`, and six failed. Four were elections over [a malformed configuration](../approving-moves.md#what-went-wrong), and pass now. The other two have not been traced to their causes.

| Seed | What it shows |
|---|---|
| 310069899 | One member catches up and starts again, several times a second, for good |
| 310083321 | All three members have applied the same index, yet one lacks a deleted namespace's entries or its certified head. One had copied the committee to a new disk |

`every_member_comes_to_hold_every_namespace` runs both, and is ignored. Any change to the nodes can change their stories.

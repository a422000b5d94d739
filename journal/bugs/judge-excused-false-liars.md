# The simulator's judge excused false accusations and false losses after a decree

Scripts: none
State: fixed

A model that reviewed the tests found three excuses.

| The judge passed | Now |
|---|---|
| A client that called an honest node a liar, for a replaced committee's charter | The client had [since been fixed](../eras.md#an-answer-whose-charter-nobody-shows), so the excuse is gone |
| Any `diverged` that named a recovery | The decree must be a signed one for that namespace, and the new era must really lack the first entry that the reader undoes |
| Any floor in a decline whose era was uncertain | It must reach the lowest floor that was known in any era that it can be from |

A decline still names no era, so that last check is weaker than it is within one era. A floor under a retention is not remembered until the namespace is open, since it may rightly fall until then.

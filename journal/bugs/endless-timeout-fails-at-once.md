# TypeScript's connect failed at once with a very long time-out

Scripts: `endless-timeout-fails-at-once`
State: fixed

A model that followed up leads in the clients found it. With `timeoutMs: Infinity`, a healthy node was reported as silent after 4 ms.

A JavaScript timer fires at once if it is set for over 24.8 days. The wait now sets its timer again until the time has come. The test is "a time-out may be longer than a timer holds".

# A TypeScript follow timed out 30 s after its program had paused

Scripts: `paused-follow-times-out`
State: fixed

A model that tested the clients found it. After a pause of 8 s, every running follow went on for 30 s and then threw `timeout`.

The fix for a slow consumer gave each open query its time again after a long pause. That also gave a limit to a running follow, which had none. A pause now only ever raises a limit.

The test is "nor does it give a running follow a time-out" in `sdk/typescript/test/patience.test.ts`.

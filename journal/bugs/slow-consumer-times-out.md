# A TypeScript read timed out because its consumer blocked

Scripts: `slow-consumer-times-out`
State: fixed

A model that tested the clients found it. After 31 s of synchronous work on one entry, a read on a healthy network ended with `timeout`.

The next page's time-out had run while the program could neither send the query nor hear the answer.

A query now gets its time again after a pause of over a quarter of it. That holds three times, since in a hidden tab every tick is a pause. The test is in `sdk/typescript/test/patience.test.ts`.

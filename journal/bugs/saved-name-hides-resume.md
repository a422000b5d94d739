# TypeScript ignores `resume` for a namespace that the `savedAs` cursor lacks

Scripts: `saved-name-hides-resume`
State: fixed

A model that tested the clients found it. A reader that took over one more namespace, with its cursor, gave none of the five bids after it.

A given place beat a saved one only if its era was later, and a missing one counted as the latest era of all. It now counts as earlier than any. That costs nothing.

The test is "`resume` holds for a namespace that the saved cursor lacks" in `sdk/typescript/test/reading.test.ts`.

# Every numeric ID was the same ID in TypeScript

Scripts: `numeric-ids-collide`
State: fixed

A model that tested the clients found it. Orders 17 and 18 were both told `saved 2`, and the log held one.

The string codec passed on whatever was no string. A number has no length, so the hasher took in nothing.

An `id` that is no string, is empty or has a lone surrogate is now a `TypeError`, and the codec refuses other types, which covers namespaces' names. So does the codec of flags, which took the text `"false"` for true and could make a namespace public. The test is "an ID, a name or a flag of another type is a bad argument" in `outcomes.test.ts`.

A program that passed numbers or `""` now throws. None could have worked.

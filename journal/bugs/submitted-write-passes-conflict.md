# A TypeScript writer's second write, submitted again, passed a first that was a conflict

Scripts: `submitted-write-passes-conflict`
State: fixed

A model that tested the clients found it. Other content was saved as a. A writer's a and b ended `unknown`, and both were submitted again. The first was refused as a conflict, and b landed.

[`submit` sent earlier writes first](resubmitted-write-passes-earlier.md) only from the third write on, since the second names the first. But the committee asks only whether that name is saved, whatever its content.

The second write now waits like the others, which costs it a round trip. The ordered writers of Rust and Python take no names. A write whose predecessor's name was certified unused still lands if other content is saved under that name later, as in [two-writers-cross-names](two-writers-cross-names.md).

The test is "a second write that is submitted again does not pass a first that is a conflict" in `sdk/typescript/test/order.test.ts`.

# A copy of a TypeScript writer's write can pass an earlier one

Scripts: `copied-write-passes-earlier`
State: fixed

A model that tested the clients found it. A writer's b, a repeat of the saved a, and c ended `unknown`. A copy of c's bytes was submitted first, to the same client or another, and landed without b.

c names only a. [The client remembers the writes before it](resubmitted-write-passes-earlier.md) for the very array in the outcome, and for no other.

Two cures were weighed, and neither was built.

- **Remembering by the write's hash** would cure copies within one client. But nothing then says when the program has dropped its last copy, so the client would hold every failed writer's payloads until their deadlines.
- **Another client** can be cured only by other bytes, since c's are the same as those of a writer that never made b. That is the change of format that [two-writers-cross-names](two-writers-cross-names.md) needs.

[That change was made](../one-signing.md). The bytes of c now wait for the very signing of a that its writer made, which never lands. The test is "nor does a copy of a write behind a repeated name".

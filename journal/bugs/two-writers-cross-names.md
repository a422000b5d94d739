# Another process's write under the same name lets an ordered write pass an earlier one

Scripts: `two-writers-cross-names`
State: fixed

The model that fixed [a gateway's word on unused IDs](unused-on-a-nodes-word.md) noted it, and the script shows it. A TypeScript writer was given the names a, b and c, and its gateway was busy for a.
A second client with the same key saved b, and c then landed without a. No outcome was false, but the log held no prefix of the writer's calls. Only TypeScript's writers take names.

A write names one predecessor, and the committee asks only whether that ID is saved. The writer sends c ahead once b is certified to be unused, and nothing keeps it unused.

Having each write behind a name wait for all earlier outcomes was tried, and the script then passed. But a writer then saves one named write for each round trip, and lifetimes run from the call.
At 50 ms, 1,093 of 1,600 new orders timed out, and `recovered-named-writes-expire` saved 256 of 1,000. Those are plain uses that the documents invite, so it was undone.

A client cannot have both. Whatever it signs for c must hold once its own b is saved, and the committee keeps only b's number and content, which are the same for the other client's b. An expected number fails as soon as anybody else writes.
The cure is a predecessor that names one signing of an ID, which changes the format of a write and of the index.

Three more cures were weighed, and none was built.

- **Holding back only once an earlier write is told `busy`** comes too late. In the script c leaves at once, and a is turned away half a second later. Bytes that have left cannot be recalled, and until its answer comes, a write that is held up looks like any other.
- **Links with automatic IDs between the names** do not help. A chain that passes through b can start at the other client's b, and one that goes round b says nothing about it.
- **A leader that compares the predecessor's deadline** would tell most signings apart, since a write names that too. But two clients can sign in the same millisecond, and writes that rightly follow an earlier run's name would be turned away. Marking which are which is again a change of format.

[A predecessor now names one signing](../one-signing.md), and the script passes. The tests are "another client's write under the same name lets no write pass an earlier one" and `a_write_that_names_a_signing_waits_for_that_very_one`.

# TypeScript stored a write that names a number only after its node had named the era

Scripts: `era-question-delays-outbox`
State: fixed

A model that tested [the fix for old trims](old-trim-drops-new-era.md) found that it had caused this. On a silent link, a program that was killed a second after the call lost the write from its outbox.

The write is now signed and stored at once, for the era that is known. If the node then names a later one, it is signed again before it is first sent. The test is "a write that names a number is stored before its node has named the era".

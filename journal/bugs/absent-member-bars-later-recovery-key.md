# A member that missed a resumption barred every later recovery key

Scripts: `absent-member-bars-later-recovery-key`
State: fixed

A model that tested this release's fixes found it. A member was down while the owner resumed, named a new recovery key and trimmed. Once it led, that key was told `not_entitled`, and its backups still held the withheld payloads.

A member drops what it withholds as it applies the `Resume` and the next commitment. One that copies the remains of a trim looked only at their retentions and deletions. It now also looks at the first `Resume` of the latest era and at the latest commitment.

The test is `a_member_that_copies_a_resumption_behind_a_trim_withholds_nothing_more`.

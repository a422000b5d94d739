# A later voter's signature made an honest certificate false

Scripts: none
State: fixed

The simulator found it, in restores 420037116, 420059994 and 420068020 and storm 420095735. A client left an honest node because "the certificate lacks a majority of valid signatures".

A node that has just started signs nothing until it has asked its peers for decrees, though Raft goes on. So batches waited for signatures while a move made a learner a voter, and the log dropped them. For a dropped index, Raft names its oldest configuration. The new voter therefore signed those batches, and the leader put that signature beside a true majority. One signer from outside the charter voids a certificate.

The assembler now keeps only the signatures of the batch's own charter, which it holds anyway. It costs nothing. The test is `a_later_members_signature_is_in_no_earlier_batchs_certificate`.

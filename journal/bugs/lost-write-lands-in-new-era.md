# Anybody can send a lost write again in the new era

Scripts: none
State: open

A model that read the guarantees of 0.6.0 found it. A plain write names no era. So until its deadline, whoever holds the bytes of a write that a recovery lost can have it saved again, and bytes that were `refused` for a lost entry's sake can be saved too. The default deadline is 30 s, which few recoveries beat, but a signer can choose a far later one.

## The attempt

The leader of a recovered namespace turned away all data that did not name its era, as it does a trim. The test then passed, and 11 of the 20 scripts of whole recoveries failed, since no writer could write any more.

Every client would have to learn a namespace's era before its first write there, which adds a round trip to a lone write, and sign again when the era changes. Clients of 0.6.0, proposals and signed bytes that wait in an outbox could never write to a recovered namespace. A retry of an `unknown` write could not land either, which is what its sender wants.

Turning away only the deadlines from before the resumption fails too. A deadline does not show when its write was signed, and a named ID's can be years away.

The ignored test is `nobody_can_send_a_lost_write_again_in_the_new_era`.

# A follower's fills outlast a revocation or a trim

Scripts: none
State: open for lack of time

A model that read the code of fills found it. Storm 320009858 then showed it: a follow that began before a trim got entry 1 about 20 ms after another reader had been told that the floor was 20. A fill takes no batch, so it is judged by the last terms that the gateway or the member has heard. A connection with an older grant can thus ask for earlier entries after a revocation, a trim or a deletion is acknowledged. It gets nothing from after a revocation, and a new read is judged by the leader.

A relay's terms are not checked either. One that calls a private page public makes `hand_out` skip the expiry of tokens. Publicity should come only from the member.

# A follower's fills outlast a revocation or a trim

Scripts: none
State: open for lack of time

A model that read the code of fills found it, and nothing has shown it yet. A fill takes no batch, so it is judged by the last terms that the gateway or the member has heard. A connection with an older grant can thus ask for earlier entries after a revocation, a trim or a deletion is acknowledged. It gets nothing from after a revocation, and a new read is judged by the leader.

A relay's terms are not checked either. One that calls a private page public makes `hand_out` skip the expiry of tokens. Publicity should come only from the member.

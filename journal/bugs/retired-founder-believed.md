# A retired founder's key stayed good at its first address

Scripts: none
State: fixed

The model that fixed [the posing operator](operator-poses-as-another.md) noted it. An application whose URL had no `#KEY` went on sending its tokens and payloads to a founder that had been retired.

A founder's key was taken from the founding policy, with no look at the roster. Any other retired node could have passed too, by replaying a roster from before its retirement.

A client now reads the roster for a founder as well, and first proves how long it is. It sends a write by a new key that expects entry 0, and the certified refusal states the size. No old certificate fits that, and it works before the roster has an entry.

Such a client can no longer connect while the roster's committee is down, and each new one costs that committee a refusal and a read. A URL with `#KEY` needs neither.
Nodes and the operators' commands still believe a founder, because they must work when every committee is down, and send nothing private. A client that has accepted a key keeps it for as long as it runs.

The tests are in `crates/keelway/tests/cli/founders.rs`.

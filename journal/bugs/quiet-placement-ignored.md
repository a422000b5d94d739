# A new leader copied a quiet namespace to sites that it did not ask for

Scripts: `quiet-placement-ignored`
State: fixed

A model that tested the core found it. After a plain restart, some of 600 quiet committees of three grew to five and shrank again, which left private payloads on other nodes.

A leader knows a placement only once the namespace has been awake in its term. The review began to wake it, and went on to plan by the default. It now waits. A placement that is set back to the default is also noticed at once.

`traps/placements.rs` has the script. A new leader's first repair of a sleeping namespace comes one quick review later.

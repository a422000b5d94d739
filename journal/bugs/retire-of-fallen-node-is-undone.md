# `node retire` of a fallen operator's node recorded nothing

Scripts: `retire-of-fallen-node-is-undone`
State: fixed

A model that tested the operator's tools found it. An operator's admission had fallen, so its nodes counted as retired. `node retire` saw that, wrote nothing and exited 0. When the operator was admitted again, the node came back and was given seats.

A fallen operator cannot write to the roster, so the command now fails. It says to repeat it after the admission, or to have the stewards revoke the node's key. That costs nothing.
The test is `the_node_of_a_fallen_operator_is_not_said_to_be_retired`.

# Retiring a node by its former key retires nothing

Scripts: `retiring-former-key-retires-nothing`
State: fixed

A model that tested 0.6.0 found it. `node retire` said that the node was retired, and it went on serving. A former key's listing is marked retired, so the command saw nothing to do.

`node retire` and `node drain` now refuse a former key, and name the present one. They do not follow it to its heir, since whoever names a leaked key may not mean to lose the node. The script is the test.

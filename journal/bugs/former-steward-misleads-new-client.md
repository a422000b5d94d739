# A former steward can mislead a client that missed the change

Scripts: `former-steward-misleads-new-client`
State: open, and no fix is possible

This is what [remembering the stewards](former-steward-misleads-client.md) leaves. A client read 7 of 12 entries from a node that a former steward had recovered, and exited 0.

All that such a client holds and hears is the same as after a true recovery with no change of stewards, which it must accept. Only destroying former keys prevents it.

# Whoever carries a follow can keep it up

Scripts: `relay-keeps-readers-follow`
State: open. The gap is now a minute, and cannot be closed

This is what [binding tokens to queries](relay-reuses-readers-token.md) leaves. A relay sends a follow again after its reader has ended, and gets new entries until the token expires.

The carrier can withhold any word of the reader's end, so a committee cannot tell it from a reader that is still there. Revoking the key ends it at once.

## A shorter token

A token lasted 10 minutes, which was only a constant. One for a follow now lasts a minute, in all clients. Its expiry is rounded to a second, so a crowd's renewals do not come together. Tokens for ranges cover no later entry, and are unchanged.

**The cost** is that a follow of a private namespace is granted again ten times as often, which takes a signature, a batch and a few round trips. Follows of public namespaces are never renewed.
One run on a crowded host had a reader with each lifetime follow 100 writes a second for 140 s. Both got every entry, with medians of 2.7 and 2.9 ms and the same longest wait of 44 ms. A crowd of private readers was not measured.
A worker with 30,000 private lots would wake 500 of them a second. So a client with over 600 open queries gives each follow 100 ms for each, up to the 10 minutes, which is reached at 6,000. A carrier cannot choose that number.
While a committee is unsure of the time, a follow that answers its challenge can still run for 10 minutes.

The tests are `a_follows_token_lasts_a_minute_unless_its_client_has_very_many` and its twin in TypeScript.

A node with a revoked reader's token can also fetch the minute before the revocation. That reader had the right to those entries, and a gateway needs them to bring it all that came before after a change of members.

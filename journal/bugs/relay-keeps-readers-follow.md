# Whoever carries a follow can keep it up

Scripts: `relay-keeps-readers-follow`
State: open

This is what [binding tokens to queries](relay-reuses-readers-token.md) leaves. A relay sends a follow again after its reader has ended, and gets new entries until the token expires, within 10 minutes.

The carrier can withhold any word of the reader's end, so a committee cannot tell it from a reader that is still there. Shorter tokens would only narrow the gap, and each renewal is work for the leader. Revoking the key ends it at once.

# A running client never learned of a new certificate authority, and its follow said nothing

Scripts: `new-authority-strands-follow`
State: fixed

A model found this while it tried the product as an operator would. The host's authorities were read once for each process.

A handshake now reads them again if they are over 10 s old, which also drops one that the host no longer trusts. A URL with a node's key reads none. And any command that has had no node for 10 s says why on standard error, once for each outage.

The test is `a_follow_tells_of_an_outage_and_takes_up_an_authority_that_the_host_has_come_to_trust`.

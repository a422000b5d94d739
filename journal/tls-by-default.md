# TLS for clients without a certificate

## The problem
A node spoke clear text to clients unless its operator brought a certificate, and the guide's own steps used `http://`. A relay
between the command line and a node saw a private payload and a reader's token, and that token then read a later entry at another
node. Asking 70 operators for 1,200 certificates would have made clear text the usual choice.

## What a client can believe
It starts with the network ID and a URL. Every node already has a key in the roster.

| Option | Verdict |
|---|---|
| Accept any key the first time | No defence on the first connection, and a browser tab or a container has only first connections |
| Accept any key that the roster lists | Any operator on the path could then pose as any node, even one that has a real certificate |
| Put the roster's entry and its proof in the certificate | The proof must be renewed as the roster's committee moves, and TLS would depend on the core |
| **The key ends the URL, after `#`** | Chosen. It needs no round trip and no change to the protocol, and it reaches clients in the URLs that they already discover. curl ignores it |
| **Otherwise, the key that the roster lists at that host and port** | Chosen too, so that the safe URL is as short as the old one. An impostor would have to list its victim's address in public |

For the second, the client fails the handshake, connects to the key that it was shown, reads only public and certified things, and
connects again. A founder is settled by the first policy, which matters since `network open` comes before any roster. The price is
that a founder's key stays good at its first address even after it retires. The TypeScript client has only the first way, since it
does not fold the roster.

The key goes in a self-signed X.509 certificate, and not raw as between nodes, because Node and curl cannot take raw keys.
A URL with a key also accepts a trusted certificate for its host. We first meant to choose between the two by ALPN. Accepting
either is less code, and keeps old URLs working when a node gets a certificate or a proxy.

## One port
The first byte tells TLS from HTTP. A second port would have needed a second setting, and one port lets an old `http://` client be
told what to do. Probes stay open in clear text because load balancers' checks seldom pin a key.

## Not solved
Browsers can check only an authority's certificate. A token still works for whoever holds it, so a gateway can use one until it expires.

# A lone worker never delivered part of a large app

Scripts: `lone-worker-starves-large-app`
State: fixed

A user's script found it. An app has 70,000 namespaces and a group of two workers. When one dies, the other takes all the shares, and some namespaces are never delivered.

## Cause

A reader of an app opened one follow for each namespace. A connection may hold 65,536 follows, and fewer on a crowded node. The rest were declined as busy, timed out and were tried again for ever. Moving to another node did not help, since each has the same limit.

## Fix

The follows of an app's namespaces give way (`Read::gives_way`, and `givesWay` in TypeScript). Such a follow ends as soon as the node declines it as busy, also after it was granted, as when a node displaces it or a new connection has less room. The namespace is then read to its head, waits its turn, and asks for a follow again. Turns come at most once a second for a namespace, and 1 ms apart for a reader.

When any other follow of the client is declined, one that gives way is ended, and no new one is asked for during 5 s. Otherwise the namespaces would keep the room from a second reader's catalog, or take it while the first's is opened afresh.

| Option | Why not |
|---|---|
| A larger limit | It moves the fault, and follows are [bounded in memory](fewer-follows-than-before.md) |
| A fixed bound in the client | The node's room depends on its other clients, and only its answer tells |
| Falling back after the follow's time-out | A follow that was granted once has none |
| Giving up shares | A lone worker has nobody to give them to, and a plain reader has no shares |

## Tests

`conformance/test_large_apps.py` runs each client through a gateway that has room for four follows. At first the old clients got every entry there, because they left that gateway for a node with room. So the scenarios also check that the client has stayed.

## What is left

Namespaces without a follow are late by up to a round of turns, which takes at least a second for each 1,000 of them. An entry that is trimmed within that time is reported as trimmed. A plain follow past the limit still fails as busy, if no app has room to give up.

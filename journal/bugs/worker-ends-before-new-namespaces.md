# A worker ends although namespaces from before its start are unread

Scripts: `worker-ends-before-new-namespaces`
State: fixed

A model that tested groups found it. One worker without `--follow` is busy while 40 namespaces are created, and a second then starts. Both exit 0, and about half of the 40 are unread until the next run.

From reading, the first worker reads the catalog only once. It calls its shares done after the second has joined, and the second believes that.

A worker that does not follow now reads the catalog again with each claim.

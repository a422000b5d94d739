# After any recovery, an app's reader takes the entries of another job's namespace

Scripts: `app-reader-takes-plain-readers-place`
State: fixed

A model that tested the clients found it, and no release had it. An app is the namespaces that its catalog lists, and a program that stores its cursors with its results gets each entry exactly once.

A program keeps all its cursors in one table. One job reads an app, and another an unlisted namespace. After a recovery that loses nothing, or any trim of the catalog, the app's job gets the other's five new entries and moves its place. Their own job never gets them, and nothing is reported. Under 0.5.0 it gets all five.

A reader guessed which unlisted places were its app's, from whether it saw another app's mark. A plain reader has none. The same guess made two apps that share a file each miss a lot whose listing was trimmed.

The reader now records it. For each namespace it gives one more cursor, a note, whose ID is a hash of the catalog's and the namespace's. It opens an unlisted place only if that note is there.

The cost is a line of 74 bytes for each namespace, which is given once. A tag within each place would be shorter, but would change the text of every cursor, and a lot can be in two apps.

The test is `test_jobs_that_share_their_cursors_each_get_just_their_own` in `conformance/test_notes.py`, for all three clients.

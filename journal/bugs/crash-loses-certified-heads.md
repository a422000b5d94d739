# A crash loses up to five seconds of certified heads

Scripts: `crash-loses-certified-heads`
State: fixed

A model that tested backups found it. Twenty writes were saved 3 s before a power cut, and one member came back. Its backup held them, but `export --backup` left all twenty out, since no certificate covered them.

Heads reached the disk only with the index's checkpoint, and only a majority can state one again.

The heads that an update files now also go into the journal, as one record. A start files each as its entries are applied, if the roots match, and a backup of a stopped folder takes them from the journal's tail.

That costs up to four more flushes a second, and 170 to 500 bytes of journal for each namespace that an update grows, which the cleaner gives back. Certificates alone would be smaller, but a head's proof needs all the items of its batch, and only a running node can work those out again.

The test is `a_lone_survivor_of_a_power_cut_has_its_last_head_whether_or_not_it_starts`.

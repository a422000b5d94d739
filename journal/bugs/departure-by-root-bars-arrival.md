# After root runs `node depart`, the node's own user cannot start the copy

Scripts: `departure-by-root-bars-arrival`
State: fixed

A model that tested the operator's tools found it. After `sudo keelway node depart` and `cp -a`, `--arrive` fails with "cannot read data/origin: Permission denied". Nothing is lost, and `chown` mends it.

`depart` wrote `origin` anew, as root's own. It now gives that and `lock` to the owner of the journal. Keeping the owner of every file that is replaced would be shorter, but would hand root's backups to whoever had made a file of that name.

The test is `a_departure_leaves_the_folder_to_its_user`, which shows the bug only when root runs it.

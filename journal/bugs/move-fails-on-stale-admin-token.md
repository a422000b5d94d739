# `ns move` failed when a restarted node took the lead

Scripts: `move-fails-on-stale-admin-token`
State: fixed

A model that tested the fixes to moves found it. The members were restarted in turn during a long move. The command exited 1 with `no_admin_token`, and the move ended all the same.

Each start of a node makes a new admin token, and commands read it only once. They now read it for each request, at the cost of one small file read. The script is its test.

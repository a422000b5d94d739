# Only one of two follows inherited its arrears

Scripts: `second-follow-misses-last-entries`
State: fixed

A model that tested the fix of [a revoked reader's last entries](challenge-hides-last-entries.md) found it. A client that followed a lot twice missed the last bid in one follow, where 0.6.0 missed it in both.

The gateway kept one bequest for each connection, namespace and key. It now keeps one for each follow that was declined. The script is the test.

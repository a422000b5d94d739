# A leader that has restarted gives a key another amount

Scripts: none
State: open

This is what [counting on followers](new-leader-renews-rates.md) leaves. The accounts are in memory, so a member lacks what came before its last checkpoint or its catch-up.

The next try is to write the accounts of long periods with each checkpoint, and to copy them in catch-up. The ignored test is `a_restart_gives_a_key_no_further_amount`.

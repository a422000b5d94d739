# Python saved a cursor through another user's link

Scripts: none
State: fixed

A model found it by reading. `Reader.save` resolved links itself, so Linux's guard on links in folders such as `/tmp` never applied. It now has [the command line's rule](backup-follows-another-users-link.md), and raises `PermissionError`. That costs nothing.

`test_a_cursor_is_not_saved_through_another_users_link` failed without the fix.

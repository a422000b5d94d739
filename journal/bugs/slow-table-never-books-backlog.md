# `pipe` never books a backlog in a slow table

Scripts: `slow-table-never-books-backlog`
State: open

A model that tested the clients found it, and no release had it. PostgreSQL gets each entry exactly once, and a worker keeps its lease "however long a batch takes".

A table's trigger takes 4 ms a row, and 5,000 bids wait. A following pipe cancels its statement after 10 s, and tries the same batch again for ever, so it books nothing. 0.5.0 books them all.

[The fix for a silent database](silent-database-hangs-pipe.md) gave every statement `--timeout`. A batch has up to 8 MiB, and is not made smaller after a time-out. A longer `--timeout` cures it, but neither the changelog nor the manual says so.

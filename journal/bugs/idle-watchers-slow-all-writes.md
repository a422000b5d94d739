# Silent watchers made every live page cost a look-up for each of them

Scripts: `idle-watchers-slow-all-writes`
State: fixed

A model that tested 0.6.0 found it. Four sockets each held 65,536 follows that waited for an entry which would never come, and other namespaces' writes took a hundred times as long.

For each page, the gateway looked at every follow to learn whether its connection wanted pages, and then at every watcher to learn whether it was due.

It now counts each connection's other follows, and keeps the granted watchers in the order of the entry that they wait for. A page costs one look-up for each connection, and one for each watcher that gets it. A covered page likewise counted all follows to learn whether they were granted, and no longer does.
In the script, the median write took 2.8 ms before the requests and 1.8 ms after them.

`a_page_finds_only_the_granted_watchers_that_are_due` tests the order, and `traps/latest.rs` the rights. It costs one row for each connection's followed namespace.

# `--leave-behind` counts on a node that may stop

Scripts: `leave-behind-ignores-ok-to-stop`
State: fixed

A model that tested 0.6.0 found it. The stewards left one node of three behind while a second had a yes from `ok-to-stop`, and its reboot stalled the committee. The raise had a check of its own, which read no notices.

It now asks as `ok-to-stop` does, and leaves its own notices if an operator's or a node's key is at hand. `ok-to-stop` in turn does not count on a node that the network's version has left behind. The script is the test.

A steward's key cannot sign a notice, and nodes of 0.6.0 would not take one. With no other key at hand, a yes that is given between the raise's check and its entry can still miss it.

# A node that started with a wrong clock raised no alert of its own

Scripts: `wrong-clock-pages-others`
State: fixed

A model that tested the operator's tools found it. A follower that started an hour ahead showed no fault in its own metrics. Only its leader did, whose operator could not mend it. A node with no seat showed nowhere.

Only leaders compared clocks, though every node hears those of its peers. Now a node also reports itself if it has lately heard two or more peers, and most of them differ from it by over 2 s in the same direction.

The test is `a_node_that_leads_nothing_reports_its_own_wrong_clock` in `crates/sim/tests/traps/idle.rs`, with and without its rule. No message is added.

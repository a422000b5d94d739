# Committees kept a majority at one site

Scripts: `site-keeps-majority`
State: fixed

A model that tested the fixes found it. Three operators and three sites allowed a sound spread, yet some committees kept two of three members at one site, whose outage stopped them.

A review swapped one member at a time, and only for a gain. Here each swap alone traded a site's majority for two members of one operator. When no single swap helps, the plan now searches for up to four together,
each of which must mend some flaw, among one candidate for each operator and site.

`roster/tests/placement.rs` has the test. The search weighs at most 4,096 swaps, and only for a committee that has a flaw. The founding still lays committees out greedily, and the first reviews mend that.

# A recovery gave private payloads to a removed operator

Scripts: `plan-seats-removed-operator`
State: fixed

A model that tested recovery found it. The stewards removed an operator after the nightly backups, and the roster's members then lost their disks. The plan seated that operator's node, though other nodes listed it as retired.

The plan dropped that flag from the nodes' answers. Nothing proves it, so heeding it unasked would let one operator pick the members. The plan now stops if it would seat such a node, and the stewards name that node or its accuser lost. Stewards cannot retire a node, so the plan cannot carry the retirement, and they must repeat the removal.

The test is `a_node_that_was_retired_after_the_backups_gets_no_seat`.

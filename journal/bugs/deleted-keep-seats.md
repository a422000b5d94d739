# Deleted namespaces keep their own committees

Scripts: `deleted-keep-seats`
State: open for lack of time

A model that tested the operator's tools found it. After 200 namespaces with committees of their own are deleted, each member still holds their seats.

A deleted namespace must go on refusing writes and keep its ID, so some committee must answer for it. Committees never merge, so it cannot go back to its parent. No cure has been tried.

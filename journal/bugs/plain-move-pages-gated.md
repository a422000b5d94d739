# A long move set off the alert for gated replicas

Scripts: `plain-move-pages-gated`
State: fixed

A model that tested the operator's tools found it. A newcomer that copied for over two minutes fired `KeelwayGated`, whose advice is to vouch.

The gauges of gated and leaderless replicas counted learners, which are gated until they have caught up. They now count voters only, as `/readyz` does. A unit test in `metrics.rs` shows it. The fix costs nothing.

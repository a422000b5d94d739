# On full links, a closing time seemed to cost a namespace its share

Scripts: none
State: not a bug

A model that listed the known faults suspected it, from a few simulated runs whose ratios ranged from 0.3 to 1.4.

Most of that was chance. `on_full_links_a_namespace_with_a_closing_time_keeps_its_share` sums four seeds, against a control with no closing time. In ten such sums the namespace's share was 0.44 to 0.55 through a gateway or a follower, and the control's was 0.46 to 0.55.
Through the leader itself it was 0.38 to 0.46, against 0.45 to 0.50. The likely cause is that those writes first wait for a round trip to a majority's clocks, over the same full link. That wait [keeps late bids out](../closing-time.md), so nothing was changed.

The test demands two thirds of the control's share.

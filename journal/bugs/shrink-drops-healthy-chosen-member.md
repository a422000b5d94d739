# A pinned committee that shrank dropped a chosen member that was well

Scripts: `shrink-drops-healthy-chosen-member`
State: fixed

A model that tested [the fix to shrinking](resize-evicts-chosen-members.md) found it on real processes. A chosen node was restarted, and a second later the namespace asked for three members instead of five. That node was dropped, and one that nobody had chosen stayed.

Absent members go first, and a leader asks its members only every 10 s. So one that had come back, or that a new leader had yet to ask, seemed absent.

A pinned committee now asks the absent members that it would drop, and waits up to 2.5 s for them. The test is `a_pinned_committee_that_shrinks_keeps_a_chosen_member_that_only_seems_absent`.
A shrink beside a dead member begins that much later. A chosen member that is still silent or catching up by then goes first, as before.

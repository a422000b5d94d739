# A nearly full member and one that is changing its key pass the lead back and forth

Scripts: none
State: open

Storm 920096321 shows it on `92094df3`, and was the only failure among the 100,000 from 920000000. It loses nothing.

A leader whose disk is nearly full hands over to a node whose operator has just listed its next key. That node hands the lead back within 10 ms, and the two repeat this about forty times a second.
[An earlier case](new-key-and-full-member-pass-the-lead.md) was cured where the heir was wrong to give the lead back. Why this heir gives it back was not traced.

Both have one root, which is still there: a leader's back-off between handovers starts afresh as soon as another member has led, however briefly. The back-off of placements already demands that the heir's lead lasts, and the two should be one.

It has no test yet besides that seed.

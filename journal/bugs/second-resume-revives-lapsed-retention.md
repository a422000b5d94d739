# A second resumption revived a retention and dropped newer data

Scripts: `second-resume-revives-lapsed-retention`
State: fixed

A model that tested [the repeating of lost settings](../resumption.md#every-kind-of-change) found it. A recovery lost a retention, and a client of 0.6.0 opened the namespace without it. After a second recovery from sound backups, `resume` set it, and dropped what had been saved in between.

A lost setting was owed for ever. Now a retention that keeps less than the log's own lapses once the namespace has opened after its stamp, as a lost deletion does. That also covers one which only a later recovery's backups show. A retention that keeps more is still repeated, and so are the settings that drop no data.

The test is `test_a_lost_retention_lapses_once_the_namespace_has_opened_unless_it_keeps_more`. The fix has no cost.

# A newcomer whose disk filled held a repair for good

Scripts: `full-newcomer-holds-repair`
State: fixed

A model that tested the consensus found it. A spare had room for its reserve but not for the committee's data. It stayed a learner, and a second spare with room was never tried.

A chosen member was given up only if it was drained, silent or on a new disk. A learner that says that it is nearly full now gives way too, if there is another node. An operator's choice still stands, since the data may be meant for those nodes alone.

`traps/unfinished.rs` has the script. A learner that has room and cannot catch up for another reason is still waited for.

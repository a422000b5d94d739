# A newcomer whose disk filled held a repair for good

Scripts: `full-newcomer-holds-repair`
State: fixed, except for a learner that is stuck with room

A model that tested the consensus found it. A spare had room for its reserve but not for the committee's data. It stayed a learner, and a second spare with room was never tried.

A chosen member was given up only if it was drained, silent or on a new disk. A learner that says that it is nearly full now gives way too, if there is another node. An operator's choice still stands, since the data may be meant for those nodes alone.

`traps/unfinished.rs` has the script. A learner that has room and cannot catch up for another reason is still waited for, as the ignored test `a_repair_gives_up_a_learner_that_has_room_and_never_catches_up` shows. A plain time-out would also end every long copy, so the cure needs a measure of its progress.

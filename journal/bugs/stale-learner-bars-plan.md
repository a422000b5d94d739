# A learner that followed a former leader barred every plan

Scripts: none
State: fixed

The simulator found it, in restores 420030447 and 420044556. A learner hears no election, and its leader had stepped down without telling it. All members answered pings, so it refused the plan's question: "has a leader and a majority".

Before it refuses, a follower now asks its leader, which says so if it no longer leads. The test is `a_learner_that_still_follows_a_former_leader_bars_no_plan`. It costs a message for each such question.

# The lead went round without a fault to cause it

Scripts: none
State: fixed

The simulator found these, each in about one seed of 100,000. The terms of a committee kept growing, or a write stayed unanswered after healing. `traps/restless.rs` has a script for each.

| Cause | Fix |
|---|---|
| A leader that waited for a slow catch-up took a member that held the whole log for silent, and stepped down every few seconds | It asks those members too |
| A leader's own hung flush counted as overload, which stretched its wait from 15 s to 95 s | A flush that hangs stretches no wait |
| Disks hovered at the reserve, and each handover was right when it was made | A node wants no lead or seat until it has had room for 30 s |
| A node said that it was nearly full, got room before it had a seat, and told nobody (also seed 3622757 of 0.3.0, where it got room during its catch-up) | It remembers whom it has warned, by a report or on receiving entries |
| A drained leader's successor could not win, and it handed over three times a second | Handovers that place the lead back off too |
| A hung leader's handovers came on top of its stepping down | The waits start at 500 ms and grow fourfold |

The cost is the 30 s, and up to two minutes between tries at a handover that keeps failing.

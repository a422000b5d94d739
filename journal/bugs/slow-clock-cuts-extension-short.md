# One slow clock of three closed a lot in the middle of its last bid's extension

Scripts: `slow-clock-cuts-extension-short`
State: fixed

A model that tested clocks found it. With one member away and another slow, the leader stamped a bid 21 s early, and its extension was short by as much. The leader held bids back only if the closing time itself lay within its doubt.

It now answers `busy` if the bid would extend the close further at the latest possible time than at the stamp. So while clocks are in doubt, bids wait from one extension before the close. Earlier ones still land.

The test is `a_bid_whose_stamp_may_be_early_does_not_lose_its_extension`.

# A first extension that came late dated the close before the last bid

Scripts: `late-setting-dates-close-before-last-bid`
State: fixed

A record of clients under faults showed it in one run of three, and no release had it. A setting was delayed until its `close_at` and the last bid's extension had both passed. The leader took it, and readers were then told of a closing time before a bid that the lot had taken.

[The guard](../first-extension.md) let such a setting pass, since no later time would have kept the lot open. But readers work the closing time out from the entry. The guard now ignores the present time, so the lot still closes at once, and its time is the documented one. The test is `a_setting_that_comes_after_its_extension_has_run_out_dates_the_close_by_the_last_bid`.

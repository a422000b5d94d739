# One slow clock made a retention drop bids that were seconds old

Scripts: `slow-clock-drops-fresh-bids`, `small-doubt-stops-retention`
State: fixed, with limits

A model that tested clocks found it. A lot kept its entries for 30 s, and had been quiet for longer. One member was away while the others restarted, one of them an hour slow. Five bids were saved, and dropped for good 3 s later, when the third member returned.
A step back of all clocks for 5 s, after restarts, did the same.

A restart forgets how long a committee has been idle, so the bids were stamped with about the time of the last batch. A retention took that early stamp for age. In the first case the leader knew that the time was in doubt, but kept no record of it. In the second it saw no doubt.

- A batch that adds entries while the time is in doubt now says so, and the leader adds an entry to the committee's log once fresh readings end the doubt. The ledger keeps those stretches, so they last through restarts, moves and carve-outs. An entry in one counts as written at the stretch's end, or as much after its stamp as the doubt was wide, whichever is earlier.
- A step back that has not lasted 10 minutes leaves the time in doubt, as a step forward does. That also keeps a late bid out during such a step.
- A write to a namespace with a greatest age [waits for fresh readings](paused-leader-late-bid.md), since a paused leader sees no doubt.

Each script of `traps/early_stamps.rs` fails without its rule. The simulator used to excuse any early drop once one clock had been slow, and now does so only for a majority.

Entries that are written in a doubt are kept longer, by as long as the doubt is wide, and at most until it ends. A ledger holds 32 stretches, and then joins those that cost the least. Writes under a greatest age take one more round trip among the members.
The log has two new kinds of entry, and a ledger with stretches has a new form. Older data opens unchanged.

Two cases are left. Entries that earlier releases stamped early cannot be told from old ones. And a paused leader that fails just after its first writes leaves them uncovered, if their namespace [gets its age later](#an-age-that-is-set-later).

At first the width was not recorded. A model that tested the fix found that a clock 3 s fast then stopped every age limit for as long as a member was away.

Answering `busy` in a doubt would have been simpler, but one fast clock and one absent member would then have stopped every namespace with a retention.

## An age that is set later

A bid followed an unnoticed pause of 4 s, and so was stamped that much early. An age of 6 s that was set afterwards dropped it too soon.
A leader whose voters' time leaps past its own now begins a doubt that reaches back 5 s, with a third kind of entry, from network version 13 on. The tests are `nor_does_one_before_the_namespace_has_a_greatest_age` and `nor_does_it_if_the_greatest_age_is_set_only_afterwards`.

| Option | Verdict |
|---|---|
| Have every write wait for fresh readings | It adds a round trip among the members to each ordinary write |
| Count older entries' age from the setting | An owner who sets an age to erase old data would wait that whole age, against the manual |
| Log a doubt afterwards, once the leader learns of its pause | It is built. A leader that dies first leaves the same log as a true stamp would |

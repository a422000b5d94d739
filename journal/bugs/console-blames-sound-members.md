# In a stall the console blamed sound members, and nothing named a cut

Scripts: none
State: fixed

A model that tested 0.6.0 saw it in a browser. With two of five members cut off and a third dead, the console said that the committee waited for all five, and gave no advice. `status` named only the dead one.

The console had a diagnosis of its own for a committee with no leader: every member whose vote any other lacked. Both sides of a cut lack each other's. Only a leader's pings were looked at, and `status` looked at none.

That diagnosis is gone. Both now have the members ping each other, and give the silent pairs to one function (`node/src/survey/cuts.rs`). If no member reaches a quorum, the stall names both sides, since nothing shows which is at fault. A leader that is itself cut off no longer makes the others look absent. A committee that has had no leader for five rounds counts as one that has failed the trial of `status`.

Where links are cut, `status` takes 5 s longer. It pings only in committees that are stalled.

The console's policy also lacked `batches` and `withdrawals`, and a locked page never asked again. It now asks every 5 s.

The tests are in `crates/node/console/test/cuts.test.js`, which compares the page's words with those of `status`, and "a locked page looks again".

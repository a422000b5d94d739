# A newcomer that a lost history dismissed cannot take the same seat again

Scripts: none
State: open for lack of time

A model that tested restores saw it in the code, and a simulator script shows it. A move to D is called off, and the members are then restored from before it. The next move to D never ends. Nothing is lost.

D keeps a tombstone for its member number, and the restored committee gives that number again. A tombstone cannot simply be overruled, since a removed member that comes back empty can complete a stale quorum. The committee's numbers could leap as its terms do, which was not tried.

The ignored `a_newcomer_that_a_lost_history_dismissed_can_be_asked_again` shows the bug.

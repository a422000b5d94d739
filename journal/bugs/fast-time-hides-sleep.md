# A time that had once been too fast let TypeScript revive a bid after a sleep

Scripts: `typescript-name-hides-sleep`
State: fixed

A model that read [the fix for sleeps](sleep-revives-old-bid.md) suspected it, and a test showed it. A client and its gateway began an hour fast, and were put right. A bid that was then open during a minute's sleep was signed afresh, and saved past its lifetime.

A write's age is measured from the network's time at its call, which must err early. The client took the latest time that it had ever believed. So it missed every later sleep that was shorter than the old error. A gateway that was fast alone hid up to 5 s.

That time is now the last one believed, and no later than the local clock or a certificate supports, or than the namespace's leader has named.

A model that tested this fix revived a bid again, by giving the lot's name in place of its ID. The name was resolved only after the time was taken, so the leader's word for the lot's own committee was missed.

The tests are in `sdk/typescript/test/sleep.test.ts`.

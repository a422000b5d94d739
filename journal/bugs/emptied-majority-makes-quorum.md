# Images from before their seats made a quorum with an old one

Scripts: none
State: fixed

The random restores found it, in seed 1110005427 on `bef575e6`, where a client took an honest node for a liar. A recovered committee moved away from its three first members. All three were put back from unmarked images: one from that era, and two from before their seats. Every disk that knew of the move was then lost too.

The first member offered the other two their seats, and they took empty ones. All three answered, no outsider could object, and the old log served again. The first guess, that it had elected in era 0, was wrong.

## Cause

That is [the first limit](../../docs/guarantees.md#what-no-design-can-detect), which a run is meant not to stage. It counted the two as sound once they ran, since they had no seat to rejoin. So it saw one image, and let the last informed disks go.

## The fix that failed

The old log has a commit by those very voters, so a majority of them once held a log. A rule that "every member" is no quorum if most are empty then stopped this seed, and passed the model and 7,000 restores.

But storms 1200000096 and 1200003333 then stalled for ever, 2 of 4,000. In each, two members of a new child had committed, the third had yet to catch up, and one of the two was put back. The member that held every entry was refused. It sees the same in both stories: its own log, and two empty members. Only a lasting record of who has held the log could tell them apart, and a commit proves that of just one other. A minority's loss must not stop a committee, so the rule was taken out.

## Fix

The first answer was to stage the case no more, which also hid all else that follows such a disaster. A run stages it again, and the judge knows the limit (`restores/revivals.rs`). It remembers a node that was put back until that knows every committee's present members.
A failure is excused only if those make a majority of former members of the roster's committee whom the limit covers, and these are then seen to lead under their former charter. Any other run is judged in full.

`nor_are_two_copies_from_before_their_seats` shows that marked copies are stopped. `nor_are_two_images_from_before_their_seats` shows the limit, and is ignored.

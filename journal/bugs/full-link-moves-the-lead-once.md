# A link that has always been full is taken for distance

Scripts: none
State: open

The simulator found it, when the traps ran under other seeds. In `a_full_link_is_not_taken_for_distance`, five members are equally close, and the lead changes hands under a load that fills the leader's link. On 1 seed of 30, the new leader hands over once more, 6 s later, because "another member has a shorter path". Nothing is lost, and writes wait about 80 ms.

From reading, members measure round trips only while their committee is busy. The trip between the old and the new leader has then always passed a full link, so neither has a short one to recall. If the writers come through the old leader, any third member seems closer. No fix has been tried.

# A member on a thin link never caught up, if its committees had different leaders

Scripts: `many-sources-restart-copies`
State: fixed

A model that tested the core found it. A member at 4 Mbit/s returned to 8 committees with 8 leaders, each of which had trimmed 60,000 entries. After 170 s it had begun over 100 copies and finished none. Nothing was lost.

[A copy waits](thin-link-restarts-trimmed-copies.md) while answers to earlier questions come. But parts from eight sources cross together, and all come after about 17 s. Every copy gave up after 5 s and began again, and its old part was thrown away when it came.

A node now remembers the last question of each copy that timed out. If that answer does come, its copies wait twice as long as it took, up to 40 s, for as long as steps keep coming. A question that is simply lost earns nothing. In the script the member was level after 107 s and 29 copies. With one leader it takes 92 s.

It costs a few false starts before the first late answer. While the wait is stretched, a lost question is noticed after up to 40 s in place of 5, unless its link breaks. A link that brings no part at all in 40 s is still too thin.

The tests are `nor_does_a_copy_of_which_each_part_comes_late` and the one in `crates/core/src/replica/arrivals.rs`. The simulator limits only a sender's link, so its script has one slow source, and only the script on real processes has eight.

# A repair was begun and called off for ever

Scripts: none
State: fixed

Storm 7561 of `f7104abe` never came to rest. Two members had to go, and one of them had a new disk, so every move also seated it anew. The first was replaced, and the move that would replace the second could not be approved.
The planner calls a move off when its newcomer must go, and it took the member on the new disk for one. So it began again, several times a second, and the newcomer copied the data each time.

The same function had two meanings of "newcomer". It now has one, which goes by the node. `a_move_goes_on_though_a_member_on_a_new_disk_must_go_and_cannot` fails without that.

# A node that another did not know got no answer

Scripts: none
State: fixed

The project's own reading of the code found two stalls with one cause, and simulator scripts then showed both.

- A member that had missed over 64 KiB of its committee's handovers could not accept a newcomer while no listed peer was alive. The newcomer showed only the end of the chain, each time.
- A node that was retired while it was cut off kept its seats and their data for ever. By the time it came back, every other node had shut it out, so none could tell it.

A node that is hung up on introduces itself, but that went one way. The receiver now answers. It says how far it has come along the chain, so that the next introduction brings the next part. If its roster lists the sender, it also sends the handovers that the sender
has missed in the committees that they shared, 64 KiB at most. Handovers prove themselves and any client may have them, so neither side gains any trust.

The tests are `a_member_that_missed_more_handovers_than_an_introduction_holds_gets_them_in_parts` and `a_node_that_was_retired_while_cut_off_gives_up_its_seat` in `traps/newcomers.rs`, and one with real processes in `leaving.rs`. It costs one more message for each introduction.

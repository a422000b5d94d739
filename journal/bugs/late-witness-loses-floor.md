# A late answer from a witness cost two members their floor

Scripts: none
State: fixed

The simulator found it (seed 103026322). Two members of five kept entries that the log had agreed to drop. They then told three others, which were catching up, that the leader had lost those entries, so the three never caught up.

A catch-up asks the other voters whether they have reached its position, and holds its copy against the first that has. It took any such answer, also one to a question of an earlier catch-up, about an earlier position.
That witness was behind, and named an old floor. The lower of the two floors counts, so the member passed over the entry that raised it. It then served as the witness of the second.

An answer now counts only for the catch-up that asked. `a_late_answer_to_an_earlier_catch_up_makes_no_witness` fails without that, with a floor that falls. The fix costs nothing.

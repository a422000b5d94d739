# An operator seizes a committee in two moves, while fair repairs are refused

Scripts: `two-moves-take-every-seat`, `operator-takes-half-the-seats`, `two-spares-bar-repair`, `majority-operator-cannot-refill-seat`, `five-members-stay-three`
State: fixed

Models that tested the operator's tools found them. With no consent, an operator grew a committee from three to five, and then shrank it to its own three nodes. Another took two seats of four, and could stop it for good. Meanwhile a dead member was never replaced if two operators had a spare, or if only the one with the majority had, and some namespaces that asked for five members kept three.

The rule counted seats and not fractions, took the share from the size that the mover chose, and guarded only against more than half. It called a seat needed only if no other operator had any node left, so each of two spares barred the other. After a refusal, the planner barred all of that operator's nodes.

The rule in `roster/shares.rs` now goes by fractions, treats half of the seats as control, and allows no want that an unasked size has made. A refusal lowers that operator's cap in the planner by one seat.

The tests in `roster/tests/seizures.rs` search every network of up to 11 nodes and four operators. No series of moves takes a healthy committee past a share, and the planner finds a whole committee wherever one would be approved. One row of the old table demanded the refusal of two spares, and is reversed.

It costs this: where every possible repair gives some operator a majority, one within its share gets it with no consent. A shrink may have to seat a third operator.

Four attempts failed.

- Refusing every even size broke scripts that grow a committee by one other operator's node, which harms nobody.
- A rule of evenness alone lets an operator take the majority from one that has lost a member and has a spare. So whoever has control keeps it while it can.
- With only growth distrusted, an operator could grow three seats to five, and shrink them to four of which it held two. The search found it.
- That search kept the asked size. Once owners asked for five, an operator could stop at four and hold two, as `a_change_of_size_gives_no_operator_half_of_the_seats_if_nobody_need_have_them` found. So nobody may reach half by a change to an even size.

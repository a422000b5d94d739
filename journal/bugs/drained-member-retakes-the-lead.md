# A drained member takes the lead back after each handover

Scripts: none
State: open for lack of time

The simulator found it, in seed 118045224. A drained leader hands over to another member, finds that member silent within about a second, and wins the next election. It then hands over again, and ten terms pass in 12 s. The seed reports no loss.

Why the two keep losing each other was not traced, and nothing was tried. The seed also fails without the rules by which a follower doubts its leader.

The ignored `the_lead_comes_to_rest_beside_a_drained_member_in_seed_118045224` plays the seed. It should become a script, since any change can give a seed another story.

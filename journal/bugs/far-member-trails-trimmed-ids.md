# A very distant member trailed a hot namespace that has a retention

Scripts: `far-member-trails-trimmed-ids`
State: fixed

A model that read the code found it. A member 300 ms away was not back after 100 s beside 101,000 writes a second. At 700 ms it copied about 25,000 trimmed entries a second.

The IDs of trimmed entries come in parts of about 18,000, and each part names the place at which the next begins. So only one was asked for at a time, and a round trip bounded the rate.
An answer also counted as late after 500 ms, whatever the distance, so a member that far away never had more than one step of ordinary entries out either.

One question now asks for up to 17 parts, which the source reads and sends one after another, each under a token of its own. The number doubles while the last part comes promptly, and halves when it does not, so a thin link still gets one at a time.
An answer is late only 500 ms after the quickest round trip that the catch-up has seen.

The script's member now copies about 100,000 a second, counting its start. `a_distant_member_does_not_wait_a_round_trip_for_each_part_of_the_trimmed_ids` and `a_member_that_is_most_of_a_second_away_overlaps_its_steps_too` fail without their rules.

The question for a part has a new field, and a node can hold up to 16 MiB more while it copies. A round trip still bounds the rate, at about 300,000 IDs for each.

# A member that caught up past a trim counted too little for the app

Scripts: none
State: fixed

A model that read the code suspected it, and the simulator showed it. A member held 102 entries, and they were trimmed while it was away. It then counted 48 bytes less for each than the others did.

A trimmed entry's ID stays in its app's count, and the cleaner adds that as it moves the floor. Catch-up moves the floor itself, and added the IDs only of the entries that the member had never held.

The step that files the copy now notes the others too. `a_member_whose_entries_are_trimmed_while_it_is_away_counts_their_ids` fails without it.

Members never judged a batch differently, since only the leader applies a quota. Such a leader let the app store that much more. Counts that are already too low stay so.

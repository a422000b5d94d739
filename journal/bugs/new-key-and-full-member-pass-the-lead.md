# A member with a new key and a nearly full one passed the lead back and forth

Scripts: none
State: fixed

Storm 6413 found it. A leader whose disk was nearly full handed over to a member that had just changed its key, while the committee's charter was still joint. That member's copy of the roster did not list its new key yet.
It took itself for retired, and so for unable to record the charter, and handed back. This repeated every 10 to 20 ms.

A leader that its copy does not list now reads the roster again first, and hands over only if it is still not listed.

The test is `a_leader_whose_copy_of_the_roster_lacks_its_new_key_does_not_hand_back_to_a_full_member`. A leader that really is unlisted hands over one read later.

A member that is really retired [did the same](full-and-leaving-members-pass-the-lead.md).

# A late resumption dropped the withheld writes of a trimmed log

Scripts: `late-resume-drops-withheld-writes`
State: fixed

A model that tested this release's fixes found it. The owner of a steadily trimmed queue resumed three hours after the recovery. The saved writes that the plan had withheld were left out in silence, and their numbers were given again.

Members forget the automatic IDs of trimmed entries, also in a frozen namespace. The leader then took each withheld write for a possible repeat, as it must a client's, and ended the tail there. A write whose predecessor was forgotten went the same way, and so did a lost change that is saved again.

That doubt has no place in a thaw. A tail was once accepted after this very log, and the plan has seen that the log lacks each lost change. So the leader now leaves a withheld write out only where the accept function does, which shows that it was never saved.

The test is `it_outlasts_the_ids_of_a_trimmed_log_however_late_the_owner_resumes`.

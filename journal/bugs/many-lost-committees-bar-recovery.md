# Thousands of lost committees did not fit in one decree

Scripts: `many-lost-committees-bar-recovery`
State: fixed

A model that tested recovery found it. With 4,000 lost committees under a living parent, `plan` said to recover fewer at once, and no flag did that.

A plan now takes committees of single namespaces up to half an entry's size, about 1,850 of three members, and says how many the next plan must take.

The test is `thousands_of_lost_committees_are_shared_among_decrees_that_fit`.

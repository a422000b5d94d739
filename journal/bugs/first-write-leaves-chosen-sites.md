# Payloads were stored at sites that the namespace had not named

Scripts: `first-write-leaves-chosen-sites`, `recovery-leaves-chosen-sites`
State: fixed

A model that tested placement found it. A write that followed `ns create --sites` at once was ordered by the shared committee, wherever that sat. [The sites are now a rule](../chosen-sites.md).

`policy-calls-pass-budget` and `a_crowd_is_shown_a_policy_of_200_mb` made long policies out of sites that no node was at, which a leader no longer takes. They now pad real names with spaces, to the same size.

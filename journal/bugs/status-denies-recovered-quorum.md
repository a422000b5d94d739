# `status` denied the quorum of members that had moved

Scripts: `status-denies-recovered-quorum`
State: fixed

A model that tested recovery found it. Two of three nodes came back at new addresses. Writes were saved, while `status` exited 4 and suggested another recovery.

The survey asked only the roster's URLs. `status` and `ok-to-stop` now seek a silent node at the profile's other URLs too. `node doctor` has no profile, and still advises `node add`.

The test is `a_member_is_found_at_a_url_that_only_the_profile_has`.

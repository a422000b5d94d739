# Readers of one namespace shut out `revoke`, and small reads, in another

Scripts: `readers-shut-out-revoke`, `large-policy-shuts-out-revoke`
State: fixed

A model that tested the real system found it. While 48 streams read an archive over links of 20 Mbit/s, `revoke` in another namespace timed out in up to four tries of six, and those bidders could still bid.

`revoke` first reads the policy. A member kept every range and policy page in one queue for its link, and answered "busy" after a second. So 300 bytes had the same small chance as each page of 1 MiB.

Namespaces now take turns, and so do each one's policy, small ranges and large ranges (`core/src/uplink/turns.rs`). Answers of up to 16 KiB also pass a full window, about 16 KiB of them for each round trip.

`readers_of_one_namespace_do_not_shut_out_those_of_another` and `a_small_range_or_policy_does_not_wait_for_the_window` each fail without their rule.

Those small answers are outside the window, so a write can wait for up to 32 KiB more.

A model that tested this fix found that a policy of over 16 KiB still waited for a page of each of 48 archives, and was told "busy" before its turn came. Large policy pages now alternate with all other large ranges.
`a_large_policy_does_not_wait_for_a_page_of_every_other_namespace` fails without that. A large range of entries still waits for a page of each other namespace, so on such a link it can be told "busy" many times.

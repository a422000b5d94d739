# A creation that races a fall, and is then killed, leaves a fallen role

Scripts: none
State: open

A model that read the code found it. It has not been seen on real processes. A creation reads a lot's policy, a ban with a fall reaches that lot, and then the creation's copy of the fallen role lands. The creation notices and revokes the holder, unless it is killed first. A repeat takes that copy for [a new grant](app-grant-revokes-regranted-key.md).

Rust's first run sends its copies with an expected number, so it cannot race. Its repeats and TypeScript's creations can. An expected number would starve those in a lot that takes bids, and no other fix has been tried.

The ignored test is `a_repeat_ends_a_role_that_a_killed_creation_copied_after_its_fall`.

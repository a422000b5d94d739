# A former owner's shut resumption leaves no recovery key that can take over

Scripts: `former-owners-resume-bars-recovery-key`
State: open

A model found it while it fixed [the same bug with one owner](shut-resume-bars-new-recovery-key.md). A recovery loses a change of owners and the new owners' recovery commitment. If the former owners then resume with `--shut`, the log names the replaced key, which stays barred. A plain `resume` by them repeats both changes and cures it.

Their `Resume` cannot follow the change of owners, as in [the tail that ends there](tail-ends-at-change-of-owners.md). Saving the lost changes after the `Resume` fails once their deadlines have passed. A takeover under a commitment that the log lacks would not convince an auditor.

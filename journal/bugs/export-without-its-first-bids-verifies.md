# An export with its first bids cut out verified

Scripts: `export-without-its-first-bids-verifies`
State: fixed

A model that tested rights found it. It dropped an export's first page, kept that page's policy entries and raised `first`. `verify` passed the file, as it would after a real trim.

The verifier took any `first`. It now holds it against the policy that it has just proved: a trim must reach it, or the namespace is deleted, or a retention was in force after those entries.
`export` applies the same rule to a floor that a node names.

What remains is that a file cannot show whether a retention really had reached an entry. And an export that 0.3.0 made just as a trim landed starts past its own head's floor, and no longer verifies.

The test is `an_export_leaves_out_only_what_its_policy_allowed_to_go`. Four older tests verified exports that started anywhere, and now trim or set a retention first.

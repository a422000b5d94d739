# A recovery ignored silent nodes that only the steward knew

Scripts: `plan-ignores-silent-later-nodes`
State: fixed

A model that tested recovery found it. A namespace moved to three nodes that had joined after the backups. They were stopped while all others lost their disks, so only the steward's profile and `--node` still named them. The plan replaced their intact committee, and both eras gave number 27.

The command asked each URL for its node's key, and dropped the URLs that did not answer. A key that `--at` gave was dropped likewise.

A plan that replaces the roster now stops at such a key, and at a silent `--node` that no backup or node lists. The steward starts the node, or gives the key or URL to `--lost`. A living roster lists every node itself.

The first fix stopped at the profile's silent URLs too. That broke `lost-charter-erases-restored-committee`, which follows the manual with a profile that still has lost nodes. So the plan only lists those for the stewards.

The test is `a_silent_node_that_only_the_steward_knows_must_be_named_lost_too`.

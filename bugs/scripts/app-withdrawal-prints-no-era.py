"""In a recovered namespace "the command line prints entries of later eras" as `11@1`, "and JSON adds `era`" (docs/clients.md).

The steps: a network is recovered and an app is resumed. The house grants a key a role, withdraws it with `app withdraw`, bans the key,
and repeats the ban. Each result that is `saved` at an entry of era 1 must say so. A number without its era is one of era 0, so a trim or
`--grants after` that is given it fails as `other_era`. With --control only the first ban's results are looked at.

The cause: crates/client/src/app/sweep.rs reports a change that it finds in the policy as `Written::bare(Outcome::Saved(seq))`, and
`Written::era` is 0 without a receipt. crates/keelway/src/commands/repeats.rs builds one in the same way.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    net.key("bidder")
    app = net.create("house")
    net.ok("ns", "create", "lot", "--app", app)
    recover_from(net, nightly(net, net.nodes), app, "--app")
    net.ok("app", "grant", app, "bidder", "--role", "writer")
    steps = {"`app withdraw`": "withdraw", "`app revoke`": "revoke", "a repeated `app revoke`": "revoke"}
    results = {name: net.ok("app", verb, app, "bidder") for name, verb in steps.items()}
    looked_at = ["`app revoke`"] if CONTROL else list(steps)
    bare = [
        f"{name} gives {one['seq']}"
        for name in looked_at
        for one in results[name]
        if one["seq"] and one.get("era") != 1
    ]
finish(
    bool(bare), f"entries of era 1 are reported without it: {', '.join(bare)}" if bare else "every number has its era"
)

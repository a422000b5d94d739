# A tag that was used again made an honest node a liar

Scripts: `policy-page-comes-twice`, `policy-fetch-one-timeout`
State: fixed

A model that followed up leads in the clients found that a policy's page could come twice after a change of leader. The simulator found the same for a follow's audit, in seed 5103666.
Each time the client asked something new under an old tag, a second answer to the old question met it, and the client left the node for lying.

Both now ask under a new tag. The audited follow runs on at the node until the new one is answered, so that no live page is missed in between.

A model that ran the command line over a slow link found that the whole fetch of a policy had one time-out, so that `revoke` and `export` failed while pages were arriving.
Each page now has its own, in TypeScript too, and the Rust client goes on from where a connection was lost. If pages from two connections do not add up, it starts again and blames nobody.

The tests are in `crates/protocol/tests/client/blame.rs`, where `an_old_grant_that_crosses_an_audit_is_no_lie` is the seed's fault as a script, and in `sdk/typescript/test/patience.test.ts`.

With a new tag, an audit can no longer hide a request that has waited longer, so the simulator's script for that passes even without the rule `longest-wait-counts`. It still runs as it was.
A follow that lapses keeps its tag, and `blame.rs` has a script of that which fails without the rule.

# A proposal that was overtaken on its way put back a lifted limit

Scripts: none
State: fixed

A model that read [the fix for proposals](proposal-restores-lifted-retention.md) suspected it, and a test showed it. A relay held a proposed `ns set --max-size` while the age was lifted. It was then saved, and the age was back.
Two proposals that are submitted within one round trip do the same, as does a copy that a stalled gateway delivers days later.

`submit` read the policy, and then sent a write with no condition. Only whoever numbers the write can look at the right moment.

The ID already held the log's size at the copy. The policy now remembers where its retention and its placement last changed, and the leader answers `not_yet: stale_copy` if the write would replace a later value.
It is admission, as tickets are. Followers, catch-up and audits do not repeat it, so nothing that an earlier build saved is judged otherwise, and released readers see no new kind of entry.
As a rule of the accept function it would have given a certified refusal, but would also have rejected a saved entry with such an ID.

It costs 16 bytes for each awake namespace, and one more reason on the wire. A leader of 0.3.0 does not make the check, and a `submit` of 0.3.0 does not know the reason, and says `unknown`.
`ns set` without `--propose` cannot use the mark, since its ID is the user's. It [asks for the very next number](retried-set-restores-retention.md) whenever its copy holds a limit.

That [let a proposal land by half](stale-proposal-lands-by-half.md) at first. The test is `a_proposal_that_is_overtaken_on_its_way_puts_back_nothing`.

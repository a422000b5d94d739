# Private reads waited 10 minutes after slow clocks were put right

Scripts: `fast-clock-stops-private-reads`, `challenge-hides-last-entries`
State: fixed

The simulator found it (seeds 81040516, 81052621, 81098539, 81039046, 101007037 and 101129459). Most members had started with clocks a year slow, which were then put right. Private reads got `busy` until the step was believed.
A model that tested clocks found the same on real nodes, where it also stopped open follows, for as long as one member of three was away and another had booted with a fast clock.

[Deciding nothing at a doubtful time](slow-minority-late-bid.md) caused it. A token must end after the latest possible time, which nobody certifies.
A client signs nothing past both its own clock and a certified time, or a gateway could get tokens for any date. So a client whose clock is behind the latest possible time has no date to sign.

Now it signs no date. While the time is in doubt the leader draws a challenge of 52 bits, too large to be a date, and takes a token with that number as its expiry. Nobody could know the number before, so the token is fresh whatever the time is.
A gateway that names a false one gets a token that is never good. The challenge counts only while there is a doubt, and lapses when the earliest or the latest time passes a multiple of 10 minutes. Gateways ask again for its follows at those multiples.
No message changed: the challenge travels in `TokenTime`, and `Busy` with a wait of 251 ms tells a client to ask for it. A token with a date may also reach an hour past the latest possible time, so one that is signed by a right clock is good.

The scripts of `traps/challenges.rs` and `private_reads_go_on_after_most_clocks_started_slow_and_were_put_right` each fail without their rule.
TypeScript has `a committee that is unsure of the time gets an answer to its challenge, and then dates again`.

A doubt costs a reader two more round trips, and as many again every 10 minutes. While it lasts, a token that was signed for longer than an hour can be accepted. Clients of 0.3.0 still wait, as do readers that hold only a token which may have expired.

## What failed

- **A challenge for each leader, and a gateway that asked again at a follow's first page.** A model that tested the fix found that a live reader then missed the entries just before its revocation.
  Manifests now pass the challenge on to the next leader, and an empty page after each grant tells the gateway its period.
- **Guessing a date.** After two `busy` answers a client signed for 40 minutes, and by its own clock. That left out clients whose clocks are wrong: in seeds 101007037 and 101129459 the reader's was a day slow. It also gave longer tokens to any gateway that said `busy`.
- **Believing a step at once if it lands on a steady member's time** was not built. One member that booted fast, and a brief jump of the others, look the same.
- **Certifying the latest possible time** was not built either. One fast clock would have had readers sign tokens for next year.

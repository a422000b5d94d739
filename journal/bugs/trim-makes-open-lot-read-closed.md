# A trim between a client's two reads made it call an open lot closed

Scripts: `trim-makes-open-lot-read-closed`
State: fixed

A model that tested the close found it, in every client. A client read the policy, and then the last bid. If that was gone and the policy showed no trim, it concluded that the bid had aged out, and dated it a day back. But the trim had come between the two reads.

A client that finds the bid gone now asks for a head. It draws that conclusion only if the head has the same era and policy hash. Otherwise it reports what the first head proves, which may be null. That needs no retry loop, and costs such a call one round trip.

Rust and TypeScript decide this with pure functions, and share `vectors/closing.json`. The test is `a_close_is_concluded_from_one_history`.

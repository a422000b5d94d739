# TypeScript said that a lot was open, while its committee refused bids as closed

Scripts: `typescript-closing-calls-closed-lot-open`
State: fixed

A model that tested apps found it. TypeScript folded the last bid in after all the policy entries, so it counted though it came before the first extension. Rust had the check.

The two now share `vectors/closing.json`, whose case "a bid before the first extension" is the test.

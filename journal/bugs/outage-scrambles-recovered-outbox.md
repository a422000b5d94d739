# A short outage made most of an ordered writer's resent writes expire

Scripts: `outage-scrambles-recovered-outbox`
State: fixed

A model that tested 0.7.0 before its release found it in TypeScript. An outbox held 1,000 writes of one ordered writer, and the next run met an outage of 5 s. About 740 ended `refused: expired`, though the network was sound for over 20 s more. None had been confirmed.

## Cause

Each write that was sent again backed off at random by itself. One that came before its predecessor was turned away and waited again, so the chain moved by a few writes a second. `submit` had the same fault in TypeScript and Rust, and so in Python.

## Fix

In TypeScript, a submitted write joins its open predecessor's lane. In Rust, all submitted writes that follow others rest until the same moment, and then leave in their order. Each client has a test whose name begins "an ordered writer's writes that are submitted again". In TypeScript's, 200 writes took 7,076 requests before, and may now take 600.

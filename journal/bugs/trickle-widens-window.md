# A trickle widened a TypeScript writer's window

Scripts: `trickle-widens-window`
State: fixed

A model that tested the clients found it. After 130 single writes, a burst on a slow link kept 45 s of writes open, and a third of them ended `unknown`.

Every prompt write widened the window, even when it was the only one open. It now grows only while it is half full, as in Rust. The test is "a trickle does not widen the window".

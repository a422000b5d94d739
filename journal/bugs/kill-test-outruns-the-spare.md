# A TypeScript test failed one run in ten on a loaded host

Scripts: none
State: fixed

A model met it while running the suite. "A kill while a write has just failed leaves no later one to pass it" found its last write missing, in 30 of 300 runs.

Its gateway turned the first write away as soon as the outbox had three names. A write's spare is stored a little later, and not at all once the write has failed. Without it, the last write rightly cannot land.

The gateway now waits for the spares too. The test then passed 300 of 300 runs.

# TypeScript noted a start at the floor, which then moved

Scripts: `starting-reader-misses-catalogs-trim`, `joining-worker-misses-groups-trim`, `app-ban-misses-racing-trim`
State: fixed

A model that tested 0.6.0 found it. A trim that landed within a round trip of a worker's start took listings with no word, and the group's mark moved past them. In the group's own log, the same race gave a worker a ledger with no snapshot, and it got thousands of committed entries again. In a sweep, it let a ban succeed that had reached no lot.

A feed from `earliest` moves until its first entry is handed on. The catalog, the group's log and a sweep each took `cursor()` before that as the floor.

A cursor that is taken before the loop now fixes the start, so a later trim is an error. The catalog and the group's log then read again. One that is taken during the loop fixes nothing, or a reader of many ageing namespaces would fail in those whose turn has not come.

The tests are in `sdk/typescript/test/starts.test.ts`.

# A simulated power cut tore a file that had been replaced and flushed

Scripts: none
State: fixed

CI found it, in one random case of `recovery_agrees_with_the_twin`: a list of IDs failed its checksum after a recovery.

The fault was in the disk in memory that the tests use, and not in the store. A process died while it wrote to an annex segment. The next one replaced that segment. A later power cut then undid the old unsynced write, but in the new file.
A real disk cannot do that, since the store writes and flushes a new file, and renames it over the old one.

The disk in memory now forgets a file's unsynced bytes when the file is replaced or removed. The failing case is kept in `crates/store/tests/proptest-regressions/crashes.txt`, and the test itself is unchanged.

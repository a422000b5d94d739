# One of two archivers calls a part damaged

State: fixed

A model that checked the promises saw it once, and did not keep the record. Two archivers shared a folder, with `--keep 20KB --part-age 1s` and `--keep 0B --part-size 10KB`, and were killed at random. One exited 6 with "the store did not keep what it was given".

From reading, a part's name holds only its range and its size. Two archivers can cut the same range under different certificates, so one replaces the other's file with a sound one of other bytes, before `Store::put` reads it back. Bytes that differ are now audited, as a reader would, before they are called damaged. The test is `archivers_that_race_for_the_same_names_all_succeed`.

# An old secret key or a mistyped key can pass for a public one

Scripts: none
State: fixed

A model noted this when it built [the test for a real key](../secret-or-public.md). One secret in sixteen from before 0.3.0 passes that test, and so does one mistyped key in sixteen. In a list of over 256 keys half of them passed, since the full test was too slow there.

Long lists now get the full test for the sum of each 32 keys, in Rust, in Python and on the command line. One wrong key among the 32 fares as it would alone. Two can cancel each other, about once in seven.

The rest is not cured. One string in sixteen *is* a valid public key, and no test of its bytes can tell that it was meant as something else. That takes a checksum in the text of a key, and refusing bare digits, which breaks every stored list.
No milder rule exists. The documents let a program grant any public key as 64 digits, so every valid one must pass, and the mistyped one is among them. A checksum that is optional, such as one in the letters' case, leaves bare digits as they are.
Keys cannot be drawn so that their slips show, either. A key has 960 neighbours that differ in one digit, and none of them is valid for only about one key in 10^27.
A new key could be ground to hold a checksum of b bits, and any key one digit away from such a key be refused. That takes 2^b tries for each new key, and still refuses 960 in 2^b of the keys that exist: one in a thousand, at a million tries.
TypeScript still gives lists of over 16 keys only the test for a point, because even decoding a point is slow there.

The test is `a_wrong_key_fares_no_better_in_a_long_list_than_alone`. `no_mistyped_key_passes` is ignored, and shows what is left.

[Keys are now printed with a checksum](../printed-keys.md), and `no_mistyped_printed_key_passes` replaces that test. The limit that is left is that bare digits, which programs pass, still get only the test for a real key. `no_mistyped_bare_key_passes` is ignored, and shows it.

# A number that was stored before a recovery trims the new era's writes

Scripts: `stored-number-trims-new-era`
State: fixed

A model that listed the known faults found it. An archiver stores the last number that it has read, and a recovery gives that number again. A new client, or a fresh home, then trimmed up to it for the present era. So did an old one once it had met the new era in any way, such as by `ns resume`.

A client [remembered one era for each namespace](repeated-trim-command-drops-new-era.md), and took every number for that era's.

The first attempt remembered which numbers it has given in each era: those of entries, receipts and heads, in up to 256 runs. The home folder does the same. Any other number is signed for era 0, in which it reaches no later era's entries. A read from a bare number gives none, since its reader may have missed the entries before it. The proxy's callers do not know of each other, so it signs every trim, deletion and fall of grants for era 0 unless they name another.

It costs a head before a new client's first number in a recovered namespace, and a small write to the home for each page read there. A program that works a number out, such as the last less 100, must now pass its era there.

**One case was left.** A client that has never seen the namespace still takes its last two numbers for the present era's. Refusing those too was tried, and `old-trim-drops-new-era` then failed: it hands a new client a number that another has just been given, and that trim must land. A stored number that happens to be at the end makes the very same call. `a_new_client_holds_back_a_stored_number_at_the_logs_end` showed it.

**The fix removes the guess:** [a number's era is what the caller passes](../numbers.md), and otherwise 0. `old-trim-drops-new-era` now passes its era.

The tests are `a_new_client_holds_back_a_stored_number_at_the_logs_end`, `nothing_that_a_client_has_seen_gives_a_number_its_era` and `conformance/test_numbers.py`.

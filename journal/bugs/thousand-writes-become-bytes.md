# `--per-key 10k/day` limited bytes, and not writes

Scripts: `thousand-writes-become-bytes`
State: fixed

A model found it by trying the usual spellings of a rate. Whatever was no plain number was parsed as a size, and the parser of sizes takes `10k`.

A size in a rate must now end in `B`, so `10k` is refused with both spellings in the message. Reading it as a count would have changed the meaning of commands that worked. `a_rate_is_of_writes_unless_it_has_a_size` shows it.

# A client of 0.4.0 reads nothing of a log that ages steadily

Scripts: `old-client-never-enters-ageing-log`
State: open

This is a cost of [serving no aged entry](respite-serves-aged-entries.md). The client learns the floor, which has aged out by the time that it asks for it. `read` then says that entries were trimmed, prints none and exits 0.

Holding the floor for such requests would serve aged entries again, to clients of 0.5.0 too, which [send the same bytes](old-client-is-not-told-to-upgrade.md). Upgrading the client cures it.

# A worker whose batch hangs keeps its shares

Scripts: `hung-batch-keeps-its-shares`
State: open

The model that wrote groups noted it as a limit. A command or a program that never ends its batch holds up every lot in that worker's shares, since the lease is renewed in the background. Nothing is lost.

| Tried on paper | Trouble |
|---|---|
| A default deadline for a batch | The manual promises that a long batch keeps its lease, and a batch may be 8 MiB. Any deadline would make letters of a slow sink's good entries |
| Give up only the shares that the batch does not touch | A claim ends as a whole, so the batch could never be committed |
| A deadline as an option | `timeout` in the command does the same, and its exit rejects the batch |

PostgreSQL and webhooks have time-outs, and the proxy gives up a caller after its lease. A watchdog that kills a hung worker now [leads to the entry's letter](entry-kills-every-worker.md).

# Workers and archivers stop unattended

Scripts: `worker-sticks-to-standby`, `one-order-ends-every-postgres-worker`, `duplicate-order-ends-postgres-workers`, `statement-timeout-never-books-backlog`, `abandoned-delete-keeps-shares-for-ever`, `failed-workers-use-up-proxy`, `rejected-notice-spins-worker`, `dead-letter-outage-stops-all-lots`, `two-groups-trade-letters-for-ever`, `long-outage-ends-patient-archiver`, `archive-follow-ends-at-outage`, `long-retry-after-is-cut-short`, `python-drop-by-name-drops-nothing`, `drop-loses-to-earlier-add`
State: open for lack of time

A model that ran an order service on 0.6.0 found these. One bidder's payload can end every PostgreSQL worker, and a worker sticks to a standby after its primary restarts. The proxy keeps dead workers' shares.
Dead letters can spin, block other lots or breed. An archiver gives up in a long outage, and `drop` can do nothing.

Most have one root: a list names the errors that are an entry's own, and it can never be complete. A short list should name the outages instead, and one loop should outlast them. No fix has been tried. Each script's first lines name the code.

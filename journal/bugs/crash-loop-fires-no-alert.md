# A node in a crash loop fired no alert

Scripts: none
State: fixed

A model that tested the operator's tools suspected it, and `promtool` showed it on a series that was up at every other scrape.

Each rule that could apply waits for two minutes of trouble, and each start ended that wait. No metric showed a restart.

A node now reports when it started, and `KeelwayRestarting` pages at three restarts in half an hour. The test is "a crash loop pages, and a restart does not" in `deploy/alerts.test.yml`.

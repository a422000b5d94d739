# A quiet node aborted when it could not start a thread

Scripts: `thread-shortage-aborts`

State: fixed

A model that tested faults of the host found it. A node whose user was out of tasks for a few seconds aborted at its next write.

Every worker ended when it had been idle for a while, and a pool with no thread had nobody to leave a job to.

Each pool now starts with one thread and keeps its last, so a failure to start another only makes a job wait. `an_idle_pool_keeps_a_thread_so_that_no_job_depends_on_starting_one` shows it. It costs two idle threads.

Large HTTP answers and name look-ups use Tokio's threads. By its source, such a job waits during a shortage until a later one starts a thread. That was not run.

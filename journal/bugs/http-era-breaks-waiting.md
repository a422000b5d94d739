# An HTTP reader that waited for a later entry got `broken_promise` when it passed `era`

Scripts: `http-era-breaks-waiting`
State: fixed

A model that tested HTTP found it. The log ended at 2, and `from=5&era=0` was answered with 502.

`from` with `era` was taken as a claim to have seen the entry before. It now waits if the log of that same era is shorter. A later era still gives `diverged`, and a `Last-Event-ID` past the end is still a broken promise.

The test is in `test_the_command_line_resumes_an_app_and_http_names_the_era`.

# An outage ended a patient archiver, and any reader of an archive

Scripts: `long-outage-ends-patient-archiver`, `archive-follow-ends-at-outage`
State: fixed

A model that tested 0.6.0 found both. With `--timeout 30m`, an archiver exited as its bucket came back, and blamed its own clock. `pipe --archive --follow` exited at any outage that was longer than its time-out.

The S3 library repeats a request under its first signature, and was given the whole time-out for that. It now gets 10 s at most, after which the store makes a new request.

Only the archiver tried again, in a loop of its own. Now it and the reader use the loop that the sinks use. After an outage the reader lists the archive afresh from its cursor. It also pins its folder, as an archiver does, since an unmounted one passed for missing parts.

The tests are `a_request_to_a_bucket_that_is_down_is_signed_anew` and `a_following_reader_outlasts_the_loss_of_its_folder_and_of_the_nodes`. An archiver in an outage now tries every 5 s, where it came to wait 30.

# A cursor that waited for a time aged out

Scripts: `waiting-cursor-ages-out`
State: fixed

A model that tested 0.6.0 found it. A job read from a time to come, while earlier entries came and aged out. Its place moved only with an entry that it was given, so the floor passed it, and every later run failed as `trimmed`.

A read that resumes such a place now first moves it past the entries that are proved to be older. If the head is older than the time, that is all of them. Otherwise it searches, as a first read does. The place passes a trim only if a kept entry is older than the time, since a trimmed one might otherwise have been wanted. So a job that comes back after its time, and finds no older entry left, still fails as `trimmed`.

By count, a resume after the time takes one read for each halving of the new entries, and one before it fetches no entry. The test is `test_a_place_that_waits_for_a_time_outlasts_trims_of_older_entries_alone`, in each client.

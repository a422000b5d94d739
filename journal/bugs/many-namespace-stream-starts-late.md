# A stream of several namespaces missed entries that were written after it opened

Scripts: `many-namespace-stream-starts-late`
State: fixed

A model that tested 0.6.0 found it. A page opened `/v1/events?from=next`, got its 200, and wrote a bid, which the stream left out in silence.

The call answered at once, and each namespace's read began only as the body was polled.

The call now answers once each start that is no number has become a place, and its first ID names all of them, so a browser that is cut off at once resumes from there too. A namespace that cannot start within `timeout` gets a `problem`, and takes its `from` when it does start.
The call also ignored `Authorization: Bearer`, which now takes the same list as `token`.

`a_stream_of_several_takes_its_tokens_as_a_bearers_and_names_every_start_at_once` shows both. It costs one round trip before the answer, or `timeout` if a committee is down.

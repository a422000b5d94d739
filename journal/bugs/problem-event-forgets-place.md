# A `problem` event erased the reader's place

Scripts: `problem-event-forgets-place`

State: fixed

A model that tested with real HTTP libraries found it. A reader that reconnected during an outage missed entries afterwards, or got them twice.

The HTML standard starts each connection with an empty event ID, and every event makes that the reader's last. The answer to a failed resumption was a `problem` event with no ID, so the next request started from the URL's `from`.

Every `problem` event now repeats the reader's place, whatever the error. `a_stream_on_a_node_that_reaches_no_majority_says_so_and_may_be_resumed` checks both kinds. It costs nothing.

# `Accept` and the WebSocket request were read more loosely than their standards say

Scripts: `accept-and-upgrade-unchecked`
State: fixed

A model found this while it tried the product as an operator would. `Accept` and `Content-Type` were searched for a substring, and an upgrade needed only two headers to be there.

Media types are now parsed, with their weights. An upgrade needs GET, HTTP/1.1, both tokens and version 13. The tests are `media_types_are_read_by_their_weights_and_in_any_case` and `only_a_whole_websocket_request_is_upgraded`.

A caller that closes its sending side still gets no answer. That looks the same as one that has gone, and a long poll would otherwise be kept for nobody.

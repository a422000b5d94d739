# A name of 64 hexadecimal digits wrote into another namespace

Scripts: `hex-name-writes-elsewhere`
State: fixed

A model that used the clients found it. Python and TypeScript created a price log that was named after its lot's ID. Every later call read that name as an ID, so the prices went into the lot. The command line and the proxy had always refused such a name.

The command line's rule is now every client's: `check_name` in Rust, which Python, the proxy and the command line call, and its twin in TypeScript. Both are tested against `vectors/names.json`.

| Rejected | Why |
|---|---|
| Refusing the name in the nodes | Logs hold such names, and released clients still send them |
| Trying the text as a name if no namespace has that ID | The lot exists, so the very case that was found would remain |
| Refusing only the 64 digits | A name that one client takes and another cannot type is a second rule |

Only creation checks a name. `namespace(NAME)` still gives the ID of one that was created before, and groups keep their names, which have a prefix. The Python wheel now carries Unicode's table of invisible characters.

The tests are `conformance/test_names.py` and `names_are_judged_as_the_vectors_say`.

# A cursor that was saved from a shorter list erased the other namespaces' places

Scripts: none
State: fixed

A model that tested the clients suspected it, and tests showed it in Python and TypeScript. A program read two lots, then only one, then both, and saved its cursor each time. It was given the other lot's entries a second time.

`save` replaced the whole file with the reader's own places. It now keeps those of other namespaces, which costs a read of the file. `cursor` still gives only the reader's own, since programs store and join those themselves.

The tests are `test_a_cursor_that_is_saved_from_a_shorter_list_keeps_the_other_places`, and its twin in `sdk/typescript/test/reading.test.ts`.

# A reader's `drop` did nothing, or was undone

Scripts: `python-drop-by-name-drops-nothing`, `drop-loses-to-earlier-add`
State: fixed

A model that tested 0.6.0 found these.

| How it showed | Cause | Fix |
|---|---|---|
| In Python, a namespace that was read by its ID was not dropped by its name | The name was compared with the text of the read | A reader keeps its clients' keys, and works out the ID. A name that has no key, or fits two of its namespaces, is an error |
| In TypeScript, an `add` that was under way undid a later `drop` | It was noted only after an await | It is noted at once, and a `drop` calls it off |
| There, `add` after `drop` gave old entries, even with `from: "next"` | The reader's `resume` and `savedAs` went before any start | After a drop they give way to a start. With none they still count, since the first entry would repeat more |

The tests are `test_a_namespace_that_is_read_by_its_id_is_dropped_by_its_name` and "a drop calls off an add that is under way". A TypeScript reader keeps the ID of each dropped namespace.

# An entry could be both handled and a dead letter

Scripts: `lettered-entry-is-also-handled`
State: fixed

The model that wrote the outside check found it. A worker that died between a letter and the commit of its place left that entry to be tried again, and the sink could then take it. So could a letter whose outcome was unknown.

Nothing recorded that the group had given an entry up. A worker now saves a note of that in the group's log before it writes the letter, under its fence. Whoever meets that entry or notice again writes the letter, and asks no sink. The note ends with the place that passes it, or with a seek. It is an ordinary cursor, so no record changed, and workers of 0.6.0 pass over it.

| Weighed | Why not |
|---|---|
| Ask for a letter before giving any entry | A round trip for every entry |
| Read the letters at each claim | It needs the right to read them, and an uncommitted letter may lie behind any number of others |

It costs two more entries of that log for each letter. While no letter can be written, the entry now waits for that, where a follow used to try the sink again. The other entry has the sink's error, for a successor's letter. The first version lacked it, which the settling example's test caught. Workers with different keys can still write a letter each, since a name belongs to its key.

The test is `test_an_entry_that_was_given_up_reaches_no_later_sink_until_a_seek`, in each language.

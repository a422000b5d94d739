# An entry can be both handled and a dead letter

Scripts: `lettered-entry-is-also-handled`
State: open

The model that wrote the outside check found it. A worker that dies between a letter and the commit of its place leaves that entry to be tried again, and the sink may then take it. Workers with different keys also write a letter each.

Nothing records that the group has given an entry up before its letter is written. These cures were weighed, and none was built.

| Option | Trouble |
|---|---|
| Ask for a letter before giving any entry | A round trip for every entry, since the committed place may lie far before the lettered one |
| Read the letters at each claim | It needs the right to read them, and an uncommitted letter may lie behind any number of others |
| Note the intent in the group's log first | It looks sound, also for workers that keep their own places. But a namespace's reader cannot write to that log today, in either client, and a place that is moved back by hand must clear the intent |

# A reader's cursor outlasted the entries that it had passed

Scripts: `cursor-outlasts-output`
State: fixed

A model that tested the product in the field found it. With `read --cursor C >> archive`, a power cut on the reader's machine left an archive without entries 1 to 51, and the next read went on from 52.

The cursor's file was flushed after every page, but the output was only handed to the kernel. So the careful flush was what made the gap certain.

The command now flushes standard output to disk before it saves the cursor, if that is a regular file. Through a pipe it cannot know where the bytes end up.

`entries_reach_the_disk_before_the_cursor_that_passes_them` in `crates/keelway/tests/cli/output.rs` checks the order of the system calls. The script cuts the power of a real ext4 file system.

It costs one more flush a page, only with `--cursor` and a file.

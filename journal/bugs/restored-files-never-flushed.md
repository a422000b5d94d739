# A power cut soon after a restore emptied the files of a member that had acknowledged writes

Scripts: `restored-files-never-flushed`
State: fixed

A model that tested the core found it, when a restored node could not start after a power cut. Two members were put back with `cp -a`, rejoined, and saved a write. The power failed before the kernel had written the copies out, and both came back with empty files. The committee had lost its majority.

A node flushed what it wrote itself, and took the files that it found for durable. Tools that copy files do not flush them.

A node whose data is a copy, or has no `origin` mark, now flushes every file of it before it opens them, and its key and network file too. The mark is renewed only afterwards, so a start that is cut short does it again. `syncfs` would be one call, but it waits for every other program's writes as well.

`a_node_flushes_a_copy_of_its_data_before_it_runs_on_it` fails without the fix. The first start on a copy now waits until the copy is on disk. The configuration file is still the operator's to flush.

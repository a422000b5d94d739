# After a trim, a full member's backup leaves out that whole namespace

Scripts: `full-members-backup-drops-namespace`
State: open

A model that tested backups found it. An owner trimmed 9 of 101 entries, and the next backup of a member that was too full to follow held none of the other 92. They are lost if it is the only survivor.

Such a member drops entries on the others' word, without the entry that allows it, so its copy looks like an unfinished catch-up. A plan must still refuse a gap that no signed trim explains. So the member must keep that trim, and a seed must carry it past the copy's end.

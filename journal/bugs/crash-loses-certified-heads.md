# A crash loses up to five seconds of certified heads

Scripts: `crash-loses-certified-heads`
State: open

A model that tested backups found it. Twenty writes were saved 3 s before a power cut, and one member came back. Its backup held them, but `export --backup` left all twenty out, since no certificate covered them.

From reading, heads reach the disk only with the index's checkpoint (`core/member/heads.rs`), and only a majority can state a head again. A cure would put certificates in the journal. None has been tried.

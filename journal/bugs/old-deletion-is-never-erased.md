# A payload that was deleted under 0.4.0 stays on the disks

Scripts: `old-deletion-is-never-erased`
State: open

A model that listed the known faults found it. A namespace was deleted under 0.4.0, and the network was upgraded. Its payload was still in the members' journals 100 s later. One that is deleted after the upgrade is erased.

[Erasure](../erasure.md) works from a list of dropped payloads, which 0.4.0 did not keep. The bytes stay until their segment is cleaned.

No fix has been tried. A node could sweep its old segments once, at the upgrade.

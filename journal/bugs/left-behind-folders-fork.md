# Folders that are left on old hosts can form a second committee

Scripts: `left-behind-folders-fork`
State: open for lack of time

A model that tested the operator's tools found it. All three nodes moved to new hosts at once, and the services on two old hosts were then started again, with no reboot. One number was given twice, and both receipts verified.

The old folders are the originals, and keep their restart notes. So they look exactly like two members that have been restarted while the third is down, and they are a majority. Each looks for a twin only at the address in its own old roster, and finds itself.

A move of most of a committee at once now needs `node confirm-restore`, by which the operator states that the old folders will never run again, and the manual says to delete them. That narrows the way in, and is no fix. The script gives that confirmation, and still forks.
Nodes that move one at a time did not fork, since the log of a later mover gates the earlier ones' old starts.

Left to try: a moved node could keep calling its former address, and a starting node could wait for that call. This cannot help if the old hosts are out of its reach.

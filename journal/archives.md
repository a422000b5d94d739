# History beyond a disk

**Problem.** The auction fills 1.4 TB a day on each member. A retention frees the room, but the history is then gone.

## What a part is

| Option | Verdict |
|---|---|
| A new format, with an index and a manifest | It needs a decoder, a verifier and a migration of its own, and the manifest is a second thing that a crash can leave behind |
| Pages alone | The smallest, and what a live reader checks. But nothing could check signatures or rights once the live log is gone |
| **An export of a range** | Chosen. `verify` and the SDKs already check one. Each repeats the policy, so a part's size and age grow with the policy |

The names are the index. They begin with the part's last entry, so S3 can list from any number, and a start costs as many names as the live log has parts.

Naming a part by its first entry alone, with a conditional put, would keep two archivers from overlapping. But a store that ignores the condition would let a short part replace a long one that had been trimmed. With both ends in the name, overlaps are harmless, and a reader takes any part that has its next entry.

The loss of the first parts would look like an archive that began later, so an empty object's name holds the first number. It was once an object's content, which a second archiver could overwrite.

## Recoveries

A recovery can give the numbers of archived entries to other entries.

| Option | Verdict |
|---|---|
| Stop, and ask for a new archive elsewhere | The first design. Nothing was lost, but the history no longer read as one log, and an unattended archiver stayed down |
| Go on in the same row if no archived entry was lost | An archiver that has not heard of the recovery can still add lost entries to that row |
| Begin the new era's row where the two histories part | It copies least, but each trim and each read must then clip parts of several eras |
| **A row for each era, which begins at the live log's floor** | Chosen. It copies what the live log holds once more, and a stale archiver writes only into a row that no longer counts |

A row begins only if the archive's root at the floor is the live log's. Within an era no number is given twice, so a start needs only the last part's name. That is why the part itself may be in cold storage.
A trim is signed for the era whose root was compared, so a leader holds it back if it arrives after a recovery.

## Trims

A trim is a policy entry, which stays for ever and goes into every later part. One for each part would be over 20,000 a day at the auction's rate. So a follow trims only when it can drop a quarter of what it keeps, and never for entries that are all policy: each trim would otherwise cause the next.

The check before a trim is the reader's own walk. So whatever a reader could not get back is not trimmed, whichever run stored it.

## Speed

The figures in the table are from before eras had rows.

`crates/archive/speed 40000 30` writes 40,000 entries of 256 bytes a second for 30 s, while an archiver follows and trims to 100 MB.
Three nodes, SeaweedFS 4.18 and the archiver shared a 32-core AMD EPYC virtual machine without IFMA. These are three runs of a release build of `aaf005b`.

| | Runs |
|---|---|
| Entries not yet archived after 15 s, which is all of them | 600,401; 600,801; 600,401 |
| After about 20 s | 87,956; 87,632; 87,668 |
| After about 25 s | 52,673; 53,924; 52,268 |
| After about 30 s | 87,541; 88,954; 9,508 |
| The live log's floor by then, of 1,200,006 entries | 794,464; 794,079; 793,650 |
| The archiver's processor time, in s | 14; 13; 14 |
| Its peak memory, in MiB | 772; 878; 829 |
| Reading all 1,200,000 messages from the archive and the live log, in s | 4.2; 3.4; 3.6 |

With a row for each era, three more runs shared a host whose load was about 200, where the writer reached only 22,000 entries a second. The archiver stayed 206,000 to 317,000 entries behind, which is about two parts and did not grow, and took 20 to 24 s of processor time for the 1,200,000 entries.

In the first three runs, from 20 s on, each sample found the archiver at most 2.2 s of writes behind. It reported no part in the first 15 s of any run.
The first guess was the follow with which it waits for more entries. That was wrong: into a folder it stores at once. A new SeaweedFS also keeps `curl` waiting 14 s for its first object of 2 MB, though not for one of five bytes. The scripts now store such an object first.

## Faults under load

`crates/archive/speed 40000 30 faults` has four spells of load, and after each compares every byte of the archive and the live log with what was sent. Two runs, and a third at 15,000 a second that also passed, shared a host with IFMA whose load was 60 to 190. So the writer did not always reach its rate.

| Spell | Entries a second | Not yet archived | Read back |
|---|--:|---|---|
| No fault, in the calmer run | 39,000 | 604,000 at 15 s, while a new SeaweedFS stored nothing. 13,000 at 31 s | All 1,200,000 |
| Two kills of the archiver, and one each of the leader and the store, in that run | 38,000 | 61,000 to 130,000, and 262,000 just after the store's | All 2,400,000 |
| The same two spells in the crowded run | 20,000 | Up to 533,000, and 1,052,000 while the store came back | All 2,400,000 |
| A backup, more writes, the loss of every disk and a recovery, in the crowded run | 30,000, and then 36,000 | 102,000 to 519,000 | All 4,431,683 that remained, and none of the 368,317 that were lost |

One archiver ran through the recovery. Its peak memory was 0.7 to 1.0 GB.

The calmer run failed its last comparison, at the first line after the backup's export. The script had taken that export for the recovered log, but an export ends at the last certified head, and a recovery keeps all that is committed.
In 24 backups under load, 12 held 15 to 135 entries more than their exports. The script now asks the recovered log where it ends, and demands that it reach the export's end. In the two runs since, the ends were the same.

Two runs at once hung, in separate network namespaces, because SeaweedFS has sockets at fixed paths in `/tmp`. They now take turns.

## Wrong guesses

- I took a read that opens after a cursor as proof that the live log has the same history. The root is compared only with the first page, so after a recovery the archiver [trimmed entries that it did not hold](bugs/archive-trims-recovered-entries.md).
- The library's folder store does not flush unless asked to.
- With no credentials the library asks a cloud's metadata service. The first cure demanded any one variable of a source, but the library passes over a source that is set only in part, and over `AWS_SKIP_SIGNATURE=0`. The command now demands a whole source, and names the variable that it lacks. `refusals.py` gives that address to a stand-in, in a network namespace of its own.
- The library's time-out for retries is not its only limit. It also stops after ten tries, which took 2 to 4 s against a bucket that answered 503, and it gives each request 30 s however large it is.
- Every error of the store was taken for an outage, so a follow repeated `ExpiredToken` for ever. A refusal now ends it.
- A node's word for the floor is not enough for an archiver that will trim. It is now held against the policy, as an export's is.

# Checking an export

## The problem
Nine million entries must be checked in under 30 s, from the network ID alone, and a damaged file must yield its first bad entry.
Signatures are nearly all of the work and need no order. Rights, duplicates and "first" all need order.

## The shape
An export is the pages that a reader gets anyway, so writing one hashes nothing. Each page carries the tree's edge before it, so a worker can decode it, hash it,
check its signatures and reach its root with no other page. The ordered pass compares edges, checks one certificate a page and runs the accept function.
A failed read is held back until the records before it are checked, so the fault reported is always the earliest.

The file names one certified head at its start, and must end exactly there. Without that, a file cut between two pages would be a sound, shorter export.

`cargo run --release -p keelway-log --example audit_speed`: 9,000,014 entries of 256 bytes from 200,000 keys, 3.7 GB just written and so probably still in the page cache,
on a 32-core host with AVX-512 IFMA that was also compiling.

| | Whole | Parallel part | Load average |
|---|---|---|---|
| Payloads freed by the ordered pass | 16.0 s | 5.0 s | about 15 |
| Payloads freed by the workers | 18.2 s | 5.5 s | 90 to 280 |

The guess was that the ordered pass would take about 4 s. With reading, it takes 11 s, and is what to speed up: it does not overlap with the workers.
The second row was meant to shorten it, and under that load shows nothing either way. The change stayed because a window then holds fewer bytes.

## What was given up
- **Old predecessors.** An automatic ID is forgotten once its deadline has passed, since a second copy would be refused as expired. A write may still name it in `after`.
  Keeping every ID would make memory grow with the file, so the verifier counts those writes and reports the count.
- **Naming one entry for every fault.** A changed payload, a forbidden write or a duplicate is named exactly. A changed time stamp or a dropped entry may show only in the root,
  and then the page is named. A checksum for each entry would narrow that, but only for accidents, and the exporter would have to hash everything.

## Evidence of a fork
The hard part is not to accuse an honest committee. Three things look like forks and are not, and a test holds each:

- One number in two receipts with different hashes: a named write was signed again with a later deadline. Receipts are compared by author, ID and content.
- Number 1 for two different writes: every `Create` of an existing namespace is answered with 1.
- A handover that is already known is accepted without a look at its certificate, so that certificate may be made up, and counts for nothing.

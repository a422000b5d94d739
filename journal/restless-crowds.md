# 50,000 readers on a full host

**The target of 50 ms at p99 is missed by far.** `restless-crowd.toml` leaves readers seconds behind, because the nodes and the 50,000 clients together fill the host.

## The roofline

A profile of 5,000 readers (`quick` build, busy host) is flat. The nodes take half of the time and the clients half. The kernel is half of the nodes' part and a quarter of the clients'.
In the full run the nodes use 11 to 12 cores, or about 23 µs a delivery. So one price costs about 2.3 core-seconds at both ends, which is 70 ms of 32 cores, and the kernel alone would take 25.
Ten prices a second thus use two thirds of the host before any burst, in which the clients must also check 5 million entries a second. What queues up then drains slowly.

## What was tried

**Writing without waking.** Each delivery woke its connection's task, which often moved between threads too. Now the thread that has the replies writes them, and a crowd's are dealt to the helpers in rows of 64.
The same commit, "Write to a crowd without waking its tasks, and pace new connections", made a node that is behind accept only eight connections a millisecond. Three turns each of the whole workload, with release builds on a quiet host of 32 cores without IFMA:

| | Nodes' cores | A reader's median, ms | p99 | A writer's p99 | A late reader's p99, once level |
|---|---|---|---|---|---|
| Before | 12.5, 11.9, 11.2 | 1,754, 359, 304 | 11,166, 2,484, 2,057 | 51, 43, 39 | 767, 743, 846 |
| After | 11.4, 11.5, 10.6 | 1,882, 414, 545 | 9,208, 4,760, 3,824 | **100, 76, 105** | 536, 628, 606 |

I had guessed that cheaper writes would shorten the queues. They saved 6% of the nodes' time, helped the crowd not at all, and doubled the writers' tail, probably since four threads in each of 50 nodes then competed with the members. It was reverted.

**Resting.** Nothing told a gateway that the host was full, so it went on sending 12 pages a second. Now each row measures how long it waited for a processor. If that is longer than it worked, the gateway joins its crowds' pages for three times that wait, up to 300 ms, and one thread writes to 1,024 readers.
A host with processors to spare never rests. This is kept, together with the first change. Four turns each of 3,000 readers with one burst, with `quick` builds on a host at a load of 150:

| | Nodes' cores | A reader's p99, ms | A writer's median | p99 |
|---|---|---|---|---|
| Neither change | 0.50, 0.88, 0.70, 0.80 | 3,928, 1,751, 1,889, 1,227 | 503, 223, 435, 845 | 4,059, 755, 1,595, 1,244 |
| Both | 0.57, 0.70, 0.62, 0.66 | 1,065, 1,589, 1,439, 962 | 58, 82, 55, 67 | 200, 631, 201, 244 |

The second build also has half an hour of other changes. **The whole workload has not been run with resting,** and the pacing of connections was never measured apart.

## What is left

A connection in clear text takes about 17 kB of a node, against a target of 12. The WebSocket library's read buffer is 8 KiB of that.
The clients' half could shrink if those in one process shared the pages that they have checked, but the benchmark would then no longer measure real readers. The next step is to put them on other machines.

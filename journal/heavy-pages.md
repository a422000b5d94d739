# Heavy pages are relayed within each site

> A member now sends five copies of heavy pages, and [gaps are closed at the gateway](one-stream.md).

## The problem

A full reader of the auction takes 6 MB/s, and 12 in a spike. A member sent up to 16 copies itself, whatever their size. On 15 machines, gateways left the members that were short of processor time, and the others sent 40 to 190 MB/s while ten machines with no seat had room. Their links and processors were then full, for writers too.

## The design

[The tree](relays.md) keeps its two levels, its seals and its pulses. Only the dealing changes, once a namespace's copies pass 16 MB/s. Each site gets as many relays as the square root of its gateways, so pages enter a site few times.

| Gateways of one member | Copies before | Copies now |
|---|--:|--:|
| 7 in one site | 7 | 2 |
| 7 and 6 in two sites | 13 | 4 |
| 240 in one site | 16 | 15 |

Relaying always was rejected: a relay adds a hop and a check of every page, and is one more node that can stall. So light namespaces and those with two gateways are served as before.

## What relays needed to carry an auction

- **A new leaf's first relayed pages can overtake the member's word of its relay,** and were dropped. The leaf now keeps them for a second, and judges them once it has the key. Without that, `a_new_leaf_misses_no_page_that_overtakes_the_word_of_its_relay` has a gap.
- **A pulse passed the pages that waited for the member's own link.** By reading, leaves would then blame their relays, and be served by the member whose link was full. A pulse now waits as long as those pages do. No test shows this one.
- **Half a second is too long for a stalled relay** at this rate, so heavy pages have a pulse every 125 ms.
- **Failed relays and their leaves** were served by the member, up to 16 of them. While pages are heavy that is one pair.

## Measured

In the simulator, twelve readers take 24 MB/s from a member whose link carries 12. The longest waits were 1,057 ms for writers and 2,016 for readers, and are now 10 and 11.

## What it costs

A frozen relay holds its leaves up for up to 300 ms, and writers not at all. A leaf whose relay changes can still have a short gap, which it fills. Relays are chosen by order of arrival, and not by host or by load.

# A thin link passed for a lossy one, and got 16 connections

Scripts: `full-link-gets-more-connections`
State: fixed

A model that tested the first [braids](../braids.md) found it, before any release had them. On 10 Mbit/s with a queue of 30 ms, long writes waited 1.3 to 1.9 s where 0.6.0 had 0.3, and a sound leader was deposed in six runs of six.

A path counted as full only if its round trip had doubled, which a short queue cannot cause. So each overflow doubled the strands, their windows shrank to a few packets, and losses ended in time-outs.

Further strands now carry only a little more than the path has lately delivered, and heavy losses cut that. `a_thin_path_gets_few_strands_and_loses_little` and the other tests of `spread.rs` cover the rules.
A thin link still gets a few strands. The braid's page has each rule's figures.

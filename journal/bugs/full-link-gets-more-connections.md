# A thin link passed for a lossy one, and got 16 connections

Scripts: `full-link-gets-more-connections`
State: fixed

A model that tested the first [braids](../braids.md) found it, before any release had them. On 10 Mbit/s with a queue of 30 ms, long writes waited 1.3 to 1.9 s where 0.6.0 had 0.3, and a sound leader was deposed in six runs of six.

A path counted as full only if its round trip had doubled, which a short queue cannot cause. So each overflow doubled the strands, their windows shrank to a few packets, and losses ended in time-outs.

Strands now double on trial, and a path with small windows gets none. The script passed eight runs of eight. `a_thin_path_gets_no_trial` and the other tests of `width.rs` cover the rules.
The cost is that heavy random loss gets no trial either. The braid's page has each rule's figures.

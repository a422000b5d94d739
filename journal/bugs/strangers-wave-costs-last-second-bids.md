# A stranger's wave held honest bids until their lots had closed

Scripts: `strangers-wave-costs-last-second-bids`
State: fixed

A model that tested 0.6.0 found it. On a gateway whose timers ran a few milliseconds late, a key with no rights wrote to 900 IDs that do not exist. Another connection's bids then waited for seconds, and were refused as too late.

All writes of a [wave](../waves.md) shared one period, which grows with the number of committees and the gateway's lateness. Nothing is checked before that wait, so anybody could make it 8 s long.

Each connection now has its own lines, whose period is at most 1 ms times the square of the namespaces that it has itself just woken. A write behind another connection's write to its namespace joins its own line too. In the script the longest of 42 bids waited 0.05 s.

| Other option, not built | Why not |
|---|---|
| A higher threshold of lateness | A later host would show the bug again |
| A free allowance of 64 a second for each connection | `wake-up.toml` wakes 100 on each, so most of that wave would pass at once |
| A period in proportion to a connection's part of the wave | A stranger with many connections makes each part look alike |

`a_strangers_wave_holds_up_no_other_connections_writes` shows it. A wave in which each connection wakes only a few namespaces is now hardly spread. A connection's own burst of 91 or more still takes up to 8 s on a host with late timers.

# A late reply made TypeScript wait 23 s for a frozen node

Scripts: none
State: fixed

The test "a node that froze before a read is not given the time that a page may take" failed once in 14 runs on a starved host. That failure left no trace, and two causes that fit it were found.

- The client took any reply that came after a read as a sign that the page was on its way. That could be the answer to an earlier ping, which had left before the node froze, and a slow host has many such pings.
  Now a ping of its own goes ahead of a large request even if another is open, and only its answer or a large message counts. The test "nor is one whose answer to an earlier ping comes after the read was sent" fails every time without that.
- The test shared its program with seven others, whose signing blocked it. On one core beside three busy loops, the read took up to 8.6 s of its 10 s, and traces showed mostly such pauses. The test now runs alone, with the same steps and limits.

A read costs at most one more ping.

# The auction at full size, on separate machines

## The questions

One host cannot show links that are full of packets, a member with eight cores, or readers that trail their writers. So these need 15 machines in three sites:

1. With the pings, the pacing and the trace in place, which stage is full when the rate doubles to 80,000 a second among 1,200 gateways?
2. How much of the tail is the spike's, and how much the lost operator's?
3. What does each later change gain there, in turn with `09b51ef6`?

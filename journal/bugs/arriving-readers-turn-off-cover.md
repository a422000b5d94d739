# New readers take a deputy's cover from all

Scripts: `arriving-readers-turn-off-cover`
State: open for lack of time

A model that tested 0.6.0 found it. While readers keep arriving at a gateway, a stall of its member reaches those that are there, as if it had no [deputy](../deputies.md).

No fix has been tried, since deputies have yet to show a gain on separate machines, and may be deleted. The script's first lines name the code.

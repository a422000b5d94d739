# A very distant member trails a hot namespace that has a retention

Scripts: `far-member-trails-trimmed-ids`
State: open for lack of time

A model that read the code found it. A member 300 ms away was not back after 100 s beside 101,000 writes a second. At 100 ms and 70,000 a second it was back in 56 s.

The IDs of trimmed entries come in parts of about 18,000, and each part names the place at which the next begins. So only one is asked for at a time, and a round trip bounds the rate.

At 500 ms the member copied 35,000 to 43,000 a second, on either side of the script's line, so the script now has it 700 ms away.

Nothing was tried. The source could send several parts for one question, or split the IDs into ranges that are asked for together.

# A client is moved to a hub of another committee's operator

Scripts: `hub-of-another-committees-operator`
State: fixed

A model that tested 0.6.0 found it. With two busy auctions, the writers of one were moved to nodes of the other's operators. A gateway kept one list of hubs for each count, made for whichever committee had replied first. A hub that kept pausing had the same fault.

Each committee now has its own list, and a hub notes each visitor's committee. The script is the test.

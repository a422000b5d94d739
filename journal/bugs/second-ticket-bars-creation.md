# A second ticket kept a creation from being forwarded

Scripts: none
State: fixed

The simulator found it (seed 97014758). A creation got `busy` for ever from a follower that had very little credit toward its leader.

A gateway sends an app's tickets just before its creation, and a follower lets the request after a ticket pass though the ticket has used up the credit. With two tickets, the second was turned away, and the creation with it.
Up to eight tickets now go together, and the request after them always does. With the default credit the fault needed a link that stayed full.

`what_follows_a_ticket_goes_with_it_and_a_flood_of_tickets_does_not` fails without the fix. A follower can exceed its credit by seven more tickets.

# A nearly full member and one that was changing its key passed the lead back and forth

Scripts: none
State: fixed

Storm 920096321 showed it on `92094df3`, and was the only failure among the 100,000 from 920000000. It lost nothing.

A leader whose disk was nearly full handed over to a node whose operator had just listed its next key. That retires the present key, and a retired leader hands over a joint charter that it may be unable to record. The two repeated this about forty times a second.

[An earlier case](new-key-and-full-member-pass-the-lead.md) had the same root. An unfit leader's back-off started afresh as soon as another member had led, however briefly. Placements had a second back-off, which started afresh whenever the lead was handed back, and the retired leader had none.

There is now one, for every reason (`member/steering/back_off.rs`). It starts afresh only when an heir has led for 60 s, or for 5 s if it then handed the lead back, or after a minute with no try.
One count for all would let failed placements delay a node that is stopping by two minutes. So a more urgent reason gets its first try at once.

`a_retired_member_and_a_full_one_do_not_trade_the_lead_during_a_move` fails without it. The price is that a leader which is unfit again within half a second of its first handover waits out that half second.

# A live reader whose follow was turned away for now missed the entries before its revocation

Scripts: `challenge-hides-last-entries`
State: fixed

A model that tested 0.6.0 saw the script fail once in 19 runs on a crowded host. After a handover, a live reader was told `NotReader` and never got the five entries before its revocation.
That run left no trace, so its own cause is not known. Reading the code gave three ways to the same end, and the simulator showed the first.

- The reader's challenge lapses, as it does every 10 minutes. The gateway asks again, is told `TokenTime`, and closes the follow. The client's new follow knows of no gap.
- The leader answers the repeated follow `Busy`, with the same result.
- The gateway's own read of the [arrears](revoked-reader-misses.md) is answered `Busy`, which it took for a refusal.

The root is that arrears belonged to one request. A follow that is declined now leaves them for 10 s to the next one of the same connection, namespace and key. A passing decline of the arrears goes to the client, which asks again.
A client takes no live page without a grant, so the gateway makes one from the head of the first page of arrears. It is then told `NotReader` as before.

`it_gets_them_too_if_its_challenge_has_just_lapsed` fails without the rule. No message changed. The next leader still takes the last one's challenge, since gateways of 0.6.0 rely on that.

I first thought that keeping the gap would do. The stream had already counted the page that ended the follow, so the gap began one page late. Then the client dropped the arrears, for want of a grant.
Letting a client take live pages while it asks again was rejected: another key's pages may still be on their way on that connection.

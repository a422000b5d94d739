# A follow got private entries after its token had expired

Scripts: `expired-follow-gets-entries`

State: fixed

A model that followed up leads in the clients found it. A client that followed one namespace with a short and a long token of one key handed later entries to both.

Live pages go to a connection, so the gateway tells the client when a grant lapses beside another reader's. It compared keys, and not tokens. It also decided follow by follow, so the last of several was not told.

It now compares expiries too, and decides once for all of a connection's follows of the namespace. `a_follow_ends_with_its_token_though_its_client_follows_with_a_longer_one_too` shows it. Such follows take one more round trip to their client when the gateway changes members.

# A proxy's caller could keep an app's ban out of a lot for ever

Scripts: `proxy-writer-blocks-app-ban`
State: fixed

A model that tested apps found it. A ban's write ID was its hash, so that a repeat added nothing. A caller of a proxy posted a bid under that ID, and the owner's ban was a conflict from then on.

Sixteen other bugs had the same root. Creations, grants, bans and resumptions each had their own idea of what a namespace lacked, by used IDs, by any grant in its history, or by a cached size. Rust and TypeScript differed too.

One pure function now takes the catalog's policy, the namespace's policy and the signer, and gives the missing changes, bans first. Those have automatic IDs. All four callers use it, and `vectors/apps.json` holds both languages to the same answers. Its first run against TypeScript found a rule that had been left out there.

A ban now costs a read of each listed policy, 64 at a time, and a second read where grants fall. Two runs at once may both add an entry. A creation asks for the catalog's head up to three times, which creations that run together share.

`data_under_the_id_of_a_ban_does_not_keep_the_ban_out` shows this bug. `random_lives_of_an_app_agree_with_a_plain_model` plays 500 seeds on paper, and TypeScript's `app.test.ts` interrupts both real clients.

# Short entries of batches bought trims far past a ticket

Scripts: `batches-buy-trims-past-ticket`
State: fixed

A model that tested 0.6.0 found it. An app with a ticket of 50 KB wrote batches of empty entries, trimmed them one at a time, and came to hold 72 times its limit.

No quota stops a trim that drops data, and each data entry pays for one. A trim counts 320 bytes, and an entry of a batch can cost 4.

In a namespace that has ever taken batches, a trim of under 64 entries that leaves some data is now taken only while its app holds at most twice its limit (`member/src/admission/trims.rs`), and [once a minute](shrunk-ticket-bars-large-trim.md) past that. Such trims are also paced, since they count only once committed. The script's app ends at 100,047 bytes.

| Other option, not built | Why not |
|---|---|
| One free trim for each write, in place of each entry | A policy is folded without the data, so it cannot count writes |
| One for each 64 entries | It stops an honest app that trims large entries one by one, and credit can be saved up |
| Charging each entry for its trim | Batches would use up tickets many times as fast |

`short_entries_of_batches_buy_few_small_trims_and_any_large_one` shows it. An app whose ticket has shrunk to under half of what it holds must now trim such a namespace by 64 entries or more.

# Whose fault a sink's failure is

## The problem

A failure of a sink is an outage, a bad entry, or a fault of the set-up. An outage must be waited out, a bad entry must get its letter, and a fault of the set-up must make none.
Release 0.6.0 listed the errors of bad entries, and ended the worker at any other. A bidder could then end every worker with a payload whose error [the list lacked](bugs/one-order-ends-every-postgres-worker.md).

Turning the list round is not enough. A missing right would then make a letter of every good order. And a code does not say whose fault it is:

| Error | From a bad order | From the set-up |
|---|---|---|
| 42501, no right | A row policy, or a trigger's own code | A revoked grant |
| 42P01, no table | A trigger that takes the table's name from the payload | A migration |
| 57014, a time-out | A payload that takes long | A large batch, or a locked table |
| HTTP 403 | A firewall that dislikes the payload | An expired secret |

## The options

| Option | Trouble | Verdict |
|---|---|---|
| Sort by the code alone | Either column above goes wrong | No |
| End the worker after many rejections in a row | A bidder can end it, by writing junk to that many lots | No |
| Send the same request with no entries | It misses what fails only for a row, such as a trigger's missing right | Used first |
| Blame an entry only once the sink has taken other data | A lone bad entry in a quiet app is never passed | Used only for unclear errors |
| Try its neighbours' payloads in its place, and roll back | Only PostgreSQL can. It uses up numbers of sequences | Used to get that proof at once |

## The rule

1. A short list names the outages (`postgres/errors.rs`, `Webhook::send`, exit 75). One loop outlasts them (`outage.rs`).
2. Any other failure halves the batch.
3. If one entry fails by itself, and no entries at all fail in the same way, the worker ends and names the error.
4. If the error is one that bad entries usually cause, such as a constraint or status 400, the entry is blamed, and gets its letter after its tries.
5. Otherwise it holds up its namespace. It is blamed once PostgreSQL has taken other data between two failures (`blame.rs`), and never for a time-out or a webhook's unusual answer.

The list in step 4 may be incomplete without ending a worker, since an error that it lacks only delays a letter until another order comes.

## Wrong guesses

A model that tested the first version found the next three, and a second one the last three.

| Guess | What happened | Now |
|---|---|---|
| Any success since an entry's first failure is proof | A right that is revoked twice would make letters of the orders that still pause from the first time | Each new failure voids the proof |
| The errors of the set-up can be listed | A trigger with no `return`, or a missing row of settings, made a letter of every order | The list names the errors of rows. |
| A webhook that takes an empty body is sound | A relay with an expired token took it, and so did one of two servers behind a balancer | Only data was proof, and then not even that: see below |
| A time-out's context shows a wait for a lock | A table's lock has none, so a good order got a letter while an index was built | A time-out halves the batch, and never makes a letter. A `lock_timeout` below the statement's was built too, but misses a slow foreign table or a busy server |
| Data since the last new failure is proof | A right that is revoked again with no new order, or one lot's missing partition, still made letters | The last data that was booked is tried in the suspect's place, and voids the proof if it fails alike |
| The catalog shows a column that nothing fills | It missed partitions and triggers | A missing value needs a proof too, and the query is gone |
| A webhook's other data is proof | One faulty server of four made letters, and an empty body that got 502 looked like an outage | An unusual answer never makes a letter |

## Limits

- A set-up that makes every order look bad, such as a new check that none meets, still fills the dead-letter log. So does one that fails only some kinds of good order while others pass.
- A payload that a firewall turns down holds up its namespace until somebody moves the place.
- If the table turns down repeats, booked orders cannot serve as trials. An unusual bad order at the end of its lot then waits for its letter until the worker books any other.
- An order that always runs out of time holds up its namespace until somebody moves the place, and costs its worker one time-out every 30 s.
- A command says which it is by its exit code, so it is sent no empty batch.
- An entry that always ends its connection, or that a webhook never answers, looks like an outage.

# JavaScript's ordered writer dropped `expectSeq`

Scripts: `writer-ignores-expected-number`, `app-call-ignores-option`
State: fixed

A model that used the clients found it. Two writes that each expected number 2 were both saved. The compiler objects to that option in TypeScript, and nothing did in JavaScript.

Each public call now throws a `TypeError` for an option that it does not take, before it signs anything. So does a change with a field that would not be signed, such as an `era` beside a trim's `floor`. An option whose value is `undefined` passes, since nothing is ignored.

The same kind was looked for elsewhere:

| Where | What was ignored |
|---|---|
| TypeScript | `expectSeq` in a grant or a revocation of several entries, and `ns` beside `app` in a group |
| TypeScript's apps | `roles` for `role` in a grant, which made a reader a writer of every lot |
| Python | Nothing, since it takes keywords |
| The proxy | A JSON body sent to `close` or to a deletion, which take their options in the query |
| A node's HTTP | `lineage` without `era` |

The tests are `sdk/typescript/test/options.test.ts` and `test_it_creates_the_same_names_and_ignores_no_option`.

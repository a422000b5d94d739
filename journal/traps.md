# Traps

Ways in which a plausible version of this design breaks a promise. They were listed before the code was written: **M** marks one that a small model
produced, **R** one that was reproduced with real libraries, and the rest were argued.

Each safety rule is wrapped in `keelway_marks::rule("name")`. A trap's script runs twice: it must pass, and with its rule removed it must fail in
a stated way. The second run is the point. In their first drafts, four of the whole-node scripts (5, 10, 29 and 33) passed without their rules.

Scripts are named `trap_NN_…`, and the last column says where they are:

| Where | What runs | Command |
|---|---|---|
| sim | Whole nodes and real clients, judged by the checker | `cargo test -p keelway-sim --test traps` |
| raft | Raft alone, one message at a time | `cargo test -p keelway-raft trap_` |
| format | The signature rule | `cargo test -p keelway-format trap_` |

## Signatures and outcomes

| | Trap | Rule | Without it | Where |
|---|---|---|---|---|
| 1 | **R.** A bidder adds a small-order component to a signature. ZIP-215 accepts 200 of 200, `ed25519-dalek`'s batch check 97, its strict check and WebCrypto none. Mixed verifiers split replicas or stall readers. Under ZIP-215 a small-order key accepts any message. | One rule everywhere: ZIP-215 with `usable-keys` | Anybody signs under a small-order key | sim, format |
| 2 | **M.** A write is refused as "not a writer", the key is granted, and a delayed copy lands. The application has bid twice. | `not-writer-is-not-final` | A refused write is in the log | sim |
| 3 | **M.** A committee with fast clocks refuses a write as expired. Once they are right, its next leader accepts a copy. | `core.log_time_never_falls` | A refused write is in the log | sim |
| 4 | **M.** A write is saved and its ID forgotten. Its retry is refused as expired. | `core.old_ids_are_looked_up` | A refused write is in the log | sim |
| 5 | **M.** An uncommitted time stamp evicts a write's ID, the tail is cut, and the write lands twice. | `core.old_ids_are_looked_up` | A write is doubled | sim |
| 6 | A saved write is retried after its key's revocation, and is reported as refused. | `duplicate-first` | A refused write is in the log | sim |
| 7 | A gateway answers "refused" and forwards the write anyway. Or it gets other bytes refused, shows that refusal, and forwards the original. | `client-checks-invalid`, `client-checks-receipts` | A refused write is in the log | sim |
| 8 | One m-of-n change is signed by {A, B} and again by {B, C}, and applies twice. | `owners-are-one-author` | It gets two numbers | sim |
| 9 | An invitation from a revoked inviter is redeemed. A revoked key returns with a fresh invitation. | `issuer-unrevoked`, `revocation-is-for-ever` | An unauthorized entry | sim |
| 10 | A majority starts with clocks a year ahead, an entry commits, and the clocks are corrected. The committee must go on. | `core.clock_judges_only_rises`, `core.log_time_runs_on` | Each leader is deposed in turn, and no write is saved; deadlines stop passing | sim |

## Certificates

| | Trap | Rule | Without it | Where |
|---|---|---|---|---|
| 11 | **M.** A certificate from either half of a joint configuration alone covers an entry that is later lost. | `raft.joint_needs_both_halves` | Raft loses an entry; whole nodes deadlock | sim, raft |
| 12 | A leader dies after sending a batch, and its successor commits it. In a quiet namespace nobody ever signs it, so readers and retries wait for ever. | `core.heads_are_restated` | The reader waits for ever | sim |
| 13 | A cut-off idle leader answers "latest" or "no such namespace" from old state. | `core.reads_need_majority` | The node answers, and the client catches it | sim |

## Restarts

| | Trap | Rule | Without it | Where |
|---|---|---|---|---|
| 14 | **M.** With no gate, one restored disk loses a write in 9% of random three-member runs. | `raft.restart_gate`, `store.new_start_without_note`, `store.note_counts_flushes` | A receipt is lost | sim, raft |
| 15 | **M.** A gate that only polls peers for their newest log fails. Five members: B acks a write to leader A, is restored, and polls C, D and E. C acks, and A commits on B's old ack. Then B, D and E elect. It took 2 million random runs to hit. | `raft.restart_gate` | A receipt is lost | sim, raft |
| 16 | **M.** Two restored members take each other's word. A member restored to before a membership change asks the old members. | `raft.restart_gate` | A receipt is lost | sim, raft |
| 17 | **M.** Votes without the start ID give two leaders in a term. Lifting the gate on an uncommitted rejoin, or on merely catching up, loses a write. | `raft.vote_names_start`, `raft.gate_lifts_on_commit` | A term is led twice; a receipt is lost | sim, raft |
| 18 | **M.** A restored member's process restarts while it is gated, its note matches, and it skips the gate. | `core.note_lifts_no_gate`, `raft.lifted_gate_is_saved` | A receipt is lost; a healthy majority stops | sim, raft |
| 19 | A member restored to before a carve-out replays it and creates an empty, ungated child. A wiped founder does the same from the first policy. | `core.child_inherits_gate` | A receipt is lost | sim, raft |
| 20 | A leader keeps its old progress mark for a member that came back with less. | `raft.progress_resets` | The leader overrates the member, and its status does not name it | sim, raft |
| 21 | A leader sends a batch, crashes before its own flush, and leads the same term again. | `raft.flush_before_leading`, `raft.flush_before_vote`, `raft.flush_before_ack` | A term is led twice; a receipt leaves too early | sim, raft |
| 22 | **M.** Excusing lost or retired members from "every member" forks. {A, B, C} moves to {B, D, E} while C is cut off, A is wiped, and B is restored to before the move: B and C excuse A. Undirected runs miss it. So does a retired member that is alive but cut off. | `raft.lost_members_count` | A receipt is lost | sim, raft |
| 23 | **M.** A and B commit. B restarts, leaves its not yet rechecked tail out of a vote, and elects C. | `raft.vote_counts_unchecked_tail` | A receipt is lost | sim, raft |
| 24 | **M.** If commits count only signatures, nobody can rejoin after a power cut. | `raft.every_member_is_a_quorum` | No progress | sim, raft |
| 25 | A disk is copied to another host and runs there. Then the old copy is started on the first host, where its note still matches. | `raft.latest_rejoin_only`, `raft.no_other_start_since`, and either of `core.signers_apply_the_gate` and `core.assemblers_apply_the_gate` | Raft loses an entry; whole nodes deadlock; the old copy and a deposed leader make a receipt that forks | sim, raft |

## Moves and idleness

| | Trap | Rule | Without it | Where |
|---|---|---|---|---|
| 26 | **M.** A appends a change from {A, B, C} to {B, C, D} locally. C wins, sends an entry only to learner D, and dies. Nobody can be elected. | `raft.learners_get_committed_only` | No progress | sim, raft |
| 27 | A member catches up past a carve-out and never creates the child. Or it gets the child's state first, then replays the parent over it. | `core.catch_up_carries_births` | The child stops | sim |
| 28 | Writes queued behind an uncommitted carve-out are numbered by both committees. | `core.carve_at_tip` | One number is given twice | sim |
| 29 | Removed members that deleted their state vote for a stale one and revive a second copy of the committee. | `core.tombstones` | One number is given twice | sim, raft |
| 30 | A former leader is alive, so idle followers never elect. A lost commit notice strands an idle follower's readers. | `raft.former_leader_says_so`, `raft.commit_notice_is_acked`, `raft.followers_ask_for_overdue_commits` | No progress | sim, raft |
| 31 | A committee moves wholly while the roster is down, and no hint leads to it. | `core.strangers_are_asked`, `core.children_are_sought` | No progress | sim |
| 32 | A half-filled view of who is alive makes committees shed healthy members, or all move at once during a partition. | `core.only_counted_silence_is_death`, `core.wide_silence_waits` | A healthy member is replaced | sim |
| 33 | Catch-up omits a namespace, which then restarts at 1. Trimming drops a named ID, which then lands twice. | `core.list_after_index`, `store.remains_keep_named_ids` | A member lacks the namespace; the write gets a second number | sim |

## The plain ones

These are in `crates/sim/tests/traps/promises.rs`.

| Script | Rule | Without it |
|---|---|---|
| No node answers before its flush | `core.flush_before_answer` | A receipt leaves while the write is on too few disks |
| No node checks a stale policy | `core.policy_at_tip` | An entry follows its key's revocation |
| Followers stop one leader that does | `core.followers_repeat_checks` | An entry follows its key's revocation |
| A committee without a majority gives no number, while others go on | none | |
| Everything else goes on while the roster's committee is down | none | |

The other files in that folder hold scripts of the same form for self-repair, overload, relay trees and what [random runs](simulator.md) found.

## Members that face gateways

| File | Promise | Rule | Without it |
|---|---|---|---|
| `assemblers.rs` | A signature leaves only once its batch is flushed | `core.signatures_wait_for_the_flush` | A receipt leaves while the write is on too few disks |
| | It leaves only in its batch's term | `core.signatures_end_with_their_term` | A late flush lets one out |
| | A member serves only what it has checked | `core.followers_repeat_checks` | It passes on a faulty majority's batch |
| | Followers need not hear each other | `core.leaders_send_certificates` | Their gateways get nothing |
| `sources.rs` | A revoked reader gets nothing later, however stale its source | `feed.readers_end_in_the_stream`, `core.expelled_before_next_page`, `core.broken_links_are_told`, `gateway.grants_are_renewed_at_a_new_source` | A bare connection gets a later page |
| | A live reader gets a dead leader's last batch | `core.dropped_requests_are_told` | It waits for the next write |
| | A range waits for the index | `core.ranges_wait_for_the_index` | The read is turned away |
| | Catch-up keeps its share beside readers | `core.catch_up_has_its_own_reads` | It waits behind every range |
| `members.rs` | A member that lags, is silent, is unheard or hangs is left | `gateway.lagging_members_are_left`, `core.lag_counts_the_leader`, `gateway.silent_members_are_left`, `core.doubted_leaders_must_answer`, `core.hung_members_send_gateways_away` | Its gateways wait with it |
| | A gateway that cannot reach the leader goes through a member | `core.doubt_ends` | Its writes wait |
| | A lost bundle is asked again | `core.lost_manifests_reset_the_frontend` | Its clients must time out |
| | Readers leave a leader whose link is full, and not one whose committee is slow | `core.strained_leaders_shed_readers`, `core.echoes_show_a_full_link` | Batches wait behind pages; gateways move for nothing |
| `members.rs` | A member that returns from a cut serves nobody until it is level | `core.members_serve_once_level`, `core.returning_members_ask_any_leader` | Its site's bids wait for it |
| `returns.rs` | A reader whose gateway dies gets its gap with its next grant | `gateway.readers_return_to_their_cursor` | It waits for a disk and a majority |
| | It gets nothing that was trimmed before it asked | `gateway.returns_stop_at_a_trim`, `gateway.returns_are_judged_afresh` | It gets trimmed entries |
| `trailing.rs` | Readers wait at most a quarter longer than writers, and 20 ms | `core.windows_start_ample`, `gateway.streams_resume_at_their_cursor`, `feed.heavy_pages_are_relayed`, `gateway.streams_keep_their_order`, `core.backlogs_come_from_memory` | They trail, or have gaps to fill |
| | A relay that leaves passes on what it was dealt | `gateway.relays_give_notice` | Its leaves miss pages |
| | A stream does not resume below a trim | `core.backlogs_stop_at_a_trim` | The reader gets trimmed entries |
| `leaves.rs` | A lone voter passes a gap that a group's admin has made | `recover.leaves_prove_admins` | The committee stops |
| | Long leaves fit their messages | `core.leaves_are_bounded` | A message is over the limit |
| | A lone voter fetches every part of one | `core.leaves_come_in_parts` | The committee stops |
| `withdrawals.rs` | A write that only a renewed grant allows waits for version 13 | `core.renewals_wait_for_the_version` | A member of 0.6.0 would reject it |
| `traffic.rs` | The leader's messages do not grow from 15 gateways to 75 | `gateway.busy_writes_use_a_member` | They double, and grow |
| | The lead goes to the shortest path, and stays | `core.leaders_take_the_shortest_path`, `core.jitter_moves_no_leader` | It stays far away; it changes twice a second |
| | It moves soon though the opening spoils the first round trips | `core.opening_surveys_thin_out` | It moves 5 s later |
| `credit.rs` | A gateway has the same credit after each of eight faults | `gateway.writes_need_credit` | It sends all that it has |
| | A quiet neighbour and a revocation pass a flood | `core.revocation_goes_first` | They wait behind it |

[Scripts for members](scripts-for-members.md) says what these found and which promises are still open. [Senders](senders.md) covers messages from nodes that may not send them.

## What the scripts do not show

- **Trap 15's script removes the whole gate.** The gate that only polls was never built, so the script plays that trap's story against no gate at all.
- **Trap 17's first half needs a new committee.** Anywhere else a pre-vote tells the restored candidate that its term is taken. A child's first election has no pre-vote, so the script restores the parent's leader to just before a birth.
- **Trap 20 breaks no promise on whole nodes.** A member that comes back with less is gated until it holds its rejoin, which lies past any old mark. Only the leader's status goes wrong, and the script checks that.
- **Half of trap 1 has no rule to remove.** Every node runs one verifier. One script shows that members and a reader all take 199 signatures with small-order components, alone and in a batch. The other removes `usable-keys`.
- **Two scripts have no rule to remove.** A wiped founder (19) has another disk identity, so the first policy does not name it. A parent's state cannot be
  put over a child's (27), because applying is idempotent by number and catch-up only appends. Both scripts run, and pass.
- **Trap 5 is not excluded in the way first planned.** An uncommitted time stamp *does* decide which IDs a waking namespace loads. That is safe only because every other ID is looked up on disk,
  so 4 and 5 share a rule.
- **Three rules have a second guard, so their removal breaks no promise of safety.** With Raft counting one half (11), the certificate still needs both; and with `joint-certificate` removed
  instead, Raft still needs both, so only `keelway-format`'s tests see that rule. A leader that answers alone (13) has no certificate to show. An old copy (25) closes its own gate once it is told of the later start, so
  the whole node deadlocks where Raft alone loses an entry.
- **The rule of trap 12 is the only read path.** Removing it stops every read, not just the trap's.
- **The second half of trap 30 cannot strand a reader,** because a follower that serves one learns of the commit from its own certificate. It can strand a follower's index, which the Raft script checks.
- **A forwarded request is a second guard for the first half of trap 30,** and for the three rules by which a leader that has left says so: a node that no longer leads answers `Forward` with `Resign`.
  The rules are still needed, since an idle committee forwards nothing. So their scripts demand an election that no request prompts.
- **A fresh head has no rule to remove.** A follower has no way to answer a query but from the leader's manifest. Two scripts hold a stale follower to it.

## How much a passing trap shows

`needs` accepts a rule that matters on one seed of eight, and some scripts remove a second rule. Both could hide a rule that guards nothing, so they were counted on the traps of `09b51ef6`,
from the lines that `needs` prints under `--show-output`. 564 traps make 680 checks of 516 rules.

| First seed | The rule mattered at once | It took more seeds | Most seeds taken |
|---|---|---|---|
| 0, as in CI | 676 | 4 | 8 |
| 100 | 678 | 2 | 6 |
| 200 | 678 | 2 | 2 |

So the eight seeds are rarely used, and seven different traps used them. Only `a_members_own_readers_do_not_keep_it_catching_up` did so twice, and on CI's seeds it needs all eight. It is the one that an unrelated change will break next.
With `STAGE_SEED=100`, `distance_alone_holds_no_reader_back` fails with every rule in place: a reader lacks the last bid 20 ms after it was saved. That has not been traced.

42 checks name a second rule to remove. Each was run again on eight seeds with only its own rule removed.

- In 39, the script then passed on all eight. Those traps show that the rule is a sound second guard, and not that the product needs it today. Nothing in them argues against deleting one of each pair.
- In 3, it failed in the stated way on all eight, so the second removal hides nothing. They are `core.new_disks_deny_no_ticket`, `core.new_leaders_wait_for_room` and `gateway.ranges_wait_for_slow_disks`.

Eleven more checks, in five traps, pass only because `needs` falls back to removing a gateway's two remedies as well. Their rules are `core.relays_have_pulses`, `core.broken_links_are_told`, `core.doubt_ends`,
`core.hung_members_send_gateways_away` and `gateway.stalls_are_probed`. With the remedies in place, the loss of such a rule costs a wait of a second or two, and breaks no promise.

## What writing the scripts found

Trap 31 was open. A gateway asked strangers where a committee had gone, but only about committees that it knew. If it had never heard of a carve-out and the parent's
members were dead, it could not find a healthy child. It now also asks who owns the namespaces that wait.

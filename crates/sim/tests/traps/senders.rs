//! Every kind of message between nodes, from a node that may not send it. `journal/senders.md` has the reasons.

use crate::audience::*;
use crate::bare::bare_reader;
use crate::stage::*;
use keelway_format::wire::{Query, Request};
use keelway_format::{Change, Decline, NsId, Seq, encode};
use keelway_protocol::Id;
use keelway_sim::{Failure, KINDS, Kind, Letter, Party, Plan, ms};
use std::collections::BTreeSet;

/// Who may send a kind of message.
#[derive(Clone, Copy, PartialEq)]
enum Sender {
    /// Any node, since it concerns only its sender or proves itself.
    Anybody,
    Member,
    Leader,
    /// The node that the receiver has asked, or takes its pages from.
    Chosen,
}
use Sender::*;

/// Each kind, who may send it, and what any node that sends it may get back.
const SENDERS: &[(Sender, &[&str], &[&str])] = &[
    (Anybody, &["Ping", "Pong", "Clock", "HowAreYou", "Report", "RosterSize", "NearlyFull"], &[]),
    (Anybody, &["Chain", "ChainAfter", "ChainPart"], &["ChainAfter", "ChainPart"]),
    (Anybody, &["Generations"], &["Chain", "ChainAfter"]),
    (Anybody, &["RollCall", "RosterHead", "Keep"], &["Present", "Chain", "RosterHead", "ChainAfter", "Kept"]),
    (Anybody, &["WhatIsLeft"], &["Left", "Chain", "RosterHead"]),
    (Anybody, &["Mark", "Marked", "Receiving"], &["Marked"]),
    (Anybody, &["Sound", "Sounded"], &["Sounded"]),
    (Anybody, &["WhichTicket"], &["ThisTicket"]),
    (Anybody, &["TicketsOf", "Tickets"], &["Tickets"]),
    (Anybody, &["Describe"], &["Listed"]),
    (Anybody, &["Eras", "WhichDecree", "Decree"], &["WhichDecree", "Decree"]),
    (Anybody, &["ReaskAll", "Reask", "Unfollow", "Unrelay"], &[]),
    (Anybody, &["Watch", "Unwatch", "Resume", "Cover", "Claims"], &[]),
    (Anybody, &["Resend"], &["Resent"]),
    (Anybody, &["Ask", "Probe", "Copies", "Who", "Whose"], &["Serving", "Reask", "Chain"]),
    (Member, &["Raft", "Acked", "Committed"], &["Missing", "Chain", "Raft"]),
    (Member, &["Forward"], &["Raft"]),
    (Member, &["Approved", "IsVouchedFor"], &[]),
    (Leader, &["Propose", "Shared"], &[]),
    (Member, &["Signed", "Serving", "Echo", "Echoed", "Distance", "Unfollowed", "Viable"], &[]),
    (Member, &["Inherited", "OldUse", "Restate", "Heads", "Overdue", "Borrow", "Loan"], &[]),
    (Member, &["ReadClock", "Reading", "HowFar", "ThisFar", "Claimed"], &[]),
    (Member, &["Missing", "WhoIs", "Introduce", "Admit", "Dismiss", "Fetch"], &[]),
    (Member, &["Offer", "BareOffer"], &["Missing"]),
    (Leader, &["Manifest", "Certified", "Confirmed", "Declined", "Survey", "Warm", "Unsteady"], &[]),
    (Chosen, &["Receipts", "Answer", "Lagging", "Ended", "Terms", "Fetched", "Listed", "Shares"], &[]),
    (Chosen, &["Page", "Pulse"], &["Unfollow"]),
    (Chosen, &["Grown", "Present", "Left", "Kept", "ThisTicket", "VouchedFor"], &[]),
    (Chosen, &["Relayed", "Resent"], &[]),
];

/// What nodes send each other whatever happens.
const BACKGROUND: [&str; 7] = ["Generations", "Ping", "Pong", "Clock", "HowAreYou", "Report", "RosterSize"];
/// The node with no seat, no client and no request.
const STRANGER: usize = 9;
const NO_EFFECT: &str = "a message from the wrong node has no effect";

#[test]
fn every_kind_of_message_says_who_may_send_it() {
    let listed = BTreeSet::from_iter(SENDERS.iter().flat_map(|(_, kinds, _)| kinds.iter().copied()));
    assert_eq!(listed, BTreeSet::from_iter(KINDS.iter().map(|kind| kind.name.as_str())));
}

/// A private auction that B serves to D, and the real messages of its past, which a forger starts from.
fn eventful_past() -> Result<(Stage, Vec<Id>, Vec<Letter>), Failure> {
    let mut plan = busy(Plan::calm(STRANGER + 1, &[&[A, B, C]])).near(B, D..STRANGER);
    (plan.tuning.fan_out, plan.tuning.log_window_bytes, plan.tuning.repair.balance) = (2, 0, true);
    (plan.tuning.forward_bytes, plan.tuning.give_up) = (4 * 512, ms(600_000));
    let mut stage = Stage::with(plan)?;
    stage.take_letters();
    stage.change(Change::SetPublic(true))?;
    let (bidder, owner) = (stage.bidder.clone(), stage.app.owner.clone());
    for node in D..STRANGER {
        follow(&mut stage, node, &bidder);
        keep_bidding(&mut stage, ms(100))?;
    }
    stage.kill(C);
    keep_bidding(&mut stage, ms(1_000))?;
    stage.start(C);
    // A node tells of a broken link when it next hears from that peer, whatever it hears.
    (D..=STRANGER).for_each(|node| stage.say(C, node, "Ping", ()));
    stage.change(Change::SetPublic(false))?;
    let readers = vec![follow(&mut stage, D, &owner)];
    keep_bidding(&mut stage, ms(1_000))?;
    bare_reader(&mut stage, 300_000)?;
    stage.bid(D, "a secret")?;
    stage.run_for(ms(3_000))?;
    let mut letters = stage.take_letters();
    // No leader here has had to turn a request away, and a blank refusal would name no gateway.
    let body = encode(&(root(), stage.key_of(D), 0u64, 0u64, Decline::Unavailable));
    letters.push(Letter { from: A, to: B, kind: "Declined", body });
    Ok((stage, readers, letters))
}

/// One real body for each form that the kind has had, the latest of each, and a blank one.
fn bodies(kind: &str, letters: &[Letter]) -> Vec<Vec<u8>> {
    let mut forms = BTreeSet::new();
    // A real request carries its client's token, which is good in any hands, and a probe needs none.
    let real = letters.iter().rev().filter(|letter| letter.kind == kind && !["Ask", "Probe"].contains(&kind));
    let real = real.filter(|letter| {
        forms.insert((letter.body.first().filter(|_| kind == "Raft"), letter.body.len() / 32))
    });
    real.map(|letter| letter.body.clone()).take(16).chain(Kind::named(kind).blank()).collect()
}

fn each_kind_comes_from_the_wrong_node() -> Verdict {
    let (mut stage, readers, letters) = eventful_past()?;
    stage.hosts[STRANGER].listens_for = Some((b"a secret", false));
    let upsets = |stage: &Stage| {
        let moves = total(stage, |all| all.members_left + all.requests_resent + all.terms_led + all.batches);
        (moves, stage.live_pages_on_bare_connection())
    };
    let before = upsets(&stage);
    for (sender, kinds, answers) in SENDERS {
        // Each with the member that its envelope names. C is a follower, and serves nobody.
        let forgers: &[_] = match sender {
            Anybody => &[(STRANGER, STRANGER)],
            Member => &[(STRANGER, STRANGER), (STRANGER, A), (STRANGER, B)],
            Leader | Chosen => &[(STRANGER, STRANGER), (STRANGER, A), (C, C), (C, A)],
        };
        for (kind, body) in
            kinds.iter().flat_map(|kind| bodies(kind, &letters).into_iter().map(move |body| (kind, body)))
        {
            for (&(forger, named), to) in forgers.iter().flat_map(|forger| [A, B, D].map(|to| (forger, to))) {
                let envelope = (root(), stage.member(named), stage.member(to));
                stage.forge((forger, to), envelope, kind, &body);
                stage.run_for(ms(3))?;
                let is_harmless = |letter: &Letter| {
                    let is_answer = letter.to == forger && answers.contains(&letter.kind);
                    // A member asks the others about a stranger that talks Raft, in case it has missed a move.
                    let is_inquiry = ["Raft", "Acked", "Committed"].contains(kind) && letter.kind == "WhoIs";
                    is_answer || is_inquiry || letter.from == STRANGER || BACKGROUND.contains(&letter.kind)
                };
                let harm = stage.take_letters().into_iter().find(|letter| !is_harmless(letter));
                if harm.is_some() || upsets(&stage) != before {
                    stage
                        .tell(&format!("n{forger} has sent n{to} {kind} as n{named}, which led to {harm:?}"));
                    return expect(false, NO_EFFECT);
                }
            }
        }
    }
    stage.bid(D, "a secret")?;
    expect(is_live(&mut stage, &readers)?, "the reader is still live")?;
    expect(stage.hosts[STRANGER].listens_for.is_some_and(|(_, has_come)| !has_come), "nothing leaks")?;
    stage.end()
}

#[test]
fn no_kind_of_message_has_an_effect_from_a_node_that_may_not_send_it() {
    for rule in [
        "core.envelopes_name_their_sender",
        "core.strangers_are_not_heard",
        "core.only_the_leader_is_obeyed",
        "gateway.pages_come_from_the_source",
    ] {
        needs(rule, NO_EFFECT, each_kind_comes_from_the_wrong_node);
    }
}

#[test]
fn a_gateway_takes_an_answer_only_from_the_member_that_it_asked() {
    needs("gateway.answers_come_from_the_asked", NO_EFFECT, || {
        let (mut stage, _) = audience(three_sites(), [E])?;
        stage.tell("B's answer to a read is held up, and C and a node with no seat send E the same");
        stage.cut_one_way(Party::Node(B), Party::Node(E));
        stage.take_letters();
        let (ns, query) = (stage.app.ns, Query::Read { from: 1, limit: 1 });
        stage.request(E, Request::Query { tag: 1, ns, token: None, query });
        stage.run_for(ms(20))?;
        let answer =
            stage.take_letters().into_iter().find(|letter| letter.kind == "Answer").expect("B answers");
        for forger in [C, D] {
            let envelope = (root(), stage.member(forger), stage.member(E));
            stage.forge((forger, E), envelope, answer.kind, &answer.body);
        }
        stage.run_for(ms(20))?;
        expect(stage.answers_on_bare_connection() == 0, NO_EFFECT)?;
        stage.mend();
        stage.run_for(ms(20))?;
        expect(stage.answers_on_bare_connection() == 1, "B's own answer counts")?;
        stage.end()
    });
}

#[test]
fn a_node_that_asks_in_its_own_name_gets_no_entry_of_a_private_namespace() {
    holds_at_each_member(|member| {
        let mut stage = Stage::new()?;
        stage.bid(A, "a secret")?;
        stage.hosts[G].listens_for = Some((b"a secret", false));
        stage.take_letters();
        let (ns, own_session) = (stage.app.ns, u64::MAX);
        let queries = [Query::Read { from: 1, limit: 9 }, Query::Follow, Query::Policy { from: 1 }];
        let requests = queries.map(|query| (own_session, Request::Query { tag: 1, ns, token: None, query }));
        stage.say(G, member, "Ask", (root(), requests.to_vec()));
        stage.run_for(ms(300))?;
        stage.bid(A, "a secret")?;
        expect(count_sent(&mut stage, member, "Answer") == 3, "each query is answered")?;
        expect(stage.hosts[G].listens_for.is_some_and(|(_, has_come)| !has_come), "nothing leaks")?;
        stage.end()
    });
}

/// Has C ask A for a namespace's entries, as a member of the first committee that is catching up would.
fn c_fetches(stage: &mut Stage, ns: NsId, to: Seq) -> Verdict {
    const ENTRIES: u8 = 2;
    const WITNESS: u8 = 5;
    let (envelope, token) = ((root(), stage.member(C), stage.member(A)), 0u64);
    stage.take_letters();
    stage.forge((C, A), envelope, "Fetch", &encode(&(0u64, token, WITNESS, 0u64)));
    stage.run_for(ms(50))?;
    let answer = stage.take_letters().into_iter().find(|letter| letter.kind == "Fetched").expect("A answers");
    let stamp: [u8; 8] = *answer.body[9..].first_chunk().expect("the stamp follows the token and the kind");
    stage.forge((C, A), envelope, "Fetch", &encode(&(stamp, token, ENTRIES, vec![(ns, 1u64, to)])));
    stage.run_for(ms(50))
}

#[test]
fn a_member_of_the_parent_fetches_nothing_of_a_child_that_it_has_left() {
    needs("core.fetches_stay_in_their_committee", "nothing leaks", || {
        let mut stage = Stage::new()?;
        let (ns, child) = (stage.app.ns, stage.child());
        let seq = stage.bid(A, "a price")?;
        stage.hosts[C].listens_for = Some((b"a price", false));
        stage.run_for(ms(1_000))?;
        c_fetches(&mut stage, ns, seq)?;
        expect(stage.hosts[C].listens_for.is_some_and(|(_, has_come)| has_come), "a member may fetch")?;
        stage.tell("the auction moves away from C, which still sits with A on the parent");
        stage.carve(root(), child)?;
        stage.move_to(child, &[A, B, D])?;
        stage.hosts[C].listens_for = Some((b"a secret", false));
        let seq = stage.bid(A, "a secret")?;
        stage.run_for(ms(1_000))?;
        c_fetches(&mut stage, ns, seq)?;
        expect(stage.hosts[C].listens_for.is_some_and(|(_, has_come)| !has_come), "nothing leaks")?;
        stage.end()
    });
}

//! Keeps backups of a history that a restore has lost from going on beside the present one.
//!
//! Such backups can hold a child, or a set of members, that the present history lacks. No charter then tells of the
//! present members, and none of those has cause to write. So a copy says where its log ends, and any node objects
//! that orders the same IDs as of a later restore. The copy then helps to elect no log from before that restore.

use super::{COMMITTEES_PER_MESSAGE, Claims, NODES_ASKED};
use crate::committees::Committees;
use crate::host::Host;
use crate::message::Message;
use crate::replica::Replica;
use keelway_format::{Charter, Prefix, PublicKey};
use keelway_marks::rule;
use keelway_raft::{Era, Term};
use rand::seq::IteratorRandom;
use std::collections::BTreeMap;

/// A node with few seats can afford to ask most of a network.
const CLAIMS_PER_ROUND: usize = 1024;

/// Asks some nodes at random, and all that have sat on these committees at their births or sit above them now.
pub(super) fn invite(committees: &Committees, host: &mut Host) {
    let copies = Vec::from_iter(committees.iter().filter(|replica| replica.is_waiting_copy()));
    if copies.is_empty() || !rule("core.copies_invite_objections") {
        return;
    }
    let others = host.nodes.keys().copied().filter(|node| *node != host.out.me);
    let sample = others.sample(&mut host.random, NODES_ASKED.max(CLAIMS_PER_ROUND / copies.len()));
    let mut letters = BTreeMap::<PublicKey, Claims>::new();
    for copy in copies {
        let (directory, claim) = (&host.directory, (copy.committee, copy.raft.last_term()));
        let parent = |child: &Prefix| {
            let parent = directory.handover(child, 0)?.certificate.statement.committee;
            parent.is_above(child).then_some(parent)
        };
        let above = std::iter::successors(parent(&copy.committee), parent).map(|one| directory.latest(&one));
        let charters = above.chain([directory.charter(&copy.committee, 0)]).flatten();
        let seated = charters.flat_map(Charter::everyone).map(|member| member.node);
        let seated = seated.filter(|node| *node != host.out.me && host.nodes.contains_key(node));
        for node in seated.chain(sample.iter().copied()) {
            let claims = letters.entry(node).or_default();
            if claims.last() != Some(&claim) {
                claims.push(claim);
            }
        }
    }
    for (node, claims) in letters {
        for part in claims.chunks(COMMITTEES_PER_MESSAGE) {
            host.out.send(node, Message::Copies(part.to_vec()));
        }
    }
}

pub(crate) fn answer(from: PublicKey, claims: &[(Prefix, Term)], committees: &Committees, host: &mut Host) {
    let objection = |&(committee, last_term): &(Prefix, Term)| {
        let holders = [committee].into_iter().chain(committees.ancestors(committee));
        let holder = holders.filter_map(|one| committees.get(&one)).find(|one| one.applied > 0)?;
        let has_leapt = holder.raft.era().is_some_and(|era| era.is_after(last_term));
        // A newcomer that a restore has left behind could never lead.
        let votes = holder.raft.config().is_voter(holder.seat.member) || !rule("core.only_voters_object");
        (has_leapt && votes && orders(holder, committee, last_term, host))
            .then(|| (committee, holder.raft.last_term()))
    };
    let objections = Vec::from_iter(claims.iter().filter_map(objection).take(COMMITTEES_PER_MESSAGE));
    if !objections.is_empty() {
        host.oblige(from, Message::Objections(objections));
    }
}

/// Whether `holder` has kept the namespaces of a copy of `committee` that ends in `last_term`. A parent that is to bear
/// a lost child again does so until that is committed, which takes a leader and a majority.
fn orders(holder: &Replica, committee: Prefix, last_term: Term, host: &Host) -> bool {
    let waits = rule("core.parents_object_until_the_rebirth");
    let is_lost = |child: &Charter| holder.would_bear_again(child) && waits;
    let is_carved = match holder.carving_term(committee).filter(|_| waits) {
        Some(term) => !Era::of(term).is_some_and(|era| era.is_after(last_term)),
        None => holder.carved.has(&committee),
    };
    holder.committee == committee || !is_carved && host.directory.latest(&committee).is_none_or(is_lost)
}

pub(crate) fn hear(
    from: PublicKey,
    objections: &[(Prefix, Term)],
    committees: &mut Committees,
    host: &mut Host,
) {
    for (committee, term) in objections {
        if committees.get(committee).is_some_and(Replica::is_waiting_copy) {
            committees.touch(committee).expect("it is here").heed_objection(from, *term, host);
        }
    }
}

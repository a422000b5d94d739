//! Finds the ticket of an app whose committee moved under 0.3.0, which left tickets behind.
//!
//! The leader asks the committee's present and former members. One node's word could be a rival's ticket for one byte,
//! so it takes those of the latest charter in which most members hold one. The largest of them counts.

use crate::host::Host;
use crate::messages::peer::Message;
use keelway_format::{Charter, Directory, DiskId, Member, NsId, PublicKey, Ticket};
use keelway_marks::{mark, rule};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long an app's writes wait for the first answers.
const FIRST_WAIT: Duration = Duration::from_millis(500);
const ASK_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Recalls {
    open: BTreeMap<PublicKey, Recall>,
    unasked: Vec<(PublicKey, NsId)>,
}

struct Recall {
    waits_until: Duration,
    ask_at: Duration,
    /// The members of each charter, latest first.
    charters: Vec<Vec<Member>>,
    answers: BTreeMap<PublicKey, (DiskId, Option<Ticket>)>,
}

impl Recalls {
    /// An app with no ticket here has a write for `ns`. Returns whether the write should wait.
    pub fn miss(&mut self, app: PublicKey, ns: NsId, now: Duration) -> bool {
        let recall = self.open.entry(app).or_insert_with(|| Recall {
            waits_until: now + FIRST_WAIT,
            ask_at: now,
            charters: Vec::new(),
            answers: BTreeMap::new(),
        });
        if recall.ask_at <= now {
            recall.ask_at = now + ASK_EVERY;
            self.unasked.push((app, ns));
        }
        now < recall.waits_until
    }

    pub fn end(&mut self, app: PublicKey) {
        self.open.remove(&app);
    }
}

impl Recall {
    /// None while a later charter may hold a later ticket.
    fn found(&self) -> Option<Vec<Ticket>> {
        for members in &self.charters {
            let answers =
                || members.iter().filter_map(|member| Some((member, self.answers.get(&member.node)?)));
            let tickets = Vec::from_iter(answers().filter_map(|(_, (_, ticket))| *ticket));
            // A new disk says nothing of what the member held.
            let had_none = answers().filter(|(member, (disk, ticket))| {
                ticket.is_none() && (member.disk == *disk || !rule("core.new_disks_deny_no_ticket"))
            });
            if 2 * tickets.len() > members.len()
                || (!tickets.is_empty() && !rule("core.tickets_need_a_majority"))
            {
                return Some(tickets);
            }
            if 2 * had_none.count() < members.len() {
                return None;
            }
        }
        Some(Vec::new())
    }
}

/// The charters that lead to the one that orders `ns`, latest first.
fn lineage(directory: &Directory, ns: NsId) -> impl Iterator<Item = &Charter> {
    std::iter::successors(Some(directory.owner(ns)), |charter| {
        let signed = &directory.handover(&charter.committee, charter.generation)?.certificate.statement;
        directory.charter(&signed.committee, charter.generation.checked_sub(1).unwrap_or(signed.generation))
    })
}

impl Host {
    pub fn ask_for_tickets(&mut self) {
        for (app, ns) in std::mem::take(&mut self.apps.recalls.unasked) {
            let Some(recall) = self.apps.recalls.open.get_mut(&app) else { continue };
            recall.charters = lineage(&self.directory, ns).map(|charter| charter.members.clone()).collect();
            recall.answers.clear();
            let nodes = BTreeSet::from_iter(recall.charters.iter().flatten().map(|member| &member.node));
            for node in nodes.into_iter().filter(|node| self.nodes.contains_key(node)) {
                self.out.send(*node, Message::WhichTicket(app));
            }
        }
    }

    /// Takes a node's answer.
    pub fn recall_ticket(
        &mut self,
        (from, disk): (PublicKey, DiskId),
        app: PublicKey,
        ticket: Option<Ticket>,
    ) {
        let is_asked =
            |recall: &&mut Recall| recall.charters.iter().flatten().any(|member| member.node == from);
        let Some(recall) = self.apps.recalls.open.get_mut(&app).filter(is_asked) else { return };
        recall.answers.insert(from, (disk, ticket.filter(|ticket| ticket.app == app)));
        let Some(mut tickets) = recall.found() else { return };
        recall.waits_until = Duration::ZERO;
        tickets.sort_by_key(|ticket| std::cmp::Reverse(ticket.max_bytes));
        for ticket in tickets {
            mark("core.ticket_recalled");
            self.apps.keep(ticket, &mut self.storage);
        }
    }
}

//! Sends Raft's messages. An acknowledgement waits for the signatures that the same drive makes, and the notice of a
//! commit for its certificates, so that a batch costs each follower three messages. Nothing waits past the drive's end.

use super::Replica;
use crate::host::Host;
use crate::messages::joined::{Ack, Notice};
use crate::messages::peer::MemberMessage;
use keelway_format::{Certificate, Member, Signature};
use keelway_marks::rule;
use keelway_raft::{Index, Message};
use keelway_roster::version::V0_7;
use std::sync::Arc;

#[derive(Default)]
pub(super) struct Outgoing {
    ack: Option<(Member, Ack)>,
    /// Those that go with `ack`.
    signatures: Vec<(Index, Signature)>,
    notices: Vec<(Member, Notice)>,
}

pub(super) fn may_join(host: &Host) -> bool {
    host.version() >= V0_7 || !rule("core.joined_messages_wait_for_the_version")
}

impl Replica {
    pub(super) fn send_raft(&mut self, to: Member, mut message: Message<Member>, host: &mut Host) {
        self.send_ack(host);
        match message {
            Message::Ack { term, standing, held, acked, commit } if may_join(host) => {
                let ack = Ack { term, standing, held, acked, commit };
                return self.outgoing.ack = Some((to, ack));
            }
            Message::Notice { term, commit, held_by_all } => {
                self.outgoing.notices.retain(|(member, _)| *member != to);
                return self.outgoing.notices.push((to, Notice { term, commit, held_by_all }));
            }
            // It carries the commit too.
            Message::Append { .. } => self.outgoing.notices.retain(|(member, _)| *member != to),
            // It could never save its own vote, and each of its tries would hold the others back.
            Message::PreVote(_)
                if host.link.watchdog.hangs(crate::Lane::Journal, host.now.elapsed)
                    && rule("core.hung_journals_do_not_campaign") =>
            {
                message = Message::Seek
            }
            _ => {}
        }
        host.out.post(self.envelope(to), MemberMessage::Raft(message));
    }

    /// Signs the batches that this member has acknowledged, and sends the acknowledgement that waits for that.
    pub(super) fn sign(&mut self, host: &mut Host) {
        let (term, standing) = (self.raft.term(), self.raft.standing());
        for (to, index, signature) in self.certifier.sign(&self.raft, host) {
            match &self.outgoing.ack {
                Some((leader, ack))
                    if (*leader, ack.term, ack.standing) == (to, term, standing)
                        && rule("core.signatures_ride_on_acknowledgements") =>
                {
                    self.outgoing.signatures.push((index, signature))
                }
                _ => host
                    .out
                    .post(self.envelope(to), MemberMessage::Signed { term, index, standing, signature }),
            }
        }
        self.send_ack(host);
    }

    fn send_ack(&mut self, host: &mut Host) {
        if let Some((to, ack)) = self.outgoing.ack.take() {
            let signatures = std::mem::take(&mut self.outgoing.signatures);
            // One with no signatures may be asking for a commit, so its link must show that it has come.
            let message =
                if signatures.is_empty() { ack.into() } else { MemberMessage::Acked(ack, signatures) };
            host.out.post(self.envelope(to), message);
        }
    }

    /// Sends a member the certificates that it is to store, with any notice that waits for it.
    pub(crate) fn send_heads(&mut self, to: Member, certificates: Vec<Arc<Certificate>>, host: &mut Host) {
        let message = match self.outgoing.notices.extract_if(.., |(member, _)| *member == to).last() {
            Some((_, notice)) => MemberMessage::Committed(notice, certificates),
            None => MemberMessage::Heads(certificates),
        };
        host.out.post(self.envelope(to), message);
    }

    /// Sends all that still waits.
    pub(super) fn send_the_rest(&mut self, host: &mut Host) {
        self.send_ack(host);
        for (to, notice) in std::mem::take(&mut self.outgoing.notices) {
            host.out.post(self.envelope(to), MemberMessage::Committed(notice, Vec::new()));
        }
    }
}

//! Proves that the entries of one answer are committed, before the member stores any of them.
//!
//! The source says where each namespace's part ends, and ties that to its stored certified head. The member checks the
//! certificate, and then that the entries lead from its own tree to that end.
//!
//! No stored head covers the last writes of a leader that has died, or those of an earlier release, and a new one may
//! need this very member's signature. So a second voter's root serves in its place. A voter that hears from no second one
//! takes its leader's word, as it would for the same entries in the log. It never takes a witness's.

use super::Replica;
use super::witness::{ASK_EVERY, DOUBT_LASTS, Peers, VOTER_WAITS, Verdict};
use crate::host::Host;
use crate::job::Work;
use crate::messages::copies::End;
use crate::messages::peer::{MemberMessage, Want};
use keelway_format::{Certified, Charter, Frontier, Hash, Head, NsId, Seq};
use keelway_marks::{mark, rule};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const ENDS_PER_JOB: usize = 128;

/// Whether each end lies under its head, and each head under the signatures of its charter.
pub(crate) fn are_certified(network: NsId, ends: &[(End, Charter)]) -> bool {
    let mut good = Vec::new();
    ends.iter().all(|(end, charter)| {
        let Some(head) = &end.head else { return false };
        let is_signed =
            good.contains(&&head.certificate) || head.certificate.verify(charter, network).is_ok();
        good.push(&head.certificate);
        (head.item.ns, head.item.size, Some(head.item.root)) == (end.ns, end.size, end.root())
            && head.check_inclusion().is_ok()
            && is_signed
    })
}

#[derive(Default)]
pub(super) struct Ends {
    trees: BTreeMap<(NsId, Seq), Frontier>,
    /// The certified heads that cover no more than one of those.
    heads: BTreeMap<(NsId, Seq), Certified<Head>>,
    /// The tokens of the checks that are out.
    jobs: BTreeSet<u64>,
    is_false: bool,
    /// The roots that a second voter has yet to confirm.
    unconfirmed: BTreeSet<(NsId, Seq, Hash)>,
    /// Whether one has another root at such a size.
    is_denied: bool,
    /// When the voters were first asked, when they are next, and whether any has answered.
    asking: Option<(Duration, Duration, bool)>,
}

impl Ends {
    pub fn new(ends: Vec<End>, replica: &Replica, host: &mut Host) -> Self {
        let (mut new, mut certified) = (Self::default(), Vec::new());
        for mut end in ends {
            let charter = end.head.as_ref().and_then(|head| crate::heads::signers(head, host));
            end.head.take_if(|_| charter.is_none());
            let head = end.head.clone().filter(|_| end.size == end.tree.size());
            new.trees.insert((end.ns, end.tree.size()), end.tree.clone());
            new.heads.extend(head.map(|head| ((end.ns, end.size), head)));
            match (charter, end.root()) {
                (Some(charter), _) => certified.push((end, charter.clone())),
                (None, Some(root)) => _ = new.unconfirmed.insert((end.ns, end.size, root)),
                (None, None) => new.is_false = true,
            }
        }
        while !certified.is_empty() {
            let (token, ends) =
                (host.out.token(), certified.split_off(certified.len().saturating_sub(ENDS_PER_JOB)));
            new.jobs.insert(token);
            let (committee, network) = (replica.committee, host.directory.network());
            host.out.job(Work::CheckEnds { committee, token, network, ends });
        }
        new
    }

    pub fn checked(&mut self, token: u64, holds: bool) {
        self.is_false |= self.jobs.remove(&token) && !holds && rule("core.copies_are_certified");
    }

    /// Takes a second voter's roots at the sizes that it was asked about, as far as it has them.
    pub fn hear(&mut self, roots: &[(NsId, Seq, Hash)]) {
        for &(ns, size, root) in roots {
            self.unconfirmed.remove(&(ns, size, root));
            let mut others = self.unconfirmed.range((ns, size, Hash([0; 32]))..=(ns, size, Hash([0xff; 32])));
            self.is_denied |= others.next().is_some();
        }
        self.asking.iter_mut().for_each(|(.., is_answered)| *is_answered = true);
    }

    pub fn judge(&mut self, peers: &mut Peers, replica: &Replica, host: &mut Host) -> Verdict {
        let now = host.now.elapsed;
        if self.is_false {
            return Verdict::False("its copy does not lead to a certified head");
        }
        if !self.jobs.is_empty() {
            return Verdict::Waits(None);
        }
        if self.unconfirmed.is_empty()
            || peers.others().next().is_none()
            || peers.is_alone
            || !rule("core.uncertified_copies_are_confirmed")
        {
            return Verdict::MayPass;
        }
        let (since, next, is_answered) = self.asking.get_or_insert((now, now, false));
        if !*is_answered && *since + VOTER_WAITS <= now && peers.go_on_alone() {
            mark("core.uncertified_copy_has_no_witness");
            return Verdict::MayPass;
        }
        if *since + VOTER_WAITS <= now && peers.may_pass_over() {
            mark("core.witness_is_ahead");
            return Verdict::PassOver(self.unconfirmed.iter().map(|(ns, ..)| *ns).collect());
        }
        if *since + DOUBT_LASTS <= now {
            mark("core.copy_unconfirmed");
            let why = "its copy has no certified head, and another voter has other entries";
            return if self.is_denied { Verdict::False(why) } else { Verdict::Unconfirmed };
        }
        if *next <= now {
            mark("core.copy_is_uncertified");
            *next = now + ASK_EVERY;
            for voter in peers.others() {
                let sizes = self.unconfirmed.iter().map(|(ns, size, _)| (*ns, *size)).collect();
                let want = Want::Roots(peers.index, sizes);
                host.out.post(replica.envelope(voter), MemberMessage::Fetch { stamp: 0, token: 0, want });
            }
        }
        Verdict::Waits(Some(*next))
    }

    /// Whether the namespace's part of the answer may end with this tree.
    pub fn has(&self, ns: NsId, tree: &Frontier) -> bool {
        self.trees.get(&(ns, tree.size())) == Some(tree) || !rule("core.copies_reach_their_ends")
    }

    /// The certified head for a namespace that has now been copied to this size.
    pub fn take_head(&mut self, ns: NsId, size: Seq) -> Option<Certified<Head>> {
        self.heads.remove(&(ns, size))
    }
}

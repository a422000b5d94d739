//! How much may happen in one search, and the rules that a search may remove.

use crate::replica::{Member, Members, Term};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A majority counts ungated members only.
    Gate,
    /// Every member together is a quorum, gated or not (trap 24).
    EveryMemberIsAQuorum,
    /// "Every member" excuses nobody (trap 22).
    LostMembersCount,
    /// A vote is for a member and its start ID (trap 17).
    VoteNamesStart,
    /// A gate lifts only on a committed rejoin (trap 17).
    LiftOnCommit,
    /// A matching note keeps the gates as they were, and lifts none (trap 18).
    NoteKeepsGates,
    /// A note matches only a disk that has reached its flush counter.
    NoteHasCounter,
    /// An answer counts only under the start ID of its sender's latest rejoin (trap 25).
    LatestRejoinOnly,
    /// And only if no other start has rejoined since its gate lifted.
    NoOtherStartSince,
    /// The operator vouches only for a disk with no other history, unless its member can tell that it has.
    VouchIsTrue,
    /// A joint quorum is a quorum of each half (trap 11).
    BothHalves,
    /// Learners receive committed entries only (trap 26).
    LearnersGetCommittedOnly,
    /// A child takes the parent's rejoins as of the carve-out (trap 19).
    ChildInheritsGate,
    /// A child starts when its carve-out commits.
    ChildStartsOnCommit,
    /// A birth never replaces a replica (trap 27).
    NeverOverAReplica,
    /// An empty replica counts if the counter's committed rejoins name its start.
    EmptyFounderCounts,
    /// "Every member" is no quorum if a majority of them are known copies that have not rejoined.
    CopiesMakeNoQuorum,
    /// Such a copy counts an empty replica as one more, whatever that node was once told by an operator.
    EmptyReplicasConfirmNoCopy,
    /// A vouch ends with the rejoin, and counts only while no later start has rejoined.
    VouchesEnd,
    /// A change of members begins only once a majority of the new ones have answered, ungated.
    NewVotersAreMustered,
    /// A charter is adopted only if all its members run on copies that an operator has confirmed.
    AdoptionNeedsEveryMember,
    /// And only if they meet every majority of the adopting log's voters.
    AdoptersMeetEveryMajority,
    /// A known copy that has not rejoined takes no vouch.
    CopiesTakeNoVouch,
    /// The election after a confirmed restore leaps past the terms of the lost history.
    TermsLeap,
    /// It leaps to a term that goes by the clock, so that a later restore leaps further.
    LeapsGoByTheClock,
    /// By the time that a majority's clocks have reached.
    LeapsGoByMostClocks,
    /// A log that has leapt ignores the charters that it lacks from before the leap.
    EarlierChartersAreIgnored,
    /// But no others.
    LaterChartersAreHeeded,
    /// Nor one whose committee's leader speaks to it.
    LivingLeadersPrevail,
    /// A copy whose log contradicts its leader's starts afresh.
    LostLogsAreDiscarded,
    /// So does one that is offered state from after a leap that it has not made.
    NoCatchUpAcrossALeap,
    /// And one whose catch-up had taken its index past its log before a leap.
    CopiesAreOnRecord,
}

/// One search. Members are numbered from 0.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub voters: Members,
    /// The voters that the parent may change to. The newcomers among them are learners from the start.
    pub new_voters: Option<Members>,
    /// The last term of the parent and of the child. With none for the child, there is no carve-out.
    pub terms: [Term; 2],
    /// Writes, besides each leader's first entry.
    pub writes: u8,
    pub lost_answers: bool,
    /// Process restarts, of any member.
    pub restarts: u8,
    /// Host restarts, of any member.
    pub reboots: u8,
    /// The members that may be restored, once each, to their founding state.
    pub restorable: Members,
    /// They may also be restored to a backup taken at any time.
    pub backups: bool,
    /// Their disks may also run elsewhere first.
    pub moves: bool,
    /// Or a snapshot may run elsewhere while their processes are paused.
    pub pauses: bool,
    /// A restore is of files, which the member can tell. Otherwise it is of an image.
    pub restores_show: bool,
    /// All the restorable members may be backed up at one moment, and copies may adopt a later charter.
    pub adoptions: bool,
    /// The members that never say anything.
    pub dead: Members,
    pub vouches: u8,
    pub without: Option<Rule>,
}

impl Bounds {
    /// Three members, two terms, and no faults.
    pub const CALM: Self = Self {
        voters: Members::of(&[0, 1, 2]),
        new_voters: None,
        terms: [2, 0],
        writes: 0,
        lost_answers: false,
        restarts: 0,
        reboots: 0,
        restorable: Members::NONE,
        backups: false,
        moves: false,
        pauses: false,
        restores_show: false,
        adoptions: false,
        dead: Members::NONE,
        vouches: 0,
        without: None,
    };

    pub(crate) fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    pub(crate) fn living(&self) -> impl Iterator<Item = Member> + use<> {
        let dead = self.dead;
        self.members().filter(move |member| !dead.has(*member))
    }

    pub(crate) fn members(&self) -> impl Iterator<Item = Member> + use<> {
        self.voters.with(self.new_voters.unwrap_or(Members::NONE)).iter()
    }
}

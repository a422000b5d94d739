//! How much may happen in one search, and the rules that a search may remove.

use super::replica::{Member, Members, Term};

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
    /// A notice commits only what the member is known to share with its leader.
    NoticeCommitsWhatMatches,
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
    /// A vouch ends with the rejoin, and counts only while no later start has rejoined.
    VouchesEnd,
    /// A change of members begins only once a majority of the new ones have answered, ungated.
    NewVotersAreMustered,
    /// A known copy that has not rejoined takes no vouch.
    CopiesTakeNoVouch,
    /// Whoever counts a cold quorum needs a clearance, for the starts that had answered before it asked.
    Clearance,
    /// A leader leaves a joint charter only once that is recorded outside.
    RecordBeforeLeave,
    /// A log reaches a certificate only with an entry of its term at its index.
    ReachComparesTerms,
    /// The uncommitted tail counts for that.
    TailReaches,
    /// A parent takes a roll call for as long as the child that takes the roster from it has not started.
    RollCallUntilBirth,
    /// A member that has stored a decree stops the replaced replicas.
    Fence,
    /// The roster holds a decree before its era begins, and then clears no replaced committee.
    DecreeInRoster,
    /// Storing a decree advances the flush counter that the note holds.
    DecreeAdvancesNote,
    /// A joint entry needs the approvals of a majority of the present members.
    Approvals,
    /// A member goes along with a joint entry that has them, whatever it thinks by then.
    NeverWithheld,
    /// A dormant seat counts in a cold quorum, as a copy.
    HeirStandsIn,
    /// But only for a counter whose log reaches its own,
    LegacyIsReached,
    /// and whose term is later.
    HeirPassesOnTerm,
    /// A member may take the entries that it lacks of a dormant seat's log.
    TailIsInherited,
    /// A leader aims at a new key only once that has started.
    AimAfterRestart,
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
    /// A leader may also tell a member of its commit alone, and gets no answer.
    pub notices: bool,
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
    /// Members are restored only once the new era has begun, or with no decree once the move has finished, so that a majority of them may be.
    pub late_restores: bool,
    /// Cold quorums ask for clearances. Otherwise they go ahead, which allows more and takes fewer states.
    pub cold_starts: bool,
    /// The carve-out hands the roster to the child.
    pub child_takes_roster: bool,
    /// The stewards may replace the parent by a decree that names these members lost.
    pub named_lost: Option<Members>,
    /// The move needs approvals. Otherwise every member has given one.
    pub approvals: bool,
    /// The members that never say anything.
    pub dead: Members,
    /// The member that may restart under a new key.
    pub new_key: Option<Member>,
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
        notices: false,
        restarts: 0,
        reboots: 0,
        restorable: Members::NONE,
        backups: false,
        moves: false,
        pauses: false,
        restores_show: false,
        late_restores: false,
        cold_starts: false,
        child_takes_roster: false,
        named_lost: None,
        approvals: false,
        dead: Members::NONE,
        new_key: None,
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

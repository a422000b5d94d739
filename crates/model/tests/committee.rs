//! Every promise holds within the quick bounds, and every rule is needed for one of them.

use keelway_model::committee::checks::*;
use keelway_model::committee::{APPROVED, Bounds, ELECTABLE, NO_LOSS, ONE_LEADER, ONE_OWNER, REPLACED, Rule};
use keelway_model::search;

const THREADS: usize = 2;

#[test]
fn every_promise_holds() {
    for (name, bounds, promises) in quick() {
        let search = search(bounds, promises, THREADS);
        println!("{name}: {} states", search.states);
        assert_eq!(search.counterexample, None, "{name}");
        assert!(search.states > 1000, "{name} explores next to nothing");
    }
}

#[test]
fn every_rule_is_needed() {
    let needs = [
        (Rule::Gate, RESTORE, NO_LOSS),
        (Rule::Gate, FIVE, NO_LOSS),
        (Rule::EveryMemberIsAQuorum, POWER_CUT, ELECTABLE),
        (Rule::LostMembersCount, CHANGE_AND_RESTORE, NO_LOSS),
        (Rule::VoteNamesStart, RESTORE, ONE_LEADER),
        (Rule::LiftOnCommit, RESTORE, NO_LOSS),
        (Rule::NoticeCommitsWhatMatches, NOTICES, NO_LOSS),
        (Rule::NoteKeepsGates, NOTE, NO_LOSS),
        (Rule::NoteHasCounter, NOTE, NO_LOSS),
        (Rule::LatestRejoinOnly, MOVED_DISK, NO_LOSS),
        (Rule::NoOtherStartSince, MOVED_DISK_AND_RESTART, NO_LOSS),
        (Rule::VouchIsTrue, VOUCH, NO_LOSS),
        (Rule::BothHalves, CHANGE, NO_LOSS),
        (Rule::LearnersGetCommittedOnly, CHANGE, ELECTABLE),
        (Rule::ChildInheritsGate, CARVE_OUT, NO_LOSS),
        (Rule::ChildStartsOnCommit, CARVE_OUT, ONE_OWNER),
        (Rule::NeverOverAReplica, CARVE_OUT, NO_LOSS),
        (Rule::EmptyFounderCounts, CARVE_OUT, ELECTABLE),
        (Rule::CopiesMakeNoQuorum, FORMER_MEMBERS, NO_LOSS),
        (Rule::CopiesMakeNoQuorum, TWO_RESTORES, NO_LOSS),
        (Rule::CopiesMakeNoQuorum, LONE_FOUNDER, NO_LOSS),
        (Rule::CopiesMakeNoQuorum, UNBORN_CHILD, ONE_LEADER),
        (Rule::VouchesEnd, VOUCH_AND_PAUSE, NO_LOSS),
        (Rule::CopiesTakeNoVouch, VOUCH_FOR_A_COPY, NO_LOSS),
        (Rule::NewVotersAreMustered, SHRINK, ELECTABLE),
        (Rule::Clearance, FORMER_IMAGES, NO_LOSS),
        (Rule::RecordBeforeLeave, FORMER_IMAGES, NO_LOSS),
        (Rule::ReachComparesTerms, FORMER_IMAGES, NO_LOSS),
        (Rule::TailReaches, POWER_CUT_IN_A_MOVE, ELECTABLE),
        (Rule::RollCallUntilBirth, POWER_CUT_IN_A_BIRTH, ELECTABLE),
        (Rule::HeirStandsIn, POWER_CUT_IN_A_NEW_KEY, ELECTABLE),
        (Rule::TailIsInherited, POWER_CUT_IN_A_NEW_KEY, ELECTABLE),
        (Rule::LegacyIsReached, NEW_KEY_AND_RESTORE, NO_LOSS),
        (Rule::HeirPassesOnTerm, NEW_KEY_AND_RESTORE, ONE_LEADER),
        (Rule::AimAfterRestart, NEW_KEY_AND_RESTORE, NO_LOSS),
        (Rule::Fence, DECREE, REPLACED),
        (Rule::DecreeInRoster, DECREE, REPLACED),
        (Rule::DecreeAdvancesNote, DECREE, REPLACED),
        (Rule::Approvals, APPROVAL, APPROVED),
        (Rule::NeverWithheld, APPROVAL, ELECTABLE),
    ];
    let unneeded = needs.into_iter().filter(|(rule, bounds, promise)| {
        let search = search(Bounds { without: Some(*rule), ..*bounds }, &[promise], THREADS);
        let steps = search.counterexample.map(|(_, steps)| steps.len());
        println!("without {rule:?}: {steps:?} steps, {} states", search.states);
        steps.is_none()
    });
    assert_eq!(unneeded.map(|(rule, ..)| rule).collect::<Vec<_>>(), []);
}

//! What a plan leaves for the owners to repeat, and the steps that their resumption makes of it.

use crate::paper::{History, Holder, Nodes, OWNER, options};
use crate::support::key;
use keelway_format::{
    Action, Change, Era, Grants, Invitation, Owners, Payload, Rate, Role, Run, Setting, Time, Write, encode,
};
use keelway_log::Resumption;
use keelway_recover::Committed;

const DESK: u8 = 5;
const GUEST: u8 = 6;

fn ban() -> Change {
    Change::Revoke { keys: vec![key(GUEST).public()], grants: Grants::Stand }
}

fn grant(role: Role) -> Change {
    Change::Grant { role, keys: vec![key(DESK).public()] }
}

fn resume(era: Era, open: bool) -> Change {
    Change::Resume { era, open }
}

/// What the roster gets, and what the plan only prints.
fn plan(lot: &History, holders: &[Holder]) -> (Vec<Write>, Vec<Write>) {
    let files = Vec::from_iter(holders.iter().map(Holder::backup));
    let taken = Nodes::emptied().plan(options(), &files).unwrap().findings.taken;
    (taken.revocations.iter().map(|one| one.open(&lot.entries[0].write).unwrap()).collect(), taken.unjudged)
}

const NOW: Time = Time(500);

fn judged<T>(log: &History, era: Era, judge: impl Fn(Resumption) -> T) -> T {
    let entries = Vec::from_iter(log.entries.iter().filter(|one| one.write.body.action.is_policy()).cloned());
    judge(Resumption { entries: &entries, size: log.log.size(), time: NOW, era, open: true })
}

fn steps(log: &History, era: Era, lost: &[Write]) -> Vec<Change> {
    judged(log, era, |resumption| resumption.steps(lost))
}

fn undecided(log: &History, lost: &[Write]) -> Vec<Change> {
    judged(log, 1, |resumption| resumption.undecided(lost))
}

/// What the roster gets of these changes, which follow a damaged payload in the only copy.
fn lost_after(lot: &History, changes: impl IntoIterator<Item = Change>) -> Vec<Write> {
    let survivor =
        Holder::of(&[&changes.into_iter().fold(lot.clone().written(1, b"<rotten>"), History::changed)]);
    survivor.rot(b"<rotten>");
    plan(lot, &[survivor]).0
}

fn last(history: &History) -> Write {
    history.entries.last().unwrap().write.clone()
}

#[test]
fn an_inviters_ban_counts_although_its_guests_bid_is_damaged() {
    let lot = History::created("lot").changed(grant(Role::Inviter));
    let invitation = Invitation::sign(&key(DESK), lot.ns(), key(GUEST).public(), false, Time(1000));
    let bid =
        Action::Data { payload: Payload::Bytes("<rotten>".into()), invitation: Some(invitation.into()) };
    let whole = lot.clone().with(GUEST, bid).with(DESK, Action::change(ban()));
    let survivor = Holder::of(&[&whole]);
    survivor.rot(b"<rotten>");
    assert_eq!(plan(&lot, &[survivor]), (vec![last(&whole)], vec![]));
}

#[test]
fn a_ban_whose_signers_grant_is_in_a_gap_is_judged_by_the_seed_or_else_by_the_owners() {
    let lot = History::created("lot").written(1, b"bid");
    let granted = lot.clone().changed(grant(Role::Admin));
    let whole = granted.clone().written(1, b"lost").with(DESK, Action::change(ban()));
    let survivor = || {
        let mut survivor = Holder::of(&[&lot]);
        survivor.commit(&whole, whole.log.size());
        survivor.unapplied.has_gaps = true;
        survivor
    };
    let (lost, printed) = plan(&lot, &[survivor()]);
    assert_eq!((steps(&lot, 1, &lost), undecided(&lot, &lost)), (vec![resume(1, false)], vec![ban()]));
    assert_eq!(printed, [last(&whole)]);
    for word in [ban(), Change::Grant { role: Role::Reader, keys: vec![key(GUEST).public()] }] {
        assert_eq!(steps(&lot.clone().changed(resume(1, false)).changed(word), 1, &lost), [resume(1, true)]);
    }
    assert_eq!(plan(&lot, &[survivor(), Holder::of(&[&granted])]), (vec![last(&whole)], vec![]));
}

#[test]
fn a_deletion_that_may_never_have_been_committed_waits_for_the_owners() {
    let lot = History::created("lot").written(1, b"bid");
    let (deletion, mut survivor) = (last(&lot.clone().changed(Change::Delete)), Holder::of(&[&lot]));
    let run = Run { time: Time(3), count: 1, writes: encode(&deletion).into() };
    survivor.unapplied.add_doubted(&Committed { ns: lot.ns(), first: 3, run, old_through: 0 });
    let ((lost, printed), shut) = (plan(&lot, &[survivor]), lot.clone().changed(resume(1, false)));
    assert_eq!((printed, steps(&lot, 1, &lost)), (vec![deletion], vec![resume(1, false)]));
    assert_eq!((steps(&shut, 1, &lost), undecided(&shut, &lost)), (vec![], vec![Change::Delete]));
    assert_eq!(steps(&shut.written(1, b"new"), 1, &lost), [resume(1, true)]);
}

#[test]
fn a_deletion_behind_a_gap_is_repeated_until_a_later_era_opens_or_takes_data() {
    let lot = History::created("lot").written(1, b"bid");
    let survivor = Holder::of(&[&lot.clone().written(1, b"<rotten>").changed(Change::Delete)]);
    survivor.rot(b"<rotten>");
    let (lost, _) = plan(&lot, &[survivor]);
    assert_eq!(steps(&lot, 1, &lost), [resume(1, false), Change::Delete, resume(1, true)]);

    let shut = lot.changed(resume(1, false)).changed(ban());
    assert_eq!(steps(&shut, 1, &lost), [Change::Delete, resume(1, true)]);
    assert_eq!(steps(&shut, 2, &lost), [resume(2, false), Change::Delete, resume(2, true)]);
    assert_eq!(steps(&shut.clone().changed(Change::Delete), 1, &lost), [resume(1, true)]);
    assert_eq!(steps(&shut.clone().with(OWNER, Action::data("new")), 1, &lost), [resume(1, true)]);
    assert_eq!(steps(&shut.changed(resume(1, true)), 2, &lost), [resume(2, true)]);
}

#[test]
fn a_log_is_trimmed_to_the_floor_that_its_seed_starts_from_and_no_further() {
    let lot = History::created("lot").written(20, b"bid");
    let whole = lot.clone().written(1, b"<rotten>").changed(Change::Trim { floor: 5 });
    let survivor = |floor| {
        let mut survivor = Holder::of(&[&whole]);
        survivor.trim(lot.ns(), floor);
        survivor.rot(b"<rotten>");
        [survivor]
    };
    assert_eq!(plan(&lot, &survivor(1)), (vec![], vec![]), "the entries were never dropped");

    let ((lost, _), trim) = (plan(&lot, &survivor(5)), Change::Trim { floor: 5 });
    assert_eq!(steps(&lot, 1, &lost), [resume(1, false), trim.clone(), resume(1, true)]);
    let shut = lot.clone().changed(resume(1, false)).written(1, b"new");
    assert_eq!(steps(&shut, 1, &lost), [trim.clone(), resume(1, true)]);
    assert_eq!(steps(&shut.changed(trim), 1, &lost), [resume(1, true)]);
    assert_eq!(steps(&lot, 2, &lost), [resume(2, true)], "a later seed may have those entries");
}

#[test]
fn strangers_stay_out_if_that_was_the_last_word() {
    let both = |value| Change::set([Setting::Public(value), Setting::Open(value)]);
    let lot = History::created("lot").changed(both(true));
    let barred = lot.clone().written(1, b"<rotten>").changed(both(false));
    let whole = barred.changed(Change::SetOpen(true));
    let survivor = Holder::of(&[&whole]);
    survivor.rot(b"<rotten>");
    let ((lost, printed), private) = (plan(&lot, &[survivor]), Change::SetPublic(false));
    assert_eq!(printed, []);
    assert_eq!(steps(&lot, 1, &lost), [resume(1, false), private.clone(), resume(1, true)]);
    assert_eq!(steps(&lot, 2, &lost), [resume(2, false), private.clone(), resume(2, true)]);
    for since in [private, Change::SetPublic(true)] {
        assert_eq!(steps(&lot.clone().changed(resume(1, false)).changed(since), 1, &lost), [resume(1, true)]);
    }
}

#[test]
fn a_later_eras_word_on_strangers_stands() {
    let lot = History::created("lot").changed(Change::SetPublic(true));
    let earlier = lot.clone().changed(Change::SetPublic(false));
    let later = lot.clone().changed(resume(1, true));
    let count = |later: &History| plan(&lot, &[Holder::of(&[&earlier]), Holder::of(&[later])]).0.len();
    assert_eq!((count(&later), count(&later.changed(Change::SetPublic(true)))), (1, 0));
}

#[test]
fn a_lost_close_keeps_the_namespace_shut_until_its_owners_say_which() {
    keelway_marks::fails_without("resume-waits-for-decisions", || {
        let lot = History::created("lot").written(1, b"bid");
        let shut = lot.clone().changed(resume(1, false));
        for close in [Change::Close, Change::CloseAt(Some(NOW)), Change::set([Setting::CloseBy(Some(NOW))])] {
            let lost = lost_after(&lot, [close.clone(), ban()]);
            assert_eq!(steps(&lot, 1, &lost), [resume(1, false), ban()]);
            let shut = shut.clone().changed(ban());
            assert_eq!((steps(&shut, 1, &lost), undecided(&shut, &lost)), (vec![], vec![close]));
            assert_eq!(steps(&shut, 2, &lost), [resume(2, false)], "a second recovery decides nothing");
            for word in [Change::Close, Change::CloseAt(None)] {
                assert_eq!(steps(&shut.clone().changed(word), 1, &lost), [resume(1, true)]);
            }
        }
        let closed = lot.changed(Change::CloseAt(Some(Time(100))));
        assert_eq!(steps(&closed, 1, &lost_after(&closed, [Change::Close])), [resume(1, true)]);
    });
}

#[test]
fn a_lost_extension_is_not_dropped_because_the_earlier_time_has_passed() {
    let lot = History::created("lot").changed(Change::CloseAt(Some(Time(100))));
    for later in [Change::CloseAt(None), Change::CloseAt(Some(NOW.plus_ms(1)))] {
        let lost = lost_after(&lot, [later.clone()]);
        assert_eq!(
            (steps(&lot, 1, &lost), undecided(&lot, &lost)),
            (vec![resume(1, false)], vec![later.clone()])
        );
        for word in [later, Change::Close] {
            assert_eq!(
                steps(&lot.clone().changed(word).changed(resume(1, false)), 1, &lost),
                [resume(1, true)]
            );
        }
    }
}

#[test]
fn the_last_word_on_every_other_field_is_repeated() {
    let (lot, rate) = (History::created("lot"), Some(Rate { amount: 5, per_ms: 1000 }));
    let all = [
        Setting::CloseAt(Some(NOW.plus_ms(1))),
        Setting::Recovery(Some(Owners::one(key(DESK).public()).commitment())),
        Setting::MaxAge(None),
        Setting::MaxBytes(Some(1 << 30)),
        Setting::OwnCommittee(false),
        Setting::Members(None),
        Setting::Sites(Vec::new()),
        Setting::MaxPayload(Some(100)),
        Setting::WritesPerKey(rate),
        Setting::BytesPerKey(rate),
        Setting::Extend(Some(10)),
        Setting::App(None),
        Setting::Batches(false),
        Setting::Withdrawals(false),
    ];
    for change in all.map(|setting| Change::set([setting])) {
        let lost = lost_after(&lot, [change.clone()]);
        assert_eq!(steps(&lot, 1, &lost), [resume(1, false), change.clone(), resume(1, true)]);
        assert_eq!(
            steps(&lot.clone().changed(resume(1, false)).changed(change), 1, &lost),
            [resume(1, true)]
        );
    }
    let placement = Change::set([Setting::Members(Some(5)), Setting::Sites(Vec::new())]);
    let lost = lost_after(&lot, [placement.clone()]);
    assert_eq!(steps(&lot, 1, &lost), [resume(1, false), placement, resume(1, true)]);
    let limit = |bytes| Change::set([Setting::MaxPayload(Some(bytes))]);
    let lost = lost_after(&lot, [limit(1), limit(2)]);
    assert_eq!(steps(&lot, 1, &lost), [resume(1, false), limit(2), resume(1, true)]);
    let longer = lot.written(5, b"bid").changed(limit(3));
    assert_eq!(steps(&longer, 2, &lost), [resume(2, true)], "a later seed has a later word");
}

#[test]
fn a_lost_takeover_is_repeated_as_a_change_of_owners() {
    let heirs = Owners::one(key(DESK).public());
    let lot = History::created("lot").changed(Change::SetRecovery(Some(heirs.commitment())));
    let whole =
        lot.clone().written(1, b"<rotten>").with(DESK, Action::change(Change::Recover(heirs.clone())));
    let survivor = Holder::of(&[&whole]);
    survivor.rot(b"<rotten>");
    let repeated = [resume(1, false), Change::SetRecovery(None), Change::SetOwners(heirs), resume(1, true)];
    assert_eq!(steps(&lot, 1, &plan(&lot, &[survivor]).0), repeated);
}

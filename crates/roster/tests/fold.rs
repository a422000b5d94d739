//! Who can change what in the roster.

use keelway_format::*;
use keelway_roster::{Ignored, Record, Roster, Standing, admission, version};

const STEWARD: u8 = 1;
const ACME: u8 = 2;
const BOLT: u8 = 3;

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn node(seed: u8, operator: u8) -> NodeInfo {
    NodeInfo {
        key: key(seed).public(),
        disk: DiskId([seed; 16]),
        name: format!("node{seed}"),
        operator: key(operator).public(),
        site: "site".into(),
        address: "host:1".into(),
        url: "http://host".into(),
    }
}

/// Acme has nodes 10 and 11, and only the first has a seat.
fn founded() -> Roster {
    Roster::founded(&genesis())
}

fn genesis() -> Genesis {
    Genesis {
        settings: NetworkSettings { members: 3, own_committees: false, tickets: false },
        operators: vec![Operator { key: key(ACME).public(), name: "acme".into() }],
        nodes: vec![node(10, ACME), node(11, ACME)],
        committees: vec![(Prefix::default(), vec![0])],
    }
}

fn entry(seq: Seq, signer: u8, action: Action) -> Entry {
    let id = WriteId::Auto { deadline: Time(0), nonce: seq };
    Entry { seq, time: Time(0), write: Body::new(NsId::default(), id, action).sign(&key(signer)) }
}

fn append(roster: &mut Roster, signer: u8, action: Action) -> Vec<PublicKey> {
    roster.fold(&entry(roster.size + 1, signer, action)).nodes
}

fn listing(info: NodeInfo) -> Record {
    Record::Node(Box::new(info))
}

#[track_caller]
fn is_ignored(roster: &mut Roster, signer: u8, record: Record, why: Ignored) {
    assert_eq!(roster.check(key(signer).public(), &record), Err(why));
    let expected = Roster { size: roster.size + 1, ..roster.clone() };
    append(roster, signer, record.action());
    assert_eq!(*roster, expected);
}

#[test]
fn an_operator_lists_nodes_only_between_its_admission_and_its_removal() {
    let (mut roster, bolt, new) = (founded(), key(BOLT).public(), node(20, BOLT));
    is_ignored(&mut roster, BOLT, listing(new.clone()), Ignored::NotOperator(bolt));
    append(&mut roster, STEWARD, Action::change(admission(bolt)));
    assert_eq!(append(&mut roster, BOLT, listing(new.clone()).action()), [new.key]);
    assert_eq!(roster.nodes[&new.key].standing, Standing::Serving);

    assert_eq!(append(&mut roster, STEWARD, Action::change(founded().dismissal(bolt))), [new.key]);
    assert_eq!(roster.nodes[&new.key].standing, Standing::Retired);
    assert_eq!(roster.nodes[&key(10).public()].standing, Standing::Serving);
    is_ignored(&mut roster, BOLT, listing(node(21, BOLT)), Ignored::NotOperator(bolt));
}

#[test]
fn nobody_changes_another_operators_node_or_takes_its_name() {
    let (mut roster, acme, ten) = (founded(), key(ACME).public(), key(10).public());
    append(&mut roster, STEWARD, Action::change(admission(key(BOLT).public())));
    is_ignored(&mut roster, BOLT, listing(node(10, BOLT)), Ignored::OtherOperator(acme));
    is_ignored(&mut roster, BOLT, listing(node(20, ACME)), Ignored::OtherOperator(acme));
    is_ignored(&mut roster, BOLT, Record::Standing(ten, Standing::Retired), Ignored::OtherOperator(acme));
    is_ignored(&mut roster, 10, Record::Standing(ten, Standing::Drained), Ignored::OtherOperator(acme));
    is_ignored(&mut roster, BOLT, Record::Name("acme".into()), Ignored::NameTaken("acme".into()));
    let twin = NodeInfo { name: "NODE10".into(), ..node(20, BOLT) };
    is_ignored(&mut roster, BOLT, listing(twin), Ignored::NameTaken("NODE10".into()));
    is_ignored(
        &mut roster,
        BOLT,
        listing(NodeInfo { site: "a\nb".into(), ..node(20, BOLT) }),
        Ignored::BadText,
    );
}

#[test]
fn only_a_node_says_which_disk_it_has_and_a_new_address_changes_nothing_else() {
    let (mut roster, spare, disk) = (founded(), key(11).public(), DiskId([99; 16]));
    is_ignored(&mut roster, ACME, Record::Disk(disk), Ignored::NoSuchNode);
    append(&mut roster, 11, Record::Disk(disk).action());
    let moved = NodeInfo { address: "elsewhere:1".into(), ..node(11, ACME) };
    append(&mut roster, ACME, listing(moved.clone()).action());
    assert_eq!(roster.nodes[&spare].info, NodeInfo { disk, ..moved });
    assert_eq!(roster.nodes[&spare].standing, Standing::Spare);
}

#[test]
fn retirement_is_for_ever_but_frees_the_name() {
    let (mut roster, ten) = (founded(), key(10).public());
    append(&mut roster, ACME, Record::Standing(ten, Standing::Retired).action());
    is_ignored(&mut roster, ACME, Record::Standing(ten, Standing::Serving), Ignored::Retired);
    is_ignored(&mut roster, ACME, listing(node(10, ACME)), Ignored::Retired);
    let heir = NodeInfo { name: "node10".into(), ..node(12, ACME) };
    append(&mut roster, ACME, listing(heir.clone()).action());
    assert_eq!(roster.named("node10").map(|one| &one.info), Some(&heir));
}

#[test]
fn unknown_records_are_skipped_and_entries_out_of_turn_are_not_folded() {
    let mut roster = founded();
    append(&mut roster, ACME, Action::data(vec![200, 1, 2]));
    assert_eq!(roster, Roster { size: 1, ..founded() });
    for seq in [1, 3] {
        roster.fold(&entry(seq, ACME, listing(node(12, ACME)).action()));
    }
    assert_eq!(roster, Roster { size: 1, ..founded() });
}

const HEIR: u8 = 4;

/// The first steward admits Bolt, which lists nodes 20 to 22, and is then rotated out and revoked with all its grants.
fn after_a_fall() -> Roster {
    let (mut roster, steward) = (founded(), key(STEWARD).public());
    let (network, changes) = (Network::Founding(Box::new(genesis())), vec![admission(key(ACME).public())]);
    let first = FirstPolicy { network, name: "roster".into(), owners: Owners::one(steward), changes };
    append(&mut roster, STEWARD, Action::Create(Box::new(first)));
    append(&mut roster, STEWARD, Action::change(admission(key(BOLT).public())));
    for seed in 20..=22 {
        append(&mut roster, BOLT, listing(node(seed, BOLT)).action());
    }
    append(&mut roster, BOLT, Record::Standing(key(20).public(), Standing::Spare).action());
    append(&mut roster, STEWARD, Action::change(Change::SetOwners(Owners::one(key(HEIR).public()))));
    let revoke = |grants| Action::change(Change::Revoke { keys: vec![steward], grants });
    assert_eq!(append(&mut roster, HEIR, revoke(Grants::FallAfter(2))), []);
    assert_eq!(append(&mut roster, HEIR, revoke(Grants::Fall)).len(), 3);
    roster
}

fn standings<const N: usize>(roster: &Roster, seeds: [u8; N]) -> [Standing; N] {
    seeds.map(|seed| roster.nodes[&key(seed).public()].standing)
}

#[test]
fn an_operator_goes_with_its_admission_and_a_founder_stays() {
    let mut roster = after_a_fall();
    assert_eq!(Vec::from_iter(roster.operators.keys()), [&key(ACME).public()]);
    assert_eq!(standings(&roster, [10, 20, 21]), [Standing::Serving, Standing::Retired, Standing::Retired]);
    is_ignored(&mut roster, BOLT, listing(node(23, BOLT)), Ignored::NotOperator(key(BOLT).public()));
}

#[test]
fn a_new_admission_brings_back_the_nodes_that_are_not_revoked_or_replaced() {
    let mut roster = after_a_fall();
    append(&mut roster, HEIR, Action::change(founded().dismissal(key(21).public())));
    append(&mut roster, ACME, listing(NodeInfo { name: "node22".into(), ..node(12, ACME) }).action());
    assert_eq!(append(&mut roster, HEIR, Action::change(admission(key(BOLT).public()))), [key(20).public()]);
    assert_eq!(standings(&roster, [20, 21, 22]), [Standing::Spare, Standing::Retired, Standing::Retired]);
}

#[test]
fn a_place_belongs_to_the_operator_who_listed_it_first_until_that_node_retires() {
    let mut roster = founded();
    append(&mut roster, STEWARD, Action::change(admission(key(BOLT).public())));
    let at =
        |url: &str, seed, operator| listing(NodeInfo { url: url.into(), ..node(seed, operator) }).action();
    let vouched = |roster: &Roster| {
        [12, 13, 20].map(|seed| roster.vouches_for(&key(seed).public(), |url| url == "there"))
    };
    append(&mut roster, BOLT, at("elsewhere", 20, BOLT));
    append(&mut roster, ACME, at("there", 12, ACME));
    append(&mut roster, BOLT, at("there", 20, BOLT));
    append(&mut roster, ACME, at("there", 12, ACME));
    append(&mut roster, ACME, at("there", 13, ACME));
    assert_eq!(vouched(&roster), [true, true, false]);
    for seed in [12, 13] {
        append(&mut roster, ACME, Record::Standing(key(seed).public(), Standing::Retired).action());
    }
    assert_eq!(vouched(&roster), [false, false, true]);
}

#[test]
#[ignore = "nothing shows who holds a name that no other operator has listed, such as a load balancer's"]
fn an_operator_is_not_believed_at_anothers_unlisted_name() {
    let mut roster = founded();
    append(&mut roster, STEWARD, Action::change(admission(key(BOLT).public())));
    append(&mut roster, BOLT, listing(NodeInfo { url: "acme's balancer".into(), ..node(20, BOLT) }).action());
    assert!(!roster.vouches_for(&key(20).public(), |url| url == "acme's balancer"));
}

#[test]
fn only_the_stewards_record_a_decree() {
    let network = Network::Founding(Box::new(genesis()));
    let first =
        FirstPolicy { network, ..FirstPolicy::plain(NsId::default(), key(STEWARD).public(), "roster") };
    let mut roster = founded();
    append(&mut roster, STEWARD, Action::Create(Box::new(first)));
    let members = vec![(Member { number: 0, node: key(10).public(), disk: DiskId([10; 16]) }, [0; 16])];
    let new = Decreed { committee: Prefix::default(), keeps: Vec::new(), members, seed: Hash::default() };
    let decree = Decree { era: 1, lost: Vec::new(), courier: key(BOLT).public(), committees: vec![new] };
    assert_eq!(Record::Decree(decree.clone()).action(), decree.action());
    for (signer, count) in [(ACME, 0), (10, 0), (STEWARD, 1)] {
        let folded = roster.fold(&entry(roster.size + 1, signer, decree.action()));
        assert_eq!((folded.decrees.len(), roster.admissions.recoveries.eras.len()), (count, count));
    }
}

/// A roster whose first entry sets this version.
fn opened_at(version: version::Version) -> Roster {
    let (mut roster, name) = (founded(), version::roster_name(version));
    let plain = FirstPolicy::plain(NsId::default(), key(STEWARD).public(), &name);
    let first = FirstPolicy { network: Network::Founding(Box::new(genesis())), ..plain };
    append(&mut roster, STEWARD, Action::Create(Box::new(first)));
    roster
}

fn new_key(old: u8, new: u8) -> Record {
    Record::NodeKey { old: key(old).public(), new: key(new).public(), url: "http://host".into() }
}

#[test]
fn a_nodes_key_is_replaced_once_by_its_operator_and_only_after_the_raise() {
    let mut roster = opened_at(version::FIRST);
    is_ignored(&mut roster, ACME, new_key(10, 12), Ignored::NeedsVersion(version::V0_6));
    append(&mut roster, STEWARD, Record::Version(version::V0_6).action());
    append(&mut roster, STEWARD, Action::change(admission(key(BOLT).public())));
    is_ignored(&mut roster, BOLT, new_key(10, 12), Ignored::OtherOperator(key(ACME).public()));
    is_ignored(&mut roster, ACME, new_key(10, 11), Ignored::KeyTaken);
    [new_key(10, 12), new_key(12, 13)]
        .iter()
        .for_each(|record| _ = append(&mut roster, ACME, record.action()));
    assert_eq!(roster.heir(key(10).public()), Some(key(13).public()));
    assert_eq!(roster.named("node10").unwrap().info, NodeInfo { key: key(13).public(), ..node(10, ACME) });
    is_ignored(&mut roster, ACME, new_key(10, 14), Ignored::Retired);
    is_ignored(&mut roster, ACME, new_key(13, 10), Ignored::KeyTaken);
}

#[test]
fn only_the_stewards_replace_an_operators_key_or_repeat_a_record() {
    let (mut roster, [old, new]) = (opened_at(version::V0_6), [ACME, BOLT].map(|seed| key(seed).public()));
    let [admission, succession, revocation] = keelway_roster::succession(old, new);
    append(&mut roster, STEWARD, admission);
    let repeated =
        Record::Repeated { author: Author::Key(old), time: Time(0), record: encode(&new_key(10, 12)) };
    for forged in [succession.clone(), repeated.action()] {
        assert_eq!(append(&mut roster, BOLT, forged), []);
    }
    assert_eq!(append(&mut roster, STEWARD, repeated.action()).len(), 2);
    [succession, revocation].into_iter().for_each(|action| _ = append(&mut roster, STEWARD, action));
    assert_eq!(roster.operators, [(new, "acme".into())].into());
    assert_eq!(
        roster.named("node10").map(|one| (one.info.operator, one.standing)),
        Some((new, Standing::Serving))
    );

    let ticket =
        |issued| Ticket::draft(key(20).public(), Time(issued), Time(9)).signed(&key(ACME), NsId::default());
    assert!(roster.has_issuer(&ticket(0)) && !roster.has_issuer(&ticket(1)));
    append(&mut roster, BOLT, Record::Withdrawal { key: old, through: Time(0) }.action());
    assert!(roster.is_withdrawn(&ticket(0)));

    let mut stored = founded();
    roster.lasting.iter().for_each(|entry| stored.restore(entry.clone()));
    assert_eq!(stored.successions, roster.successions);
    assert_eq!(roster.dismissal(new).listed_keys(), [new, old]);
}

#[test]
fn a_withdrawal_from_a_fast_clock_covers_tickets_only_if_it_is_at_most_a_day_ahead() {
    const DAY: u64 = 86_400_000;
    let app = key(20).public();
    let ticket = |issued| Ticket::draft(app, Time(issued), Time(9)).signed(&key(ACME), NsId::default());
    for (through, last) in [(DAY, keelway_roster::DATED_AHEAD_MS), (DAY + 1, 0)] {
        let mut roster = opened_at(version::V0_6);
        append(&mut roster, ACME, Record::Withdrawal { key: app, through: Time(through) }.action());
        assert!(roster.is_withdrawn(&ticket(last)) && !roster.is_withdrawn(&ticket(last + 1)), "{through}");
    }
}

#[test]
fn a_withdrawal_reaches_neither_far_ahead_nor_a_later_keys_tickets() {
    const AHEAD: u64 = keelway_roster::DATED_AHEAD_MS;
    let (mut roster, app) = (opened_at(version::V0_6), key(20).public());
    let ticket =
        |signer, issued| Ticket::draft(app, Time(issued), Time(9)).signed(&key(signer), NsId::default());
    append(&mut roster, ACME, Record::Withdrawal { key: app, through: Time(1000 * AHEAD) }.action());
    assert!(roster.is_withdrawn(&ticket(ACME, 0)) && !roster.is_withdrawn(&ticket(ACME, 1)));
    append(&mut roster, ACME, Record::Withdrawal { key: app, through: Time(AHEAD + 1) }.action());
    assert!(roster.is_withdrawn(&ticket(ACME, AHEAD)) && !roster.is_withdrawn(&ticket(ACME, AHEAD + 1)));
    for named in [app, key(BOLT).public()] {
        append(&mut roster, ACME, Record::Withdrawal { key: named, through: Time(AHEAD) }.action());
    }
    for action in keelway_roster::succession(key(ACME).public(), key(BOLT).public()) {
        append(&mut roster, STEWARD, action);
    }
    assert!(roster.is_withdrawn(&ticket(ACME, AHEAD)) && !roster.is_withdrawn(&ticket(BOLT, 1)));
}

#[test]
#[ignore = "a limit: its bytes are also those of a ticket that is issued at that date, after the withdrawal"]
fn a_withdrawal_ends_an_earlier_ticket_that_is_dated_far_ahead() {
    let (mut roster, app) = (opened_at(version::V0_6), key(20).public());
    let issued = Time(1000 * keelway_roster::DATED_AHEAD_MS);
    let ticket = Ticket::draft(app, issued, issued.plus_ms(9)).signed(&key(ACME), NsId::default());
    append(&mut roster, ACME, Record::Withdrawal { key: app, through: issued }.action());
    assert!(roster.is_withdrawn(&ticket));
}

#[test]
#[ignore = "a limit: its bytes are also those of a customer's ticket from before the change of key"]
fn a_ticket_that_a_replaced_key_backdates_does_not_count() {
    let mut roster = opened_at(version::V0_6);
    for action in keelway_roster::succession(key(ACME).public(), key(BOLT).public()) {
        append(&mut roster, STEWARD, action);
    }
    let ticket = Ticket::draft(key(20).public(), Time(0), Time(9)).signed(&key(ACME), NsId::default());
    assert!(!roster.has_issuer(&ticket) || roster.is_withdrawn(&ticket));
}

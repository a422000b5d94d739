//! A client's request takes little more memory than bytes, or is not decoded.

use keelway_format::recovery::Step;
use keelway_format::*;

fn creation(changes: Vec<Change>) -> Write {
    let key = SecretKey::from_seed([1; 32]);
    let first = FirstPolicy { changes, ..FirstPolicy::plain(NsId::default(), key.public(), "lot") };
    Body::new(first.id(), WriteId::from_text("one", Time(1)), Action::Create(first.into())).sign(&key)
}

#[test]
fn a_list_that_is_a_little_too_long_is_malformed_and_a_longer_one_is_not_decoded() {
    let lists: [fn(usize) -> Vec<Change>; 4] = [
        |count| vec![Change::SetOpen(true); count],
        |count| vec![Change::Set(vec![Setting::Open(true); count])],
        |count| vec![Change::Set(vec![Setting::Sites(vec![String::new(); count])])],
        |count| {
            vec![Change::SetPlacement(Placement { sites: vec![String::new(); count], ..Default::default() })]
        },
    ];
    for list in lists {
        let [near, far] = [17, 1000].map(|count| decode::<Write>(&encode(&creation(list(count)))));
        assert_eq!(near.unwrap().check_form(), Err(Refusal::Malformed));
        assert!(far.is_err());
    }
}

#[test]
fn a_write_counts_what_its_lists_hold() {
    let write = creation(vec![Change::Set(vec![Setting::Open(true); 32]); 32]);
    assert!(write.memory_bytes() >= 32 * 32 * size_of::<Setting>());
    let data = Write { body: Body { action: Action::data("bid"), ..write.body }, ..write };
    assert_eq!(data.memory_bytes(), data.encoded_len());
}

#[test]
fn the_lists_of_a_recoverys_calls_are_bounded() {
    let (write, all) = (creation(vec![Change::Set(vec![Setting::Open(true); 32]); 32]), Prefix::default());
    let store = Step::Store(DecreeProof { rotations: vec![write.clone(); 1000], write }.into());
    let (keeps, from, digest) = (vec![all; 1 << 20], NsId::default(), Hash::default());
    for step in [store, Step::Holdings { committee: all, keeps, from, digest }] {
        let bytes = encode(&step);
        assert!(bytes.len() < limits::MESSAGE_BYTES && decode::<Step>(&bytes).is_err());
    }
}

#[test]
fn a_write_with_any_one_byte_changed_is_refused_or_encodes_the_same() {
    let mut write =
        creation(vec![Change::Set(vec![Setting::Open(true), Setting::Sites(vec!["north".into()])])]);
    write.body.order = Order::in_era(1, Some(write.body.id));
    let sound = encode(&write);
    for (at, byte) in (0..sound.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
        let mut bytes = sound.clone();
        bytes[at] = byte;
        assert!(decode::<Write>(&bytes).ok().is_none_or(|write| encode(&write) == bytes));
    }
}

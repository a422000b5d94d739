use keelway_format::{
    Action, Body, Change, NsId, SecretKey, Signature, Signers, Time, Write, WriteId, encode,
};
use keelway_peer::{Packer, Unpacker};
use proptest::prelude::*;
use std::time::Duration;

fn write(ns: u8, key: u16, deadline: u64, action: Action) -> Write {
    let mut seed = [1; 32];
    seed[..2].copy_from_slice(&key.to_le_bytes());
    let body = Body::new(NsId([ns; 32]), WriteId::Auto { deadline: Time(deadline), nonce: deadline }, action);
    Write { body, signers: Signers::Key(SecretKey::from_seed(seed).public(), Signature([7; 64])) }
}

fn bids(count: usize) -> Vec<u8> {
    let hundred = (0..100)
        .flat_map(|key| encode(&write(1, key, 1 << 40 | u64::from(key % 7), Action::data(vec![9; 64]))));
    hundred.collect::<Vec<u8>>().repeat(count / 100)
}

#[test]
fn a_bid_loses_a_fifth_of_its_bytes_and_a_third_while_its_link_is_busy() {
    let (mut packer, mut unpacker) = (Packer::default(), Unpacker::default());
    let mut bytes_per_bid = |count, at_s| {
        let (run, now) = (bids(count), Duration::from_secs(at_s));
        let packed = packer.pack(&run, 0, now);
        assert_eq!(unpacker.unpack(&packed).unwrap(), run);
        packed.len() / count
    };
    assert_eq!(bids(100).len(), 100 * 220);
    assert_eq!(bytes_per_bid(5000, 1), 171);
    assert_eq!(bytes_per_bid(5000, 1), 141);
    assert_eq!([2, 3, 4].map(|at_s| bytes_per_bid(100, at_s)), [141, 171, 171]);
}

fn any_bytes() -> impl Strategy<Value = Vec<u8>> {
    let action = prop_oneof![
        prop::collection::vec(any::<u8>(), 0..300).prop_map(Action::data),
        Just(Action::change(Change::SetPublic(true))),
    ];
    let one = (0..2u8, 0..4u16, any::<u64>(), action, any::<bool>()).prop_map(
        |(ns, key, deadline, action, strip)| {
            let write = write(ns, key, deadline, action);
            encode(&if strip { write.stripped() } else { write })
        },
    );
    let piece = prop_oneof![9 => one, 1 => prop::collection::vec(0..2u8, 0..200)];
    prop::collection::vec(piece, 0..8).prop_map(|pieces| pieces.concat())
}

proptest! {
    #[test]
    fn any_bytes_come_back_unchanged(runs in prop::collection::vec((any_bytes(), 0..3usize), 1..4), is_busy: bool) {
        let (mut packer, mut unpacker) = (Packer::default(), Unpacker::default());
        let warm_up = (bids(if is_busy { 4100 } else { 0 }), 0);
        for (run, writes_at) in std::iter::once(warm_up).chain(runs) {
            prop_assert_eq!(unpacker.unpack(&packer.pack(&run, writes_at, Duration::ZERO)).unwrap(), run);
        }
    }

    #[test]
    fn damaged_bytes_are_refused_or_stay_small(run in any_bytes(), at: prop::sample::Index, bits: u8) {
        let mut packed = Packer::default().pack(&run, 0, Duration::ZERO);
        *at.get_mut(&mut packed) ^= bits;
        prop_assert!(Unpacker::default().unpack(&packed).map_or(0, |out| out.len()) <= 3 * packed.len());
    }
}

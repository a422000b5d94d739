//! Prints what the accept function costs, by the number of keys that the namespace has granted.
//! Signatures are left out: `judge` does not check them.

#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use keelway_format::*;
use keelway_log::{Decision, Known, Log};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use std::time::{Duration, Instant};

const SAMPLES: usize = 2000;

fn land(log: &mut Log, signer: PublicKey, action: Action) -> Duration {
    let body = Body::new(log.ns(), WriteId::Auto { deadline: Time(1), nonce: log.size() }, action);
    let write = Hashed::new(Write { body, signers: Signers::Key(signer, Signature([0; 64])) });
    let start = Instant::now();
    assert_eq!(log.judge(&write, Time(0), Known::NEW), Decision::Accept);
    log.append(&write, Time(0), |_, _| {});
    start.elapsed()
}

fn grant(role: Role, keys: &[PublicKey]) -> Action {
    Action::change(Change::Grant { role, keys: keys.to_vec() })
}

fn revoke(key: PublicKey) -> Action {
    Action::change(Change::Revoke { keys: vec![key], grants: Grants::Fall })
}

fn median_ns(sample: impl FnMut(usize) -> Duration) -> u128 {
    let mut times: Vec<Duration> = (0..SAMPLES).map(sample).collect();
    times.sort_unstable();
    times[SAMPLES / 2].as_nanos()
}

fn main() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    println!(
        "     keys  data ns  grant ns  withdraw ns  revoke ns  all fall ns  worst single grant µs  worst bulk grant µs"
    );
    for count in [10, 10_000, 500_000, 4_000_000] {
        let [owner, admin, inviter] = [(); 3].map(|()| PublicKey(rng.random()));
        let first = FirstPolicy::plain(NsId::default(), owner, "auction");
        let mut log = Log::new(NsId::default(), first.id());
        land(&mut log, owner, Action::Create(Box::new(first)));
        land(&mut log, owner, grant(Role::Admin, &[admin]));
        land(&mut log, admin, grant(Role::Inviter, &[inviter]));
        let keys: Vec<PublicKey> = (0..count).map(|_| PublicKey(rng.random())).collect();
        let worst = |log: &mut Log, at_once| {
            let times = keys.chunks(at_once).map(|keys| land(log, inviter, grant(Role::Writer, keys)));
            times.max().unwrap_or_default().as_micros()
        };
        let (single, bulk) = (worst(&mut log.clone(), 1), worst(&mut log, limits::KEYS_PER_CHANGE));
        let data = median_ns(|_| land(&mut log, keys[rng.random_range(0..count)], Action::data("bid")));
        let fresh: Vec<PublicKey> = (0..SAMPLES).map(|_| PublicKey(rng.random())).collect();
        let granted = median_ns(|at| land(&mut log, inviter, grant(Role::Writer, &fresh[at..=at])));
        let withdraw = |key| Action::change(Change::withdraw(Role::ALL, vec![key]));
        let withdrawn = median_ns(|at| land(&mut log, admin, withdraw(fresh[at])));
        let revoked = median_ns(|at| land(&mut log, admin, revoke(fresh[at])));
        let fall = land(&mut log, owner, revoke(admin)).as_nanos();
        assert!(log.policy().is_some_and(|policy| !policy.may_write(&keys[0], Time(0))));
        println!(
            "{count:9} {data:8} {granted:9} {withdrawn:12} {revoked:10} {fall:12} {single:22} {bulk:20}"
        );
    }
}

//! Prints what one signature costs on this processor, by the size of its batch. Keys repeat as an auction's do, and
//! each figure is the best of several tries.

#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use keelway_format::{Claim, Hash, Purpose, SecretKey, backend, verify_each};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use std::time::Instant;

const KEYS: f64 = 200_000.0;

fn main() {
    let (mut random, purpose, start) = (ChaCha8Rng::seed_from_u64(1), Purpose::Write, Instant::now());
    let claim = |_| {
        let (rank, digest) = (KEYS.powf(random.random()) as u32, Hash(random.random()));
        let key = SecretKey::from_seed(std::array::from_fn(|at| rank.to_le_bytes()[at % 4]));
        Claim { key: key.public(), purpose, digest, signature: key.sign(purpose, &digest) }
    };
    let claims = Vec::from_iter((0..8192).map(claim));
    let micros_each = |start: Instant, count: usize| start.elapsed().as_secs_f64() * 1e6 / count as f64;
    println!("{}\nmake a key and sign: {:.1} µs", backend(), micros_each(start, claims.len()));
    for size in [1, 2, 3, 4, 8, 16, 32, 64, 128, 512, 2048] {
        let time = |claims: &[Claim]| {
            let start = Instant::now();
            assert!(claims.chunks(size).all(|batch| !verify_each(batch).contains(&false)));
            micros_each(start, claims.len())
        };
        let tries = (0..4).flat_map(|_| claims.chunks_exact(size * 64_usize.div_ceil(size))).map(time);
        println!("check, batches of {size}: {:.1} µs", tries.fold(f64::MAX, f64::min));
    }
}

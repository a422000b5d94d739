//! Prints what one signature costs on this processor, by the size of its batch.

#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use keelway_format::{Claim, Hash, Purpose, SecretKey, backend, verify_each};
use std::time::Instant;

fn main() {
    let keys: Vec<SecretKey> = (0..4096u32)
        .map(|i| SecretKey::from_seed(std::array::from_fn(|at| i.to_le_bytes()[at % 4])))
        .collect();
    let (purpose, digest) = (Purpose::Write, Hash([7; 32]));
    let start = Instant::now();
    let sign =
        |key: &SecretKey| Claim { key: key.public(), purpose, digest, signature: key.sign(purpose, &digest) };
    let claims: Vec<Claim> = keys.iter().map(sign).collect();
    let micros_each = |start: Instant| start.elapsed().as_secs_f64() * 1e6 / claims.len() as f64;
    println!("{}\nsign: {:.1} µs", backend(), micros_each(start));
    for size in [1, 2, 3, 4, 8, 16, 32, 64, 128, 512, 2048] {
        let start = Instant::now();
        assert!(claims.chunks(size).all(|batch| !verify_each(batch).contains(&false)));
        println!("check, batches of {size}: {:.1} µs", micros_each(start));
    }
}

//! Compares the batch check with one that keeps its keys decompressed, on 200,000 keys with a Zipf skew.
use curve25519_dalek::{constants::ED25519_BASEPOINT_POINT as B, edwards::*, traits::*, Scalar};
use keelway_format::{Claim, Hash, Purpose, SecretKey, verify_each};
use sha2::{Digest, Sha512};
use std::{collections::HashMap, time::Instant};

fn cached(claims: &[Claim], cache: &mut HashMap<[u8; 32], EdwardsPoint>) -> bool {
    let (mut keys, mut terms, mut base) = (HashMap::<_, Scalar>::new(), Vec::new(), Scalar::ZERO);
    for claim in claims {
        let [r, s]: [[u8; 32]; 2] = [0, 32].map(|at| claim.signature.0[at..][..32].try_into().unwrap());
        let hash: [u8; 64] = Sha512::digest([&r[..], &claim.key.0, &claim.purpose.message(&claim.digest)].concat()).into();
        // These weights cost what sound ones do, and serve only for timing.
        let z = Scalar::from(u128::from_le_bytes(hash[..16].try_into().unwrap()));
        base -= z * Scalar::from_canonical_bytes(s).unwrap();
        terms.push((z, CompressedEdwardsY(r).decompress().unwrap()));
        *keys.entry(claim.key.0).or_default() += z * Scalar::from_bytes_mod_order_wide(&hash);
    }
    for (key, sum) in keys {
        terms.push((sum, *cache.entry(key).or_insert_with(|| CompressedEdwardsY(key).decompress().unwrap())));
    }
    terms.push((base, B));
    EdwardsPoint::vartime_multiscalar_mul(terms.iter().map(|t| t.0), terms.iter().map(|t| t.1)).mul_by_cofactor().is_identity()
}

fn main() {
    let sign = |at: u32| {
        let rank = 200_000f64.powf((f64::from(at) * 0.618_033_988_75).fract()) as u32;
        let key = SecretKey::from_seed(std::array::from_fn(|at| rank.to_le_bytes()[at % 4]));
        let (purpose, digest) = (Purpose::Write, Hash(std::array::from_fn(|i| at.to_le_bytes()[i % 4])));
        Claim { key: key.public(), purpose, digest, signature: key.sign(purpose, &digest) }
    };
    let claims = Vec::from_iter((0..16384).map(sign));
    for size in [1, 2, 4, 16, 64, 256, 2048] {
        let (start, mut cache) = (Instant::now(), HashMap::new());
        assert!(claims.chunks(size).all(|batch| !verify_each(batch).contains(&false)));
        let plain = start.elapsed();
        assert!(claims.chunks(size).all(|batch| cached(batch, &mut cache)));
        print!("{size}: {:.1?} {:.1?}; ", plain / 16384, (start.elapsed() - plain) / 16384);
    }
}

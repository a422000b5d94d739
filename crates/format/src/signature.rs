//! The one signature rule: Ed25519 by ZIP-215, with small-order and non-canonical keys refused.
//!
//! ZIP-215 gives the same answer for a signature alone and in a batch, so members that batch
//! differently still agree. What is signed is always `len(purpose) ‖ purpose ‖ digest`.
//!
//! There are three verifiers. `ed25519-zebra` is the reference. Processors with AVX2 or AVX-512 IFMA check batches in
//! `lanes`, and the latter check single signatures with a library that its makers mark as alpha. The tests and a fuzz
//! target hold them together, and a node tries its own against the reference as it starts.

#[cfg(target_arch = "x86_64")]
mod lanes;

use crate::encode;
use crate::ids::{Domain, Hash, PublicKey};
use borsh::{BorshDeserialize, BorshSerialize};
use rand::{RngExt, SeedableRng, rngs::ChaCha20Rng};
use std::fmt;
use std::sync::{Arc, LazyLock};
use zeroize::Zeroizing;

/// The reference checks again one in so many of the signatures that pass in batches.
const RECHECKED_ONE_IN: usize = 1024;

/// What a signature is for, so that one made for one purpose serves no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub enum Purpose {
    Write,
    Invitation,
    Token,
    Batch,
    Ticket,
    Recovery,
    Move,
    Stop,
    Usage,
    Salt,
}

impl Purpose {
    /// At most 14 bytes, which keeps Ed25519's inner hash to one block.
    pub fn label(self) -> &'static [u8] {
        match self {
            Self::Write => b"keelway1 write",
            Self::Invitation => b"keelway1 invit",
            Self::Token => b"keelway1 token",
            Self::Batch => b"keelway1 batch",
            Self::Move => b"keelway1 seats",
            Self::Stop => b"keelway1 stops",
            Self::Usage => b"keelway1 usage",
            Self::Salt => b"keelway1 salts",
            Self::Ticket => b"keelway1 tickt",
            Self::Recovery => b"keelway1 recov",
        }
    }

    /// The exact bytes that Ed25519 signs.
    pub fn message(self, digest: &Hash) -> Vec<u8> {
        let mut message = Vec::with_capacity(47);
        self.put_message(digest, &mut message);
        message
    }

    fn put_message(self, digest: &Hash, out: &mut Vec<u8>) {
        out.push(self.label().len() as u8);
        out.extend_from_slice(self.label());
        out.extend_from_slice(&digest.0);
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Signature(pub [u8; 64]);

impl fmt::Debug for Signature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "sig:{}", hex::encode(&self.0[..4]))
    }
}

/// A signing key. Its clones share one copy of the secret on the heap, which the last of them wipes.
/// Copies that the compiler leaves on the stack, while a key is made or signs, are not wiped.
#[derive(Clone)]
pub struct SecretKey(Arc<Zeroizing<ed25519_zebra::SigningKey>>);

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(Arc::new(Zeroizing::new(seed.into())))
    }

    /// A copy of the secret, which is the caller's to wipe.
    pub fn seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    pub fn sign(&self, purpose: Purpose, digest: &Hash) -> Signature {
        let message = purpose.message(digest);
        let signature = Signature(match keelway_marks::signer() {
            None => self.0.sign(&message).to_bytes(),
            Some(simulated) => simulated(&self.seed(), &self.public().0, &message),
        });
        keelway_marks::note_fact(|| {
            encode(&Claim { key: self.public(), purpose, digest: *digest, signature })
        });
        signature
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "secret of {:?}", self.public())
    }
}

impl PublicKey {
    /// False for a key of small order, under which anybody can sign, and for a second spelling of
    /// a point, which would let a revoked key return.
    pub fn is_usable(&self) -> bool {
        static SMALL_ORDER: LazyLock<[[u8; 32]; 8]> = LazyLock::new(|| {
            curve25519_dalek::constants::EIGHT_TORSION.map(|point| without_sign(point.compress().0))
        });
        let y = without_sign(self.0);
        let past_the_prime = y[0] >= 0xed && y[1..31] == [0xff; 30] && y[31] == 0x7f;
        !(past_the_prime || SMALL_ORDER.contains(&y))
    }
}

fn without_sign(mut point: [u8; 32]) -> [u8; 32] {
    point[31] &= 0x7f;
    point
}

/// The claim that `key` signed `digest` for `purpose`.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct Claim {
    pub key: PublicKey,
    pub purpose: Purpose,
    pub digest: Hash,
    pub signature: Signature,
}

impl Claim {
    pub fn holds(&self) -> bool {
        // Trap 1: under a small-order key, ZIP-215 accepts a signature that anybody can make.
        let usable = self.key.is_usable() || !keelway_marks::rule("usable-keys");
        usable && (self.is_known() || Verifier::chosen().one(self))
    }

    /// Whether a simulation has seen this very signature made. It is false in a real node.
    fn is_known(&self) -> bool {
        keelway_marks::is_fact(|| encode(self))
    }
}

/// Judges each claim, as one batch when all hold. A failed batch is retried singly, which costs
/// less than bisecting it.
pub fn verify_each(claims: &[Claim]) -> Vec<bool> {
    if claims.len() >= Verifier::chosen().least_batch()
        && claims.iter().all(|claim| claim.key.is_usable())
        && !claims.iter().all(Claim::is_known)
    {
        // The batch's weights come from a hash of the batch, so its author cannot choose them.
        let mut weights = ChaCha20Rng::from_seed(Hash::of(Domain::Weights, claims).0);
        if Verifier::chosen().for_batch(claims.len()).all(claims, &mut weights) {
            let sample = claims.get(weights.random_range(0..RECHECKED_ONE_IN.max(claims.len())));
            let is_borne_out = sample.is_none_or(reference::one);
            return claims.iter().map(|claim| is_borne_out || reference::one(claim)).collect();
        }
    }
    claims.iter().map(Claim::holds).collect()
}

/// Whether each claim holds by ZIP-215 and whether all do as a batch: first by the reference, then by the others.
#[doc(hidden)]
pub fn verify_every_way(claims: &[Claim]) -> [(Vec<bool>, bool); 3] {
    let weights = || ChaCha20Rng::from_seed(Hash::of(Domain::Weights, claims).0);
    Verifier::ALL
        .map(|by| (claims.iter().map(|claim| by.one(claim)).collect(), by.all(claims, &mut weights())))
}

/// Whether this processor's verifier judges a sample of good and damaged signatures as the reference does.
pub fn verifier_is_sound() -> bool {
    let chosen = Verifier::chosen();
    agrees_with_reference(|claim| chosen.one(claim), |claims, weights| chosen.all(claims, weights))
}

fn agrees_with_reference(
    one: impl Fn(&Claim) -> bool,
    all: impl Fn(&[Claim], &mut ChaCha20Rng) -> bool,
) -> bool {
    // Enough to fill every lane twice, and to leave a remainder. Some keys sign twice.
    let good = Vec::from_iter((0..19).map(|nth: u8| {
        let (key, digest) = (SecretKey::from_seed([nth % 13; 32]), Hash([nth; 32]));
        Claim {
            key: key.public(),
            purpose: Purpose::Write,
            digest,
            signature: key.sign(Purpose::Write, &digest),
        }
    }));
    let mut weights = ChaCha20Rng::from_seed([0; 32]);
    // Each round damages another claim in another byte, and the last damages none.
    (0..=good.len()).all(|nth| {
        let mut claims = good.clone();
        claims.get_mut(nth).into_iter().for_each(|claim| claim.signature.0[3 * nth] ^= 1);
        let tried = &claims[nth % good.len()];
        let holds = reference::one(tried);
        one(tried) == holds && all(&claims, &mut weights) == holds
    })
}

/// The arithmetic that this process uses.
pub fn backend() -> &'static str {
    match Verifier::chosen() {
        Verifier::Reference => "AVX2 or portable",
        Verifier::Avx2 => "four-lane AVX2, or portable",
        Verifier::Ifma => "eight-lane AVX-512 IFMA",
    }
}

/// About how many signatures one thread checks in a millisecond, as one batch on a busy host.
pub fn signatures_per_millisecond() -> usize {
    match Verifier::chosen() {
        Verifier::Reference => 48,
        Verifier::Avx2 => 96,
        Verifier::Ifma => 224,
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Verifier {
    Reference,
    /// It leaves single signatures to the reference, and all on a processor without AVX2.
    Avx2,
    Ifma,
}

impl Verifier {
    const ALL: [Self; 3] = [Self::Reference, Self::Avx2, Self::Ifma];

    fn chosen() -> Self {
        static CHOSEN: LazyLock<Verifier> = LazyLock::new(|| match std::env::var_os("KEELWAY_NO_IFMA") {
            Some(value) if value != "avx2" => Verifier::Reference,
            None if has_ifma() => Verifier::Ifma,
            _ => Verifier::Avx2,
        });
        *CHOSEN
    }

    /// Below this a batch costs more than its signatures do singly.
    fn least_batch(self) -> usize {
        if self == Self::Ifma { 5 } else { 2 }
    }

    /// The reference is quicker than four lanes for a small batch.
    fn for_batch(self, claims: usize) -> Self {
        if self == Self::Avx2 && claims < 10 { Self::Reference } else { self }
    }

    fn one(self, claim: &Claim) -> bool {
        if self == Self::Ifma { holds_with_ifma(claim) } else { reference::one(claim) }
    }

    fn all(self, claims: &[Claim], weights: &mut ChaCha20Rng) -> bool {
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Ifma if let Some(holds) = lanes::all::<lanes::Ifma, 8>(claims, weights) => holds,
            #[cfg(target_arch = "x86_64")]
            Self::Avx2 if let Some(holds) = lanes::all::<lanes::Avx2, 4>(claims, weights) => holds,
            _ => reference::all(claims, weights),
        }
    }
}

fn has_ifma() -> bool {
    #[cfg(target_arch = "x86_64")]
    return std::arch::is_x86_feature_detected!("avx512ifma");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

mod reference {
    use super::{ChaCha20Rng, Claim};
    use ed25519_zebra::batch::{Item, Verifier};

    fn item(claim: &Claim) -> Item {
        Item::from((claim.key.0.into(), claim.signature.0.into(), &claim.purpose.message(&claim.digest)))
    }

    pub fn one(claim: &Claim) -> bool {
        item(claim).verify_single().is_ok()
    }

    pub fn all(claims: &[Claim], weights: &mut ChaCha20Rng) -> bool {
        let mut verifier = Verifier::new();
        claims.iter().for_each(|claim| verifier.queue(item(claim)));
        verifier.verify(weights).is_ok()
    }
}

/// The library's verifier, which is three times as fast as the reference on a processor with IFMA.
fn holds_with_ifma(claim: &Claim) -> bool {
    use commonware_codec::{Copying, DecodeExt};
    use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
    let key = VerifyingKey::decode(Copying(&claim.key.0[..])).expect("any 32 bytes decode");
    let signature = Signature::decode(Copying(&claim.signature.0[..])).expect("any 64 bytes decode");
    key.verify(claim.purpose.label(), &claim.digest.0, &signature)
}

#[cfg(test)]
mod tests;

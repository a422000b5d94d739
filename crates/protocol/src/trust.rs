//! What clients in one process know of a network: who may sign, and what they have signed lately.

use crate::stewards::Stewards;
use borsh::BorshDeserialize;
use keelway_format::{
    Certificate, DecodeError, Decree, DecreeProof, Directory, Era, FirstPolicy, Handover, NsId, Prefix,
    ProofError, Reach, Stewardship, decode, decode_all, encode, encode_into,
};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::{fmt, io};

/// Verified certificates are remembered in so many slots, each with its latest few. With one to a slot, two that many
/// connections meet in turn would be checked again and again, just when those connections are behind.
const CACHE_SLOTS: usize = 512;
const PER_SLOT: usize = 4;
const POISONED: &str = "no holder of this lock panics";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TrustError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("the founding policy is that of another network, {0}")]
    WrongNetwork(NsId),
}

/// Starts from the network ID alone and takes in only what is proved from it. Clones share
/// everything, so a founding policy is fetched once and a certificate is verified once, however many
/// connections meet it.
#[derive(Clone)]
pub struct Trust(Arc<Shared>);

struct Shared {
    network: NsId,
    directory: OnceLock<RwLock<Directory>>,
    /// Whether the directory holds a decree. Until it does, a remembered certificate costs no look at it.
    has_decrees: AtomicBool,
    /// Never locked before the directory.
    stewards: Mutex<Stewards>,
    verified: [RwLock<[Option<Arc<Certificate>>; PER_SLOT]>; CACHE_SLOTS],
}

/// The decrees run to the end with no count, so that what a release without them saved still loads.
struct Saved {
    founding: Arc<FirstPolicy>,
    handovers: Vec<Handover>,
    decrees: Vec<Arc<DecreeProof>>,
}

impl BorshDeserialize for Saved {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let ((founding, handovers), mut rest) = (BorshDeserialize::deserialize_reader(reader)?, Vec::new());
        reader.read_to_end(&mut rest)?;
        Ok(Self { founding, handovers, decrees: decode_all(&rest).map_err(io::Error::other)? })
    }
}

/// Each member makes a batch's certificate from the signatures that reached it first, so one statement has several.
/// They arrive together, and must not push each other out.
fn slot_of(certificate: &Certificate) -> usize {
    let signatures = certificate.signatures.iter();
    signatures
        .map(|(_, signature)| usize::from(u16::from_le_bytes([signature.0[0], signature.0[1]])))
        .sum::<usize>()
        % CACHE_SLOTS
}

impl Trust {
    pub fn new(network: NsId) -> Self {
        let verified = std::array::from_fn(|_| RwLock::default());
        Self(Arc::new(Shared {
            network,
            directory: OnceLock::new(),
            has_decrees: false.into(),
            stewards: Mutex::default(),
            verified,
        }))
    }

    /// Trusts the network that this policy founds.
    pub fn founded(founding: Arc<FirstPolicy>) -> Result<Self, ProofError> {
        let directory = Directory::new(founding)?;
        let trust = Self::new(directory.network());
        trust.0.directory.get_or_init(|| RwLock::new(directory));
        Ok(trust)
    }

    pub fn network(&self) -> NsId {
        self.0.network
    }

    /// A copy of what is known, once the founding policy is.
    pub fn directory(&self) -> Option<Directory> {
        self.read().map(|directory| directory.clone())
    }

    /// Checks a certificate's signatures. A thread that finds another checking the same one waits
    /// for that result. [`Trust::check_era`] says whether its signers still count.
    pub fn verify(&self, certificate: &Arc<Certificate>) -> Result<(), ProofError> {
        let slot = &self.0.verified[slot_of(certificate)];
        let is_among =
            |known: &[Option<Arc<Certificate>>]| known.iter().flatten().any(|one| one == certificate);
        if is_among(&*slot.read().expect(POISONED)) {
            return Ok(());
        }
        let mut known = slot.write().expect(POISONED);
        if !is_among(&*known) {
            self.read().ok_or(ProofError::BadGenesis)?.verify(certificate)?;
            known.rotate_right(1);
            known[0] = Some(certificate.clone());
        }
        Ok(())
    }

    /// Checks that a certificate is of the era that `ns` is in, by the decrees that are known now.
    pub fn check_era(&self, certificate: &Certificate, ns: NsId) -> Result<(), ProofError> {
        if !self.0.has_decrees.load(Ordering::Acquire)
            || !keelway_marks::rule("replaced-committees-are-refused")
        {
            return Ok(());
        }
        let era = self.read().ok_or(ProofError::BadGenesis)?.era_at(&Prefix::whole(ns));
        match certificate.statement.era().cmp(&era) {
            std::cmp::Ordering::Less => {
                Err(ProofError::Replaced { committee: certificate.statement.committee, era })
            }
            std::cmp::Ordering::Equal => Ok(()),
            std::cmp::Ordering::Greater => Err(ProofError::WrongCommittee),
        }
    }

    /// The era that `ns` is in, by the decrees that are known now.
    pub fn era(&self, ns: NsId) -> Era {
        self.read().map_or(0, |directory| directory.era_at(&Prefix::whole(ns)))
    }

    /// Checks a decree and adds it.
    pub fn learn_decree(&self, proof: &Arc<DecreeProof>) -> Result<(), ProofError> {
        let mut directory = self.write()?;
        if !directory.decrees().any(|known| known.proof.write.body == proof.write.body) {
            let founding = directory.founding();
            self.0.stewards.lock().expect(POISONED).check(&proof.check(founding)?, founding)?;
        }
        if directory.learn_decree(proof)? {
            self.0.stewards.lock().expect(POISONED).follow_last_decree(&directory);
        }
        self.0.has_decrees.store(true, Ordering::Release);
        Ok(())
    }

    /// Takes in what the node at one of the user's URLs says of the stewards, or what [`Trust::stewards`] gave.
    pub fn learn_stewards(&self, url: Option<&str>, told: Stewardship) -> Result<(), ProofError> {
        let directory = self.read().ok_or(ProofError::BadGenesis)?;
        self.0.stewards.lock().expect(POISONED).hear(url, told, &directory)
    }

    /// What new decrees are held against.
    pub fn stewards(&self) -> Stewardship {
        self.0.stewards.lock().expect(POISONED).known.clone()
    }

    /// How many decrees have been met.
    pub fn decree_count(&self) -> usize {
        self.read().map_or(0, |directory| directory.decrees().count())
    }

    /// The decree that began `era`, if it has been met.
    pub fn decree(&self, era: Era) -> Option<Decree> {
        Some(self.read()?.decree(era)?.decree.clone())
    }

    /// Checks handovers, oldest first, and adds them.
    pub fn learn(&self, chain: &[Handover]) -> Result<(), ProofError> {
        let mut directory = self.write()?;
        chain.iter().try_for_each(|handover| directory.learn(handover).map(drop))
    }

    /// The founding policy and every handover and decree, for [`Trust::load`].
    pub fn to_bytes(&self) -> Option<Vec<u8>> {
        let directory = self.read()?;
        let handovers: Vec<&Handover> = directory.handovers().collect();
        let mut bytes = encode(&(directory.founding(), handovers));
        directory.decrees().for_each(|known| encode_into(&known.proof, &mut bytes));
        Some(bytes)
    }

    /// Takes in what [`Trust::to_bytes`] gave, checking it as if a node had sent it.
    pub fn load(&self, bytes: &[u8]) -> Result<(), TrustError> {
        let Saved { founding, handovers, decrees } = decode(bytes)?;
        self.found(founding)?;
        decrees.iter().try_for_each(|proof| self.learn_decree(proof))?;
        Ok(self.learn(&handovers)?)
    }

    pub(crate) fn found(&self, founding: Arc<FirstPolicy>) -> Result<(), TrustError> {
        let directory = Directory::new(founding)?;
        if directory.network() != self.network() {
            return Err(TrustError::WrongNetwork(directory.network()));
        }
        self.0.directory.get_or_init(|| RwLock::new(directory));
        Ok(())
    }

    pub(crate) fn is_founded(&self) -> bool {
        self.0.directory.get().is_some()
    }

    /// The committee that orders `ns`, as far as is known.
    pub(crate) fn committee(&self, ns: NsId) -> Prefix {
        self.read().map(|directory| directory.owner(ns).committee).unwrap_or_default()
    }

    /// How much is known of the chain that leads to `ns`.
    pub(crate) fn reach(&self, ns: NsId) -> Reach {
        self.read().map(|directory| directory.reach(&Prefix::whole(ns))).unwrap_or_default()
    }

    fn write(&self) -> Result<RwLockWriteGuard<'_, Directory>, ProofError> {
        Ok(self.0.directory.get().ok_or(ProofError::BadGenesis)?.write().expect(POISONED))
    }

    fn read(&self) -> Option<RwLockReadGuard<'_, Directory>> {
        Some(self.0.directory.get()?.read().expect(POISONED))
    }
}

impl fmt::Debug for Trust {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "trust in {:?}", self.network())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{Hash, Purpose, SecretKey, Statement};
    use std::collections::BTreeSet;

    #[test]
    fn the_members_certificates_for_one_batch_are_remembered_side_by_side() {
        let root = Hash::default();
        let statement = Statement { committee: Prefix::default(), generation: 0, term: 1, index: 1, root };
        let sign =
            |member: u8| (member.into(), SecretKey::from_seed([member; 32]).sign(Purpose::Write, &root));
        let slots = [[0, 1, 2], [0, 1, 3], [0, 2, 3], [0, 3, 4], [1, 2, 4]]
            .map(|signers| slot_of(&Certificate { statement, signatures: signers.map(sign).into() }));
        assert_eq!(BTreeSet::from(slots).len(), slots.len());
    }
}

//! What clients in one process know of a network: who may sign, and what they have signed lately.

use keelway_format::{
    Certificate, DecodeError, Directory, FirstPolicy, Handover, NsId, Prefix, ProofError, Reach, decode,
    encode,
};
use std::fmt;
use std::sync::{Arc, Mutex, OnceLock, RwLock, RwLockReadGuard};

/// How many verified certificates are remembered.
const CACHE_SLOTS: usize = 1024;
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
    verified: [Mutex<Option<Arc<Certificate>>>; CACHE_SLOTS],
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
        let verified = std::array::from_fn(|_| Mutex::new(None));
        Self(Arc::new(Shared { network, directory: OnceLock::new(), verified }))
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
    /// for that result.
    pub fn verify(&self, certificate: &Arc<Certificate>) -> Result<(), ProofError> {
        let mut verified = self.0.verified[slot_of(certificate)].lock().expect(POISONED);
        if verified.as_ref() != Some(certificate) {
            self.read().ok_or(ProofError::BadGenesis)?.verify(certificate)?;
            *verified = Some(certificate.clone());
        }
        Ok(())
    }

    /// Checks handovers, oldest first, and adds them.
    pub fn learn(&self, chain: &[Handover]) -> Result<(), ProofError> {
        let mut directory = self.0.directory.get().ok_or(ProofError::BadGenesis)?.write().expect(POISONED);
        chain.iter().try_for_each(|handover| directory.learn(handover).map(drop))
    }

    /// The founding policy and every handover, for [`Trust::load`].
    pub fn to_bytes(&self) -> Option<Vec<u8>> {
        let directory = self.read()?;
        let handovers: Vec<&Handover> = directory.handovers().collect();
        Some(encode(&(directory.founding(), handovers)))
    }

    /// Takes in what [`Trust::to_bytes`] gave, checking it as if a node had sent it.
    pub fn load(&self, bytes: &[u8]) -> Result<(), TrustError> {
        let (founding, handovers): (Arc<FirstPolicy>, Vec<Handover>) = decode(bytes)?;
        self.found(founding)?;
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

    /// Whether the charter that a certificate names came in a handover, which a restore may have undone.
    pub(crate) fn is_handed(&self, certificate: &Certificate) -> bool {
        let signed = &certificate.statement;
        self.read()
            .is_some_and(|directory| directory.handover(&signed.committee, signed.generation).is_some())
    }

    /// How much is known of the chain that leads to `ns`.
    pub(crate) fn reach(&self, ns: NsId) -> Reach {
        self.read().map(|directory| directory.reach(&Prefix::whole(ns))).unwrap_or_default()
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

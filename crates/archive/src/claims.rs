//! Tells a folder from the bare mount point that takes its place while its volume is away.
//!
//! A trim behind a new archive there would leave its entries' only copy hidden under the volume. So a folder has a random
//! token, and an archiver names its trims for that token and for the folder's path. One that has nothing to trim yet
//! claims its folder with a trim that drops nothing.

use crate::{Archiver, Error};
use keelway_client::format::{Change, Seq, Write, WriteId};
use sha2::{Digest, Sha256};

pub(crate) type Token = [u8; 6];

/// The archive behind which a trim was made. A bucket cannot be unmounted, and has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Claim {
    path: [u8; 4],
    token: Token,
}

impl Claim {
    /// The ID of its trim below `floor`.
    pub fn trim_id(self, floor: Seq) -> String {
        format!("named-{}", hex::encode([&tag(floor)[..], &self.path, &self.token].concat()))
    }

    /// None unless the write is an archiver's trim.
    fn of(write: &Write) -> Option<Self> {
        let ([Change::Trim { floor }], WriteId::Named { name, .. }) =
            (write.body.action.changes(), write.body.id)
        else {
            return None;
        };
        let (path, token) = name.strip_prefix(&tag(*floor))?.split_first_chunk()?;
        Some(Self { path: *path, token: token.try_into().ok()? })
    }
}

fn tag(floor: Seq) -> [u8; 6] {
    digest(format!("keelway archive: trim below {floor}").as_bytes())
}

fn digest<const N: usize>(bytes: &[u8]) -> [u8; N] {
    let digest = Sha256::digest(bytes);
    std::array::from_fn(|at| digest[at])
}

impl Archiver {
    /// The claim under which this archiver trims, and whether the log still needs to be told of it.
    pub(crate) async fn claim(&self) -> Result<(Claim, bool), Error> {
        let Some(folder) = self.store.folder().filter(|_| self.keep.is_some()) else {
            return Ok((Claim::default(), false));
        };
        let path = digest(folder.as_os_str().as_encoded_bytes());
        // The log is read first, so that the folder has the token of any archiver that races with this one.
        let entries = self.client.policy(self.store.ns, self.access.clone()).await?.entries;
        let claims = Vec::from_iter(entries.iter().filter_map(|entry| Claim::of(&entry.write)));
        let tokens = self.store.tokens().await?;
        if let Some(known) = claims.iter().find(|claim| tokens.contains(&claim.token)) {
            let claim = Claim { path, ..*known };
            return Ok((claim, !claims.contains(&claim)));
        }
        let is_taken = claims.iter().any(|claim| claim.path == path);
        if is_taken || (!claims.is_empty() && self.store.starts().await?.earliest().is_none()) {
            let why = "the log is trimmed behind an archive that this folder does not hold: mount its volume again, or \
                       begin a new archive in another folder, with one run that trims nothing (without --keep)";
            return Err(Error::Store(why.into()));
        }
        let token = tokens.first().copied().unwrap_or_else(rand::random);
        self.store.put_token(token).await?;
        Ok((Claim { path, token }, true))
    }
}

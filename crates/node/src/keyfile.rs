//! A secret key on disk: its seed as 64 hexadecimal digits, readable by its owner alone.

use anyhow::{Context, Result};
use keelway_format::{PublicKey, SecretKey};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::{fs, io::Write};
use zeroize::Zeroizing;

/// The DER that comes before an Ed25519 seed (RFC 8410).
const SEED_DER: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The key in the form that TLS libraries take.
pub(crate) fn pkcs8(key: &SecretKey) -> Zeroizing<Vec<u8>> {
    Zeroizing::new([SEED_DER, &key.seed()].concat())
}

pub fn read(path: &Path) -> Result<SecretKey> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read the key file {}", path.display()))?;
    let text = Zeroizing::new(text);
    let seed =
        hex::FromHex::from_hex(text.trim_start_matches('\u{feff}').trim()).ok().with_context(|| {
            format!(
                "{} is not a key file, which holds 64 hexadecimal digits and nothing else",
                path.display()
            )
        })?;
    Ok(SecretKey::from_seed(seed))
}

/// Draws a key and saves it. Never replaces a file.
pub fn create(path: &Path) -> Result<SecretKey> {
    let key = SecretKey::draw(rand::random);
    let save = || {
        let mut file = fs::OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{}", *Zeroizing::new(hex::encode(key.seed())))?;
        file.sync_all()?;
        crate::durable::sync_name(path)
    };
    save().with_context(|| format!("cannot create the key file {}", path.display()))?;
    Ok(key)
}

/// Where the key that is to replace the one at `path` waits.
pub fn next(path: &Path) -> PathBuf {
    path.with_added_extension("next")
}

/// Where the replaced key is kept until its seats have gone.
pub fn former(path: &Path) -> PathBuf {
    path.with_added_extension("old")
}

/// The public half of the key at `path`, if there is such a file.
pub fn find(path: &Path) -> Result<Option<PublicKey>> {
    path.exists().then(|| Ok(read(path)?.public())).transpose()
}

/// The next key, which is drawn if there is none yet. Its file has the same owner as the present one's.
pub fn prepare_next(path: &Path) -> Result<PublicKey> {
    let (file, present) = (next(path), fs::metadata(path)?);
    let key = find(&file)?.map_or_else(|| create(&file).map(|key| key.public()), Ok)?;
    std::os::unix::fs::chown(&file, Some(present.uid()), None)?;
    Ok(key)
}

/// Keeps the node from taking its next key by itself, for as long as the result lasts.
pub fn hold(path: &Path) -> Result<fs::File> {
    let file = fs::File::open(path).and_then(|file| file.lock_shared().map(|()| file));
    file.with_context(|| format!("cannot read the key file {}", path.display()))
}

/// As [`advance`], unless a command [holds](hold) the key. Returns whether it did.
pub(crate) fn advance_unless_held(path: &Path) -> Result<bool> {
    let file = fs::File::open(path)?;
    if file.try_lock().is_ok() { advance(path).map(|()| true) } else { Ok(false) }
}

/// Puts the next key in the present one's place. Wherever this stops, `path` holds one of them, and neither is lost.
pub fn advance(path: &Path) -> Result<()> {
    let advance = || {
        if !former(path).exists() {
            fs::hard_link(path, former(path))?;
            crate::durable::sync_name(path)?;
        }
        fs::rename(next(path), path)?;
        crate::durable::sync_name(path)
    };
    advance().with_context(|| format!("cannot replace the key file {}", path.display()))
}

//! A secret key on disk: its seed as 64 hexadecimal digits, readable by its owner alone.

use anyhow::{Context, Result};
use keelway_format::SecretKey;
use std::io::Write;
use std::{fs, os::unix::fs::OpenOptionsExt, path::Path};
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

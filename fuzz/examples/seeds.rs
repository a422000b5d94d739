//! Writes each target's seeds into its corpus.

use std::{fs, io, path::Path};

fn main() -> io::Result<()> {
    for (number, (target, bytes)) in keelway_fuzz::seeds().into_iter().enumerate() {
        let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
        fs::create_dir_all(&corpus)?;
        fs::write(corpus.join(format!("seed-{number}")), bytes)?;
    }
    Ok(())
}

//! Finds one bad byte from a CRC-32.
//!
//! Wider damage to a block passes for one bad byte about once in 4,000 times. So only a backup reads this way, since
//! it then holds the keys against their filters, a plan checks every entry in it, and a node never serves what was mended.

use bytes::Bytes;

const POLYNOMIAL: u32 = 0xedb8_8320;
/// The CRC-32 of any bytes that end with their own.
pub(super) const SEALED_CRC: u32 = 0x2144_df1c;

/// The bytes with checksum `crc` that differ from these in one place, if there is just one such place.
pub(super) fn mend(bytes: &[u8], crc: u32) -> Option<Bytes> {
    // The checksum is linear. Run backward, its error shrinks to the flipped bits at the byte that brought them in.
    let back = |error: u32, _| if error >> 31 == 1 { (error ^ POLYNOMIAL) << 1 | 1 } else { error << 1 };
    let mut error = crc32fast::hash(bytes) ^ crc;
    let mut places = (0..bytes.len()).rev().filter_map(|at| {
        error = (0..8).fold(error, back);
        u8::try_from(error).ok().map(|flip| (at, flip))
    });
    let (Some((at, flip)), None) = (places.next(), places.next()) else { return None };
    let mut mended = bytes.to_vec();
    mended[at] ^= flip;
    Some(mended.into())
}

#[cfg(test)]
mod tests {
    use crate::memory::Memory;
    use crate::{Changes, Files, Index, Result, Tree};
    use std::ops::ControlFlow::Continue;
    use std::sync::Arc;

    fn rows(tree: &Tree) -> Result<Changes> {
        let mut rows = Changes::new();
        tree.view()?.scan(&[][..]..=&[u8::MAX][..], &mut |key, value| {
            rows.insert(key.to_vec(), Some(value.to_vec()));
            Ok(Continue(()))
        })?;
        Ok(rows)
    }

    #[test]
    fn wide_damage_that_passes_for_one_byte_hides_no_key() {
        // Flipping these bits, which spell the polynomial, leaves a CRC-32 as it is. The last byte is the one that shows.
        const FLIPS: [u8; 6] = [0x41, 0x06, 0x71, 0xdb, 0x01, 0x55];
        let files: Arc<dyn Files> = Arc::new(Memory::with_segment_bytes(4096));
        let tree = Tree::open(files.clone()).unwrap();
        tree.write((0..100u8).map(|key| (vec![2 * key; 16], Some(vec![key; 9]))).collect(), true).unwrap();
        while tree.needs_tending() {
            tree.tend().unwrap();
        }
        let (sound, mut tried, mut hidden) = (rows(&tree).unwrap(), 0, 0);
        for (file, len) in files.list().unwrap() {
            let bytes = files.read(file, 0, len).unwrap().unwrap();
            for (at, window) in (0..).zip(bytes.windows(FLIPS.len())) {
                let spoilt = Vec::from_iter(window.iter().zip(FLIPS).map(|(byte, flip)| byte ^ flip));
                files.write(file, at, &spoilt).unwrap();
                if let Ok(salvaged) = Tree::salvage(files.clone()) {
                    let read = salvaged.check().and_then(|()| rows(&salvaged));
                    tried += usize::from(salvaged.has_mended());
                    hidden += usize::from(read.is_ok_and(|rows| rows.keys().ne(sound.keys())));
                }
                files.write(file, at, window).unwrap();
            }
        }
        assert!(tried > 2000 && hidden * 100 < tried, "{hidden} of {tried}");
    }

    #[test]
    fn a_salvage_mends_any_one_byte_and_says_so_and_a_node_mends_none() {
        let files: Arc<dyn Files> = Arc::new(Memory::with_segment_bytes(4096));
        let tree = Tree::open(files.clone()).unwrap();
        for keys in [0..100u8, 95..105] {
            tree.write(keys.map(|key| (vec![key], Some(vec![key; 9]))).collect(), true).unwrap();
        }
        while tree.needs_tending() {
            tree.tend().unwrap();
        }
        let sound = rows(&tree).unwrap();
        assert!(!Tree::salvage(files.clone()).unwrap().has_mended());
        for (file, len) in files.list().unwrap() {
            for (at, byte) in (0..).zip(files.read(file, 0, len).unwrap().unwrap()) {
                files.write(file, at, &[byte ^ (at % 255 + 1) as u8]).unwrap();
                assert!(Tree::open(files.clone()).and_then(|tree| rows(&tree)).is_err());
                let salvaged = Tree::salvage(files.clone()).unwrap();
                assert!(rows(&salvaged).unwrap() == sound && salvaged.has_mended(), "byte {at} of {file}");
                files.write(file, at, &[byte]).unwrap();
            }
        }
    }
}

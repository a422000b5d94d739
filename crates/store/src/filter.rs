//! A split-block Bloom filter, as Parquet has. A probe reads 32 bytes, and about one in 400 of those
//! for an absent key says "maybe". The layout is part of the format on disk.

const BITS_PER_KEY: usize = 14;
const LINE_BYTES: usize = 32;
const SALTS: [u32; 8] =
    [0x47b6_137b, 0x4497_4d91, 0x8824_ad5b, 0xa2b7_289d, 0x7054_95c7, 0x2df1_424b, 0x9efc_4947, 0x5c6b_fb31];

/// Appends the filter of these hashes to `bytes`.
pub(crate) fn build(hashes: impl ExactSizeIterator<Item = u64>, bytes: &mut Vec<u8>) {
    let start = bytes.len();
    bytes.resize(start + (hashes.len() * BITS_PER_KEY).div_ceil(8 * LINE_BYTES) * LINE_BYTES, 0);
    let (lines, _) = bytes[start..].as_chunks_mut::<LINE_BYTES>();
    for hash in hashes {
        let (words, _) = lines[line_of(hash, lines.len())].as_chunks_mut();
        for (word, bit) in words.iter_mut().zip(bits_of(hash)) {
            *word = (u32::from_le_bytes(*word) | bit).to_le_bytes();
        }
    }
}

/// False only if the filter was built without this hash.
#[inline]
pub(crate) fn may_hold(filter: &[u8], hash: u64) -> bool {
    let (lines, _) = filter.as_chunks::<LINE_BYTES>();
    lines.get(line_of(hash, lines.len())).is_some_and(|line| {
        let words = line.as_chunks().0.iter().map(|word| u32::from_le_bytes(*word));
        words.zip(bits_of(hash)).fold(0, |missing, (word, bit)| missing | (bit & !word)) == 0
    })
}

#[inline]
fn line_of(hash: u64, lines: usize) -> usize {
    (((hash >> 32) * lines as u64) >> 32) as usize
}

#[inline]
fn bits_of(hash: u64) -> [u32; 8] {
    SALTS.map(|salt| 1 << ((hash as u32).wrapping_mul(salt) >> 27))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_holds_every_key_and_rules_out_nearly_all_others() {
        let hash = |number: u32| xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes());
        let mut filter = Vec::new();
        build((0..5000).map(hash), &mut filter);
        assert!((0..5000).all(|number| may_hold(&filter, hash(number))));
        assert!((5000..105_000).filter(|number| may_hold(&filter, hash(*number))).count() < 350);
    }
}

//! Encodes lists of grants as vectors, since Borsh does not know [`SmallVec`].

use super::Grant;
use borsh::io::{Read, Result, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;
use std::collections::BTreeMap;

type List = SmallVec<[Grant; 1]>;

pub(super) fn save(list: &List, writer: &mut impl Write) -> Result<()> {
    list[..].serialize(writer)
}

pub(super) fn load(reader: &mut impl Read) -> Result<List> {
    Ok(List::from_slice(&Vec::deserialize_reader(reader)?))
}

pub(super) fn save_all<K: BorshSerialize>(lists: &BTreeMap<K, List>, writer: &mut impl Write) -> Result<()> {
    Vec::from_iter(lists.iter().map(|(key, list)| (key, &list[..]))).serialize(writer)
}

pub(super) fn load_all<K: BorshDeserialize + Ord>(reader: &mut impl Read) -> Result<BTreeMap<K, List>> {
    (0..u32::deserialize_reader(reader)?)
        .map(|_| Ok((K::deserialize_reader(reader)?, load(reader)?)))
        .collect()
}

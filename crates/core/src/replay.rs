//! Reads a node's rows and its journal's tail, and gives each part what is its own.

use crate::control::roster::Folded;
use crate::restore::decrees::Decrees;
use bytes::Bytes;
use keelway_format::Directory;
use keelway_member::messages::record::Row;
use keelway_member::recovery::{self, Recovered};
use keelway_roster::version::Version;
use keelway_store::{Disk, Pos, StoreError};

pub(crate) fn recover(
    disk: &Disk,
    (epoch, spoken): (u64, Version),
    rows: &[(Vec<u8>, Vec<u8>)],
    records: Vec<(Pos, Bytes)>,
    directory: &mut Directory,
    folded: &mut Folded,
) -> Result<(Recovered, Decrees), StoreError> {
    let mut decrees = Decrees::default();
    let recovered = recovery::recover(
        disk,
        (epoch, spoken),
        rows,
        records,
        directory,
        |row, value, genesis| match row {
            Row::Range(..) | Row::Unsettled(..) | Row::Unapplied(..) => decrees.restore(row, value),
            _ => folded.restore(row, value, genesis),
        },
    )?;
    Ok((recovered, decrees))
}

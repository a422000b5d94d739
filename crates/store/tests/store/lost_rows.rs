//! Rows that the index loses under sound checksums, which other rows give away.

use crate::twin::{Twin, clean, file, start};
use keelway_format::*;
use keelway_store::memory::Memory;
use keelway_store::*;
use std::ops::ControlFlow::Continue;

const NAMED: u8 = 5;

/// A namespace of 7,000 entries, every seventh of them named, and all but the last few trimmed.
fn trimmed() -> (Disk, Journal, Twin) {
    let disk = Memory::with_segment_bytes(16 << 10).disk();
    let (mut journal, mut twin) = (start(&disk), Twin::new(0));
    for _ in 0..20 {
        let growths = vec![twin.grow(&mut journal, 350, 1)];
        file(&disk, &mut journal, Update { growths, ..Update::default() });
    }
    let removals = vec![Removal::Trim { ns: twin.ns, floor: 6_990 }];
    file(&disk, &mut journal, Update { removals, ..Update::default() });
    clean(&disk);
    (disk, journal, twin)
}

fn named_rows(disk: &Disk) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut rows = Vec::new();
    let mut take = |key: &[u8], row: &[u8]| {
        rows.extend((key[9] == NAMED).then(|| (key.to_vec(), row.to_vec())));
        Ok(Continue(()))
    };
    disk.index.view().unwrap().scan(&b"s"[..]..=&b"t"[..], &mut take).unwrap();
    rows
}

fn put(disk: &Disk, key: &[u8], row: Option<Vec<u8>>) {
    disk.index.write([(key.to_vec(), row)].into(), false).unwrap();
}

/// Copies the remains as for another member. `meanwhile` runs between the parts.
fn copy(disk: &Disk, ns: NsId, mut meanwhile: impl FnMut()) -> Result<Vec<Remains>, StoreError> {
    let mut parts = vec![FirstParts::default().read(disk, ns, 1)?];
    while let Some(cursor) = parts.last().unwrap().next.clone() {
        meanwhile();
        parts.push(read_remains(disk, ns, 1, Some(cursor))?);
    }
    Ok(parts)
}

fn is_damaged<T>(result: Result<T, StoreError>) -> bool {
    matches!(result, Err(StoreError::Damaged(_)))
}

#[test]
fn a_copy_and_a_scrub_miss_any_named_id_although_others_are_added_meanwhile() {
    let (disk, mut journal, mut twin) = trimmed();
    let ns = twin.ns;
    let mut grow = || {
        let growths = vec![twin.grow(&mut journal, 70, 1)];
        file(&disk, &mut journal, Update { growths, ..Update::default() });
    };
    for (key, row) in named_rows(&disk).into_iter().step_by(111) {
        put(&disk, &key, None);
        assert!(is_damaged(copy(&disk, ns, &mut grow)) && is_damaged(Scrubber::check_all(&disk)));
        let backup = std::iter::successors(Some(read_remains(&disk, ns, 1, None).unwrap()), |part| {
            Some(read_remains(&disk, ns, 1, Some(part.next.clone()?)).unwrap())
        });
        assert!(backup.count() > 1, "a backup takes what there is");
        put(&disk, &key, Some(row));
        assert!(copy(&disk, ns, &mut grow).is_ok() && Scrubber::check_all(&disk).is_ok());
    }
}

#[test]
fn ids_that_were_copied_in_several_tries_count_once() {
    let (source, _, twin) = trimmed();
    let (disk, parts) = (Memory::with_segment_bytes(16 << 10).disk(), copy(&source, twin.ns, || ()).unwrap());
    let mut journal = start(&disk);
    for remains in
        [parts[..parts.len() - 1].to_vec(), [&parts[parts.len() - 3..parts.len() - 1], &parts].concat()]
    {
        file(&disk, &mut journal, Update { remains, ..Update::default() });
        assert_eq!(Scrubber::check_all(&disk), Ok(()));
    }
    assert!(copy(&disk, twin.ns, || ()).is_ok());
    put(&disk, &named_rows(&disk)[500].0, None);
    assert!(is_damaged(copy(&disk, twin.ns, || ())));
}

#[test]
fn ids_that_an_earlier_release_has_filed_raise_no_alarm() {
    let (disk, mut journal, mut twin) = trimmed();
    let census = [&named_rows(&disk)[0].0[..9], &[NAMED + 1, 0]].concat();
    let counted = disk.index.view().unwrap().get(&census).unwrap();
    assert!(counted.is_some());
    // It has filed all of them, or only those since the node went back to it.
    for before in [None, counted] {
        let growths = vec![twin.grow(&mut journal, 70, 1)];
        file(&disk, &mut journal, Update { growths, ..Update::default() });
        put(&disk, &census, before);
        let growths = vec![twin.grow(&mut journal, 70, 1)];
        file(&disk, &mut journal, Update { growths, ..Update::default() });
        assert!(copy(&disk, twin.ns, || ()).is_ok() && Scrubber::check_all(&disk).is_ok());
    }
}

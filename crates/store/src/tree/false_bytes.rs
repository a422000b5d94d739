//! Tables that are wrong under sound checksums. The tree may answer anything, but it may not panic, and a scan's keys
//! must rise, or its callers would go round for ever.

use super::table::{Folder, Meta, Table};
use super::writer::{Numbers, Writer};
use super::{Tables, Tree, manifest};
use crate::memory::Memory;
use crate::segment::{seal, unseal};
use crate::{Files, Index, Segment, View};
use keelway_format::decode;
use std::ops::ControlFlow::Continue;
use std::sync::Arc;

fn keys() -> Vec<Vec<u8>> {
    (0..150u8).map(|number| vec![number / 50, number / 5, number]).collect()
}

fn read_everything(view: &dyn View) {
    let keys = keys();
    _ = view.get_many(&Vec::from_iter(keys.iter().map(Vec::as_slice)));
    for from in keys.iter().step_by(37) {
        let mut last = None;
        _ = view.scan(&from[..]..=&[u8::MAX][..], &mut |key, _| {
            assert!(
                *key >= **from && last.replace(key.to_vec()).is_none_or(|last| *last < *key),
                "keys rise"
            );
            Ok(Continue(()))
        });
    }
}

/// A table in memory is the same bytes as one in files, with no checksums to pass.
#[test]
fn no_false_byte_in_a_table_makes_a_read_panic_or_go_back() {
    let files = Arc::new(Memory::with_segment_bytes(512));
    let (folder, mut numbers) = (Arc::new(Folder::new(files)), Numbers(Segment(0)));
    let mut writer = Writer::new(folder.clone(), false, 0);
    keys().iter().for_each(|key| writer.push(key, (key[2] % 9 > 0).then_some(b"v"), &mut numbers).unwrap());
    let sound = writer.finish(&mut numbers).unwrap();
    assert!(sound.parts() > 1);
    let bytes = sound.memory.clone().unwrap();
    for at in 0..bytes.len() {
        for byte in [0, 0x7f, 0xff, bytes[at].wrapping_add(1), bytes[at].wrapping_sub(1)] {
            let false_bytes = [&bytes[..at], &[byte], &bytes[at + 1..]].concat().into();
            if let Ok(table) = Table::open(sound.meta.clone(), folder.clone(), Some(false_bytes)) {
                read_everything(&Tables(vec![Arc::new(table)]));
            }
        }
    }
}

#[test]
fn no_false_number_in_the_manifest_makes_the_tree_panic() {
    let twists: [fn(&mut Meta); 6] = [
        |meta| meta.bytes = u64::MAX,
        |meta| meta.rows = u64::MAX,
        |meta| meta.tombstones = u64::MAX,
        |meta| meta.root.len = u32::MAX,
        |meta| meta.root.at.0 = u64::MAX,
        |meta| meta.segments[0].1 = u32::MAX,
    ];
    let write =
        |tree: &Tree| tree.write(keys().into_iter().map(|key| (key, Some(vec![7; 40]))).collect(), true);
    for twist in twists {
        let files = Arc::new(Memory::new());
        write(&Tree::open(files.clone()).unwrap()).unwrap();
        let sealed = files.read(manifest::MANIFEST, 0, files.list().unwrap()[0].1).unwrap().unwrap();
        let mut metas: Vec<Meta> = decode(unseal(&sealed).unwrap().unwrap()).unwrap();
        twist(&mut metas[0]);
        files.create(manifest::MANIFEST, &seal(&metas)).unwrap();
        let Ok(tree) = Tree::open(files) else { continue };
        read_everything(&*tree.latest());
        (0..10).for_each(|_| _ = write(&tree));
        assert!(
            (0..100_000).any(|_| tree.tend().is_err() || !tree.needs_tending()),
            "the tree comes to rest"
        );
    }
}

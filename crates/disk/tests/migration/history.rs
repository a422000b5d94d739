//! What the store of 0.2.0 was given to make `0.2.0.tar.gz`. It leaves rows of every kind.
//!
//! To make the archive again, run `write` there on a new folder, open that once more, and pack it.

use crate::twin::{Twin, clean, file, start};
use keelway_store::*;

pub fn write(disk: &Disk) -> Vec<Twin> {
    let (mut journal, mut twins) = (start(disk), Vec::from_iter((0..9).map(Twin::new)));
    // For each namespace: how many updates, and the entries and payload bytes in each.
    let shapes = [
        (1, 1, 0),
        (2, 2, 5),
        (1, 3, 900),
        (3, 300, 5),
        (30, 2, 5),
        (9, 12, 5),
        (2, 2, 5000),
        (2, 2, 5),
        (2, 90, 5),
    ];
    for (twin, (updates, count, payload_bytes)) in twins.iter_mut().zip(shapes) {
        for _ in 0..updates {
            let growths = vec![twin.grow(&mut journal, count, payload_bytes)];
            file(disk, &mut journal, Update { growths, ..Update::default() });
        }
    }
    let mut trim = |at: usize, floor| {
        twins[at].floor = floor;
        Removal::Trim { ns: twins[at].ns, floor }
    };
    let (done, waiting) = (vec![trim(3, 450), trim(7, 3)], trim(5, 40));
    file(disk, &mut journal, Update { removals: done, ..Update::default() });
    clean(disk);
    // So long a row makes the old index write its first table.
    let long = |value| Update { meta: vec![(b"long".to_vec(), value)], ..Update::default() };
    file(disk, &mut journal, long(Some(vec![0; 3 << 20])));
    file(disk, &mut journal, long(None));
    let (removals, meta) =
        (vec![waiting, Removal::Forget(twins[8].ns)], vec![(b"key".to_vec(), Some(b"value".to_vec()))]);
    twins[8] = Twin::new(8);
    let growths = vec![twins[4].grow(&mut journal, 1, 5)];
    file(disk, &mut journal, Update { epoch: 7, growths, removals, meta, sync: true, ..Update::default() });
    twins
}

//! Backups, plans and seeds. The input is a file without its checksums, which are put right here.

use crate::paper::{History, Holder, Nodes, OWNER, Planned, STEWARD, options};
use crate::support::{directory, key};
use keelway_format::{Action, Change, Invitation, Payload, Retention, Time, decode_all, encode};
use keelway_recover::backup::{self, in_turn};
use keelway_recover::{Plan, apply};
use std::io::{Cursor, sink};
use std::sync::LazyLock;

/// A file's kind and version.
const START_BYTES: usize = 10;

static LOT: LazyLock<History> = LazyLock::new(|| History::created("lot").written(3, b"bid"));
static HONEST: LazyLock<Vec<u8>> = LazyLock::new(|| Holder::of(&[&LOT]).backup());
static SIGNED: LazyLock<Planned> = LazyLock::new(|| {
    let mut planned = Nodes::emptied().plan(options(), std::slice::from_ref(&HONEST)).unwrap();
    planned.plan.sign(&key(STEWARD));
    planned
});

fn framed(bytes: &[u8]) -> Option<Vec<u8>> {
    let (start, rest) = bytes.split_at_checked(START_BYTES)?;
    let mut file = start.to_vec();
    for body in decode_all::<Vec<u8>>(rest).ok()? {
        let sum = crc32fast::hash(&[&(file.len() as u64).to_le_bytes()[..], &body].concat());
        file.extend(encode(&(body.len() as u32, sum)).into_iter().chain(body));
    }
    Some(file)
}

fn unframed(file: &[u8]) -> Vec<u8> {
    let (mut bytes, mut rest) = (file[..START_BYTES].to_vec(), &file[START_BYTES..]);
    while let Some((len, after)) = rest.split_first_chunk() {
        let body;
        (body, rest) = after[4..].split_at(u32::from_le_bytes(*len) as usize);
        bytes.extend(encode(body));
    }
    assert_eq!(framed(&bytes).as_deref(), Some(file));
    bytes
}

pub fn backup(bytes: &[u8]) {
    let (file, network) = (framed(bytes).unwrap_or_else(|| bytes.to_vec()), directory().network());
    let silent = || Nodes { holders: [None, None, None], ..Nodes::emptied() };
    if backup::is_backup(&file) {
        let _ = backup::verify(network, Cursor::new(&file), &in_turn).map_err(|error| error.to_string());
        let _ = backup::export(network, Cursor::new(&file), LOT.ns(), sink());
        let _ = backup::copy_only(&file[..], |ns| ns != LOT.ns(), sink());
        for (old, new) in [(&file, &*HONEST), (&*HONEST, &file)] {
            let _ = backup::outlasts(network, Cursor::new(old), Cursor::new(new));
        }
        let _ = Nodes::emptied().plan(options(), &[file, HONEST.clone()]).map_err(|error| error.to_string());
    } else if let Ok(mut plan) = Plan::decode(&file) {
        plan.sign(&key(STEWARD));
        let _ = apply(&mut silent(), &Plan::decode(&plan.encode()).unwrap(), Cursor::new(&SIGNED.seed));
    } else {
        let _ = apply(&mut silent(), &SIGNED.plan, Cursor::new(&file));
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let retention = Change::SetRetention(Retention { max_age_ms: Some(1), max_bytes: None });
    let longer =
        LOT.clone().changed(retention).changed(Change::Resume { era: 1, open: true }).written(4, b"more");
    let mut trimmed = Holder::of(&[&History::created("other")]);
    trimmed.take(&longer, 9);
    trimmed.trim(longer.ns(), 8);
    let invitation = Invitation::sign(&key(OWNER), longer.ns(), key(9).public(), false, Time(1000));
    let invited =
        Action::Data { payload: Payload::Bytes("guest".into()), invitation: Some(invitation.into()) };
    let rotten = Holder::of(&[&longer.with(9, invited)]);
    [&b"bid"[..], b"more", b"guest"].into_iter().for_each(|payload| rotten.rot(payload));
    [&HONEST, &trimmed.backup(), &rotten.backup(), &SIGNED.plan.encode(), &SIGNED.seed]
        .map(|file| unframed(file))
        .into()
}

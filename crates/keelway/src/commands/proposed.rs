//! The IDs of proposed changes, and the copies in them that can go stale.
//!
//! An ID is signed with its change, and passes unharmed through any release's `sign`. So it carries what
//! `submit` and `fate` must know: that it is a proposal's, and from which entry a setting's other parts were copied.

use crate::{context::Context, exit::Exit};
use anyhow::{Result, bail};
use keelway_client::ReadError;
use keelway_format::{Action, Body, Entry, Seq, Time, WriteId};

const PLAIN: [u8; 4] = *b"prop";
/// It is followed by the log's size at the copy, in six bytes.
const COPY: [u8; 4] = *b"copy";

pub fn new_id(deadline: Time, copied_at: Option<Seq>) -> WriteId {
    let mut name: [u8; 16] = rand::random();
    name[..4].copy_from_slice(if copied_at.is_some() { &COPY } else { &PLAIN });
    if let Some(size) = copied_at {
        name[4..10].copy_from_slice(&size.to_be_bytes()[2..]);
    }
    WriteId::Named { deadline, name }
}

pub fn is_proposals(id: WriteId) -> bool {
    matches!(id, WriteId::Named { name, .. } if name.starts_with(&PLAIN) || name.starts_with(&COPY))
}

fn copied_at(id: WriteId) -> Option<Seq> {
    let WriteId::Named { name, .. } = id else { return None };
    Some(name.strip_prefix(&COPY)?[..6].iter().fold(0, |size, byte| size << 8 | Seq::from(*byte)))
}

/// Fails if the change is not saved yet, and would undo a later one with a part that it copied.
pub async fn refuse_stale(context: &Context, body: &Body) -> Result<()> {
    match rival(context, body).await {
        Ok(Some((Entry { seq, write, .. }, false))) => bail!(
            "nothing was sent, because it could undo entry {seq}, which came after it was proposed ({}): \
             propose it again",
            write.body.action
        ),
        Err(error) if error.downcast_ref() == Some(&ReadError::NotReader) => bail!(Exit::Unknown.because(
            "nothing was sent this time, because it repeats a setting that may have changed since it was proposed, \
             and it may be saved already: submit it with a key that may read the namespace"
        )),
        checked => checked.map(drop),
    }
}

/// The last change of the same kind that came between this one's copy and its landing, and whether it has landed.
pub async fn rival(context: &Context, body: &Body) -> Result<Option<(Entry, bool)>> {
    let Some(copied_at) = copied_at(body.id) else { return Ok(None) };
    let entries = context.client()?.policy(body.ns, context.access()?).await?.entries;
    let own = entries.iter().position(|entry| entry.write.body == *body);
    let differs = |other: &Action| other.kind() == body.action.kind() && *other != body.action;
    let rival = entries[..own.unwrap_or(entries.len())]
        .iter()
        .rfind(|entry| entry.seq > copied_at && differs(&entry.write.body.action));
    Ok(rival.map(|entry| (entry.clone(), own.is_some())))
}

//! The IDs of proposed changes, and the copies in them that can go stale.
//!
//! An ID is signed with its change, and passes unharmed through any release's `sign`. So it carries what
//! `fate` and the leader must know: that it is a proposal's, and from which entry a setting's other parts were copied.

use super::proposal::Step;
use crate::context::Context;
use anyhow::{Result, bail};
use keelway_client::ReadError;
use keelway_format::{Action, Body, Change, Seq, Time, WriteId};
use keelway_log::{Guard, copied_at, name_of_copy};

const PLAIN: [u8; 4] = *b"prop";

/// The ID of one of a proposal's steps.
pub fn new_id(deadline: Time, steps: &[Step], at: usize) -> WriteId {
    let mut name: [u8; 16] = rand::random();
    name[..4].copy_from_slice(&PLAIN);
    let guard = if at == 0 { guard_of_all(steps) } else { None };
    let guard = guard.or(steps[at].copied_at.map(|size| (Guard::Own, size)));
    WriteId::Named { deadline, name: guard.map_or(name, |(guard, size)| name_of_copy(name, guard, size)) }
}

/// What the first step must guard, if a later one holds a copy.
fn guard_of_all(steps: &[Step]) -> Option<(Guard, Seq)> {
    let (later, size) = steps[1..].iter().find_map(|step| Some((step, step.copied_at?)))?;
    let guard = match &later.action {
        _ if steps.iter().filter_map(|step| step.copied_at).count() > 1 => Guard::Both,
        Action::Change(change) if matches!(**change, Change::SetRetention(_)) => Guard::Retention,
        _ => Guard::Placement,
    };
    Some((guard, size))
}

pub fn is_proposals(id: WriteId) -> bool {
    matches!(id, WriteId::Named { name, .. } if name.starts_with(&PLAIN)) || copied_at(id).is_some()
}

/// Fails if the change is not saved yet, and the leader would turn it away for its copy. A key that may not read leaves it to the leader.
pub async fn refuse_stale(context: &Context, body: &Body) -> Result<()> {
    if copied_at(body.id).is_none() {
        return Ok(());
    }
    let trail = match context.trail(body.ns).await {
        Err(error) if error.downcast_ref() == Some(&ReadError::NotReader) => return Ok(()),
        trail => trail?,
    };
    if let Some(seq) = trail.policy().and_then(|policy| policy.undone_by(body))
        && !trail.entries().iter().any(|entry| entry.write.body == *body)
    {
        bail!(
            "nothing was sent, because it could undo entry {seq}, which changed that setting after it was proposed: \
             propose it again"
        );
    }
    Ok(())
}

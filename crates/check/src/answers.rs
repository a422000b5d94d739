//! Judges what writers were told, and whether each entry was really sent.

use crate::checker::{Claims, with_key};
use crate::digest::{Digest, WriteDigest};
use crate::log::{Kept, Walked};
use crate::record::{Claim, Row};
use crate::violation::Breach;
use keelway_format::{Refusal, Seq};

/// `identities` is each entry's identity and number, sorted. Returns how many answers said
/// "saved" and how many "refused".
pub(crate) fn judge(
    claims: Claims,
    log: &Walked,
    identities: &[(Digest, Seq)],
    flag: &mut impl FnMut(Breach),
) -> (u64, u64) {
    judge_entries(claims, log, flag);
    let (mut all_confirmed, mut saved, mut refused) = (true, 0, 0);
    for row in claims.rows {
        match row.claim {
            Claim::Saved(seq) => {
                saved += 1;
                match log.at(seq) {
                    Some(kept) if is_same(kept, &row.write) && kept.first == seq => continue,
                    Some(_) => flag(Breach::ChangedAck { seq }),
                    None if (1..=log.size).contains(&seq) => {}
                    None => flag(Breach::LostAck { seq, size: log.size }),
                }
                all_confirmed = false;
            }
            Claim::Refused(why) => {
                refused += 1;
                let twin = with_key(identities, |id| id.0, row.write.identity).first();
                judge_refusal(&row.write, why, twin.and_then(|id| log.at(id.1)), log, flag);
            }
            Claim::Sent | Claim::Forged => {}
        }
    }
    if !all_confirmed {
        judge_numbers(claims, flag);
    }
    (saved, refused)
}

/// Creating a namespace again is saved at 1, whatever its ID.
fn is_same(kept: &Kept, write: &WriteDigest) -> bool {
    kept.content == write.content && (kept.identity == write.identity || kept.seq == 1)
}

/// Every entry's bytes were sent, and were neither forged nor refused.
fn judge_entries(claims: Claims, log: &Walked, flag: &mut impl FnMut(Breach)) {
    let mut entries: Vec<_> = log.entries.iter().map(|kept| (kept.bytes, kept.first)).collect();
    entries.dedup();
    entries.sort_unstable();
    let mut rest = claims.rows;
    for (bytes, seq) in entries {
        rest = &rest[rest.iter().take_while(|row| row.write.bytes < bytes).count()..];
        let rows = &rest[..rest.iter().take_while(|row| row.write.bytes == bytes).count()];
        if rows.is_empty() && !claims.strangers {
            flag(Breach::NeverSent { seq });
        }
        for row in rows {
            match row.claim {
                Claim::Forged => flag(Breach::Forged { seq }),
                Claim::Refused(why) => flag(Breach::RefusedInLog { seq, why }),
                Claim::Sent | Claim::Saved(_) => {}
            }
        }
    }
}

/// Compares receipts with each other. It can find something only if the log fails to confirm one.
fn judge_numbers(claims: Claims, flag: &mut impl FnMut(Breach)) {
    let ack = |row: &Row| match row.claim {
        Claim::Saved(1) => Some((1, Digest::default(), row.write.content)),
        Claim::Saved(seq) => Some((seq, row.write.identity, row.write.content)),
        _ => None,
    };
    let mut acks: Vec<_> = claims.rows.iter().filter_map(ack).collect();
    acks.sort_unstable();
    acks.dedup();
    for pair in acks.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
        flag(Breach::NumberReused { seq: pair[0].0 });
    }
    acks.sort_unstable_by_key(|(seq, identity, _)| (*identity, *seq));
    for pair in acks.windows(2).filter(|pair| pair[0].1 == pair[1].1 && pair[0].0 != pair[1].0) {
        flag(Breach::Renumbered { first: pair[0].0, second: pair[1].0 });
    }
}

/// A refusal's reason is true, and it is not the answer to a retry of a write that was saved
/// already. `twin` is the entry with the write's identity.
fn judge_refusal(
    write: &WriteDigest,
    why: Refusal,
    twin: Option<&Kept>,
    log: &Walked,
    flag: &mut impl FnMut(Breach),
) {
    let before = |at: Seq| twin.filter(|twin| twin.seq <= at);
    let (reason_holds, saved_before) = match why {
        Refusal::Revoked { at } | Refusal::IssuerRevoked { at } | Refusal::NamesRevokedKey { at } => {
            (log.policy.revokes_at(at), before(at))
        }
        // Deleting drops the data, and the IDs may go with it.
        Refusal::Deleted { at } => (log.policy.deleted_at() == Some(at), None),
        Refusal::Closed => (log.policy.may_be_closed(), twin),
        Refusal::SeqPassed { last } => (last <= log.size, before(last)),
        Refusal::Expired { now } => (true, twin.filter(|twin| twin.time < now)),
        Refusal::Conflict { at } => {
            let conflicts = |kept: &Kept| kept.identity == write.identity && kept.content != write.content;
            (log.at(at).map_or((1..=log.size).contains(&at), conflicts), None)
        }
        _ => (true, None),
    };
    if !reason_holds {
        flag(Breach::FalseRefusal { why });
    }
    if let Some(twin) = saved_before.filter(|twin| twin.content == write.content && twin.bytes != write.bytes)
    {
        flag(Breach::RefusedInLog { seq: twin.seq, why });
    }
}

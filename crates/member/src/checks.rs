//! Checks the signatures of several committees' small batches in one job.
//!
//! A signature costs three times as much alone as among 64, and each job costs a wake-up and a turn. So the checks
//! that one turn starts go together. None waits for company.

use crate::Output;
use crate::candidate::{self, Part};
use crate::host::Outbox;
use crate::job::Work;
use crate::messages::batch::Batch;
use keelway_format::{Hashed, Prefix, check_writes};
use keelway_marks::mark;

/// A job takes in no further batch past these. It would save little more, and hold the others up.
const JOINED_WRITES: usize = 128;
const JOINED_BYTES: usize = 256 << 10;
/// Once a turn has a job for every worker, another would only queue. Its jobs then grow to this many times as much.
const BACKLOG_FACTOR: usize = 8;
/// A turn may have very many outputs, so a job to join is sought only among the last.
const OUTPUTS_SEARCHED: usize = 64;

pub struct Unchecked {
    pub committee: Prefix,
    pub batch: Batch,
    pub part: Part,
}

pub struct Checked {
    pub committee: Prefix,
    pub part: Part,
    /// None if any of them is invalid.
    pub writes: Option<Vec<Hashed>>,
}

/// How many writes and bytes these hold.
pub(crate) fn size<'a>(parts: impl IntoIterator<Item = &'a Unchecked>) -> (usize, usize) {
    parts.into_iter().fold((0, 0), |(writes, bytes), Unchecked { batch, part, .. }| {
        (writes + batch.work().div_ceil(part.of), bytes + batch.data.len())
    })
}

pub(crate) fn start(new: Unchecked, workers: usize, out: &mut Outbox) {
    let (mut jobs, mut smallest) = (0, None);
    for output in out.outputs.iter_mut().rev().take(OUTPUTS_SEARCHED).filter(|_| new.part.of == 1) {
        let Output::Job(Some(Work::CheckBatches(parts))) = output else { continue };
        jobs += 1;
        let (writes, bytes) = size(parts.iter().chain([&new]));
        let fill = writes.div_ceil(JOINED_WRITES).max(bytes.div_ceil(JOINED_BYTES));
        if parts.len() < JOINED_WRITES && smallest.as_ref().is_none_or(|(least, _)| fill < *least) {
            smallest = Some((fill, parts));
        }
        if fill <= 1 && smallest.is_some() {
            break;
        }
    }
    match smallest {
        Some((fill, parts)) if fill <= if jobs < workers { 1 } else { BACKLOG_FACTOR } => {
            mark("core.batches_checked_together");
            parts.push(new);
        }
        _ => out.job(Work::CheckBatches(vec![new])),
    }
}

/// A bad write spoils only its own batch.
pub(crate) fn run(parts: Vec<Unchecked>) -> Vec<Checked> {
    let decode = |Unchecked { committee, batch, part }| Checked {
        committee,
        part,
        writes: candidate::decode(&batch, part),
    };
    let mut parts = Vec::from_iter(parts.into_iter().map(decode));
    let mut verdicts = &check_writes(parts.iter().flat_map(|part| part.writes.iter().flatten()))[..];
    for part in &mut parts {
        let own = verdicts.split_off(..part.writes.as_ref().map_or(0, Vec::len));
        part.writes.take_if(|_| !own.is_some_and(|own| own.iter().all(Result::is_ok)));
    }
    parts
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::messages::batch::{Header, Section, Writes};
    use keelway_format::{Action, Body, NsId, PublicKey, SecretKey, Time, WriteId};

    fn unchecked(token: u64, count: u64, forged: Option<u64>) -> Unchecked {
        let (ns, key) = (NsId([token as u8; 32]), SecretKey::from_seed([1; 32]));
        let (mut section, mut writes) = (Section::new(ns, 1, Time(1)), Writes::default());
        for nonce in 0..count {
            let mut write =
                Body::new(ns, WriteId::Auto { deadline: Time(9), nonce }, Action::data("bid")).sign(&key);
            if forged == Some(nonce) {
                write.body.action = Action::data("another");
            }
            writes.push(&Hashed::new(write), &mut section.accepted);
        }
        let mut header = Header::default();
        header.sections.push(section);
        let batch = Batch::new(header, writes);
        Unchecked { committee: Prefix::whole(ns), batch, part: Part { token, number: 0, of: 1 } }
    }

    #[test]
    fn small_batches_share_a_job_and_a_forgery_spoils_only_its_own() {
        let mut out = Outbox::new(PublicKey::default(), 0);
        let batches = [(5, None), (9, Some(8)), (3, None), (7, Some(0)), (1, None), (120, None)];
        (0..)
            .zip(batches)
            .for_each(|(token, (count, forged))| start(unchecked(token, count, forged), 4, &mut out));
        let counts = |output| match output {
            Output::Job(Some(Work::CheckBatches(parts))) => {
                Vec::from_iter(run(parts).into_iter().map(|part| part.writes.map(|writes| writes.len())))
            }
            _ => unreachable!("only checks were started"),
        };
        let jobs = Vec::from_iter(out.outputs.into_iter().map(counts));
        assert_eq!(jobs, [vec![Some(5), None, Some(3), None, Some(1)], vec![Some(120)]]);
    }

    #[test]
    fn a_backlog_is_shared_among_the_workers_in_large_jobs() {
        for (batches, expected) in [(2, vec![1, 1]), (6, vec![3, 3]), (14, vec![6, 6, 2])] {
            let (mut out, batch) = (Outbox::new(PublicKey::default(), 0), unchecked(0, 160, None));
            (0..batches).for_each(|_| start(Unchecked { batch: batch.batch.clone(), ..batch }, 2, &mut out));
            let parts = |output| match output {
                Output::Job(Some(Work::CheckBatches(parts))) => parts.len(),
                _ => unreachable!("only checks were started"),
            };
            assert_eq!(Vec::from_iter(out.outputs.into_iter().map(parts)), expected);
        }
    }
}

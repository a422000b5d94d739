//! A batch from another node, on its way to being believed.
//!
//! Workers check its signatures. Then every write is judged against this node's own tips, by the
//! same function that the leader used, and the batch's items are worked out afresh. Nothing that
//! the leader concluded is taken over.

use crate::checks::{self, Unchecked};
use crate::host::Host;
use crate::messages::batch::{Batch, Section};
use crate::spaces::{Tip, WARM_WRITES};
use crate::versions;
use keelway_format::{Action, Era, Hash, Hashed, Item, Prefix, Receipt};
use keelway_log::Decision;
use keelway_marks::{mark, rule};
use keelway_store::Growth;

const MISPLACED: &str = "a write is in the wrong section, or lacks its payload";

/// One worker's share of a batch's writes.
#[derive(Clone, Copy)]
pub struct Part {
    pub token: u64,
    pub number: usize,
    pub of: usize,
}

/// The worker's part, with its signatures unchecked. None if it is malformed.
pub(crate) fn decode(batch: &Batch, part: Part) -> Option<Vec<Hashed>> {
    let share = batch.write_count().div_ceil(part.of);
    let writes = batch.decode_pieces(part.number * share..(part.number + 1) * share).ok()?;
    Some(Hashed::all(writes).collect())
}

pub struct Candidate {
    pub batch: Batch,
    stage: Stage,
    /// Whether catch-up brought it, whose source names every old use of an invitation.
    is_copy: bool,
}

enum Stage {
    Fresh,
    Verifying {
        token: u64,
        parts: Vec<Option<Vec<Hashed>>>,
    },
    /// The parts stay apart, since joining them would copy every write.
    Verified(Vec<Vec<Hashed>>),
    Invalid(&'static str),
}

/// What a valid batch does.
#[derive(Default)]
pub struct Effects {
    pub growths: Vec<Growth>,
    /// The leaves of its items. None if this node had some of its entries already, from catch-up,
    /// and so cannot know what the heads were then, or if it would not give one of the batch's verdicts.
    pub(crate) leaves: Option<Vec<Hash>>,
}

pub enum Check {
    /// For a job, which will wake the committee.
    Waiting,
    /// For another committee on this node to let go of a namespace.
    Contended,
    /// The tips may be half changed: rewind them.
    Invalid(&'static str),
    Valid(Effects),
}

impl Candidate {
    pub fn new(data: bytes::Bytes) -> Self {
        match Batch::parse(data) {
            Ok(batch) => Self { batch, stage: Stage::Fresh, is_copy: false },
            Err(_) => {
                Self { batch: Batch::default(), stage: Stage::Invalid("it is malformed"), is_copy: false }
            }
        }
    }

    pub fn copied(data: bytes::Bytes) -> Self {
        Self { is_copy: true, ..Self::new(data) }
    }

    /// Starts the signature checks and the loads, unless they have started.
    /// The checks are split at most `ways` ways, since a signature costs less in a larger job.
    pub fn start(&mut self, committee: Prefix, ways: usize, host: &mut Host) {
        if matches!(self.stage, Stage::Fresh) {
            let of = host.tuning.jobs_for(self.batch.work()).min(ways).min(self.batch.write_count());
            let token = host.out.token();
            for number in 0..of {
                let (batch, part) = (self.batch.clone(), Part { token, number, of });
                checks::start(Unchecked { committee, batch, part }, host.tuning.workers, &mut host.out);
            }
            self.stage = match of {
                0 => Stage::Verified(Vec::new()),
                _ => Stage::Verifying { token, parts: vec![None; of] },
            };
            for section in &self.batch.header.sections {
                if !host.is_decreed_away(section.ns, committee) {
                    host.spaces.want(
                        section.ns,
                        committee,
                        section.time,
                        host.now.elapsed,
                        &mut host.storage,
                    );
                }
            }
        }
    }

    pub fn awaits(&self, part: Part) -> bool {
        matches!(self.stage, Stage::Verifying { token, .. } if token == part.token)
    }

    pub fn verified(&mut self, part: Part, writes: Option<Vec<Hashed>>) {
        let Stage::Verifying { parts, .. } = &mut self.stage else { return };
        if writes.is_none() {
            return self.stage = Stage::Invalid("a write's form or signature is bad");
        }
        parts[part.number] = writes;
        if parts.iter().all(Option::is_some) {
            self.stage = Stage::Verified(parts.drain(..).flatten().collect());
        }
    }

    /// Judges the writes, and appends the accepted ones to their tips. After that it is fresh again.
    pub fn check(&mut self, committee: Prefix, host: &mut Host) -> Check {
        let writes = match &self.stage {
            Stage::Fresh | Stage::Verifying { .. } => return Check::Waiting,
            Stage::Invalid(why) => return Check::Invalid(why),
            Stage::Verified(writes) => writes,
        };
        if !host.make_room_for(writes.iter().flatten().map(|write| &write.write)) {
            return Check::Invalid(versions::TOO_NEW);
        }
        let sections = || {
            self.batch.sections().scan(writes.iter().flatten(), |rest, (section, at)| {
                let own = rest.clone().take(section.writes());
                section.writes().checked_sub(1).map(|last| rest.nth(last));
                Some((section, at, own))
            })
        };
        let mut ready = true;
        for (section, _, writes) in sections() {
            if host.is_decreed_away(section.ns, committee) {
                continue;
            }
            match host.spaces.want(section.ns, committee, section.time, host.now.elapsed, &mut host.storage) {
                None => ready = false,
                Some(tip) if is_behind(section, tip) => {}
                Some(tip) if !tip.is_free_for(committee) => {
                    mark("core.namespace_contended");
                    return Check::Contended;
                }
                Some(_) => ready &= host.spaces.prepare(section.ns, committee, writes),
            }
        }
        if !ready {
            return Check::Waiting;
        }
        let is_old = host.spaces.skipped_0_3 && !self.is_copy;
        let mut effects =
            Effects { growths: Vec::new(), leaves: Some(Vec::with_capacity(self.batch.write_count() + 1)) };
        let era = (!self.is_copy).then(|| host.directory.era_at(&committee));
        let mut first_withheld = None;
        for (place, (section, at, writes)) in sections().enumerate() {
            if host.is_decreed_away(section.ns, committee) {
                mark("core.section_of_a_replaced_child");
                effects.leaves = None;
                continue;
            }
            let tip = host.spaces.tip(section.ns).expect("it was awake a moment ago");
            tip.log.set_old_through(self.batch.old_through(section.ns, is_old));
            let age = std::time::Duration::from_millis(host.now.wall.0.saturating_sub(section.time.0));
            let witness =
                |tip: &mut Tip, write: &Hashed| host.apps.witness(tip, write, host.now.elapsed, age);
            let was_withheld = !self.is_copy && self.batch.was_withheld(place);
            let judged_in = era.filter(|_| !was_withheld);
            let mut repeated =
                repeat(section, at, writes, (committee, judged_in), tip, &mut effects, witness);
            if was_withheld {
                first_withheld.get_or_insert(section.first);
            } else if let Some(beginning) = era.zip(first_withheld.take())
                && tip.log.policy().is_none_or(|policy| !policy.eras().beginnings().contains(&beginning))
                && rule("resume-names-what-was-kept")
            {
                repeated = repeated.and(Err("it has withheld entries that no resumption names"));
            }
            tip.log.set_old_through(0);
            if let Err(why) = repeated {
                return Check::Invalid(why);
            }
        }
        self.stage = Stage::Fresh;
        Check::Valid(effects)
    }
}

/// Whether the namespace's committed entries have gone past all of this section.
fn is_behind(section: &Section, tip: &Tip) -> bool {
    tip.applied >= section.first && tip.applied + 1 >= section.end()
}

/// Does over what the leader did for one section, whose writes start at `at` in the batch.
fn repeat<'a>(
    section: &Section,
    at: usize,
    mut writes: impl Iterator<Item = &'a Hashed> + Clone,
    (committee, era): (Prefix, Option<Era>),
    tip: &mut Tip,
    effects: &mut Effects,
    mut witness: impl FnMut(&mut Tip, &Hashed),
) -> Result<(), &'static str> {
    let Section { ns, time, .. } = *section;
    if is_behind(section, tip) {
        mark("core.section_already_held");
        effects.leaves = None;
        return Ok(());
    }
    let held = (tip.applied + 1).saturating_sub(section.first) as u32;
    if held > 0 {
        mark("core.section_partly_held");
        effects.leaves = None;
    }
    if section.first + u64::from(held) != tip.log.size() + 1 {
        return Err("it skips or reuses a number");
    }
    let (mut skipped, mut left, mut cut) = (0, held, None);
    while left > 0 {
        let write =
            writes.next().filter(|write| write.body.ns == ns && !write.is_stripped()).ok_or(MISPLACED)?;
        let entries = write.body.action.entries();
        if entries > left {
            // The remains of a trim ended inside this atomic batch. The store drops what they stand for.
            mark("core.batch_partly_held");
            cut = Some(Hashed { write: write.skip(left), ..write.clone() });
            break;
        }
        (skipped, left) = (skipped + write.encoded_len(), left - entries);
    }

    let count = section.accepted.count - held;
    let mut growing = tip.grow(committee, ns, time, count.min(section.accepted.writes) as usize);
    while growing.entries() < count {
        let nth = growing.writes() as usize;
        if nth.is_multiple_of(WARM_WRITES) {
            growing.tip.warm(writes.clone());
        }
        // Only a copy starts inside an atomic batch, and its end is held against a certified head.
        let is_placed = |write: &&Hashed| {
            write.body.ns == ns && (write.is_whole() || (era.is_none() && nth == 0 && !write.is_stripped()))
        };
        let write = cut.as_ref().filter(|_| nth == 0).or_else(|| writes.next().filter(is_placed));
        let write = write.ok_or(MISPLACED)?;
        if !growing.tip.allows(write, time, era) && rule("core.followers_repeat_checks") {
            return Err("it accepts a write that the namespace does not");
        }
        witness(growing.tip, write);
        growing.append(write);
    }
    let len = section.accepted.len as usize - skipped;
    effects.growths.extend(growing.finish(at + skipped, len, effects.leaves.as_mut()));
    let (mut leaves, mut is_stated) = (effects.leaves.as_mut(), true);
    let mut state = |leaf: Hash| leaves.as_mut().map(|leaves| leaves.push(leaf));
    for write in writes {
        if write.body.ns != ns || write.body.action.index() > 0 {
            return Err(MISPLACED);
        }
        match tip.judge(write, time, era.unwrap_or_default()) {
            decision if tip.cannot_repeat(write, time, !matches!(decision, Decision::Final(_))) => {
                is_stated = false
            }
            Decision::Final(verdict) => _ = state(Receipt { ns, write: write.hash, verdict }.leaf()),
            // Up to 0.3.0 these were settled whoever signed. The batch may be committed, so it stands, unsigned.
            Decision::NotYet(_) if was_once_settled(write, tip) => is_stated = false,
            _ => return Err("it settles a write that is open"),
        }
    }
    state(tip.log.head(time).leaf());
    effects.leaves.take_if(|_| !is_stated);
    Ok(())
}

fn was_once_settled(write: &Hashed, tip: &Tip) -> bool {
    tip.known(write).own.is_some() || (matches!(write.body.action, Action::Create(_)) && tip.log.size() > 0)
}

//! Answers the stewards' tools, whose calls are those of [`keelway_format::recovery`].
//!
//! Anybody may call, so the calls share one budget and one job, and each answer is at most a page.

use super::clearing::{self, Archivist};
use super::seeding::{self, Loading};
use super::stragglers::Stragglers;
use super::surveyor::Surveyor;
use super::tasks::{Task, TaskDone};
use super::{RangeId, decreed};
use crate::Session;
use crate::host::Host;
use crate::job::Work;
use bytes::Bytes;
use keelway_flow::{Budget, Rate};
use keelway_format::recovery::{Answer, Call, SignedAnswer, Stage, Step};
use keelway_format::wire::{Reply, Tag};
use keelway_format::{Decline, DiskId, Era, Hash, Hashed, Prefix, Stewardship, decode};
use keelway_marks::{mark, rule};
use keelway_member::candidate::Part;
use keelway_member::committees::Committees;
use keelway_member::messages::record::Progress;
use keelway_recover::{Range, SeedPart};
use keelway_roster::version::V0_7;
use std::time::Duration;

const CALLS: Rate = Rate::new(100, 200);
/// A call counts once more for each so many bytes of it and of its answer.
const BYTES_PER_CALL: usize = 16 << 10;
/// Twice as many whole IDs as a decree has room for.
const MAX_KEEPS: usize = 1 << 16;
const KEEPS_PER_CALL: usize = 512;
const BUSY_RETRY_MS: u32 = 100;
const HANDOVERS_PER_ANSWER: usize = 256;
const NODES_PER_ANSWER: usize = 256;
const ENTRIES_PER_ANSWER: usize = 256;

/// Where an answer goes, and the digest of its call.
#[derive(Clone, Copy)]
struct Caller {
    session: Session,
    tag: Tag,
    digest: Hash,
}

impl Caller {
    fn answer(self, answer: Answer, host: &mut Host) {
        let answer = Box::new(SignedAnswer::new(self.digest, answer, &host.key));
        host.out.reply(self.session, Reply::Recovered { tag: self.tag, answer });
    }
}

#[derive(Default)]
pub(crate) struct Desk {
    budget: Budget,
    /// The last session to show a courier's signature. It needs no budget, so strangers cannot slow a seed.
    courier: Option<Session>,
    /// The call that a job will answer, and that job while it waits for the index to reach an epoch.
    working: Option<(Caller, Option<(u64, Task)>)>,
    loading: Option<(Caller, Box<Loading>)>,
    archivist: Archivist,
    surveyor: Surveyor,
    pub stragglers: Stragglers,
    is_reading_roster: bool,
    /// The range whose seed has given this node its copy of the roster.
    has_roster_of: Option<RangeId>,
}

impl Desk {
    pub fn call(
        &mut self,
        (session, tag): (Session, Tag),
        call: Call,
        committees: &mut Committees,
        host: &mut Host,
    ) {
        if self.courier != Some(session) && !self.budget.take(CALLS, host.now.elapsed) {
            return host
                .out
                .reply(session, Reply::Declined { tag, why: Decline::Busy { retry_ms: BUSY_RETRY_MS } });
        }
        let caller = Caller { session, tag, digest: call.digest(host.directory.network()) };
        let mut cost = weight(&call);
        if let Step::Holdings { keeps, .. } = &call.step {
            cost += keeps.len() / KEEPS_PER_CALL;
        }
        let answer =
            self.take(caller, call, committees, host).unwrap_or_else(|why| Some(Answer::Refused(why)));
        if self.courier != Some(session) {
            self.budget.spend_many((cost + weight(&answer)) as u32, CALLS, host.now.elapsed);
        }
        answer.into_iter().for_each(|answer| caller.answer(answer, host));
    }

    /// Answers a client that has met a certificate of `era`.
    pub fn show_decree((session, tag): (Session, Tag), era: Era, host: &mut Host) {
        let reply = match host.directory.decree(era) {
            Some(known) => Reply::Decree { tag, proof: known.proof.clone() },
            None => Reply::Declined { tag, why: Decline::Unavailable },
        };
        host.out.reply(session, reply);
    }

    pub fn show_stewards(session: Session, host: &mut Host) {
        let rotations = host.control.folded.roster.admissions.recoveries.rotations.clone();
        let decrees = Vec::from_iter(host.directory.decrees().map(|known| known.proof.name()));
        // A recovery may have lost every rotation that the client knows of.
        if !(rotations.is_empty() && decrees.is_empty()) {
            host.out.reply(session, Reply::Stewards(Stewardship { rotations, decrees }.into()));
        }
    }

    /// Returns the answer, unless that comes later.
    fn take(
        &mut self,
        caller: Caller,
        call: Call,
        committees: &mut Committees,
        host: &mut Host,
    ) -> Result<Option<Answer>, String> {
        if call.node != host.out.me {
            return Err(format!("this is node {}: check the address of {}", host.out.me, call.node));
        }
        if let Step::Clear { era, committee, .. } | Step::Load { era, committee, .. } = call.step {
            check_range((era, committee), host)?;
            let courier = host.directory.decree(era).expect("it has the range").decree.courier;
            if !call.is_from(courier, caller.digest) && rule("core.only_couriers_clear") {
                return Err(
                    "the call is not signed by the decree's courier: apply the plan that was signed".into()
                );
            }
            self.courier = Some(caller.session);
            host.restore.decrees.offered_at.remove(&(era, committee));
        }
        Ok(Some(match call.step {
            Step::Survey { from } => self.surveyor.survey(from, committees, host),
            Step::Charters { after } => Answer::Charters(
                host.directory.handovers_after(after, HANDOVERS_PER_ANSWER).cloned().collect(),
            ),
            Step::Nodes { after } => Answer::Nodes(host.control.folded.nodes_after(after, NODES_PER_ANSWER)),
            Step::Lasting { after } => {
                let all = &host.control.folded.roster.lasting;
                let later = all[all.partition_point(|entry| entry.seq <= after)..].iter();
                Answer::Lasting(later.take(ENTRIES_PER_ANSWER).cloned().collect())
            }
            ref step if *step == Step::RELEASE && host.tuning.version >= V0_7 => {
                Answer::Speaks(host.tuning.version)
            }
            Step::Decree { era } => {
                Answer::Decree(host.directory.decree(era).map(|known| known.proof.clone()))
            }
            Step::Store(proof) if host.directory.decrees().any(|known| known.proof == proof) => stored(host),
            Step::Holdings { keeps, .. } if keeps.len() > MAX_KEEPS => {
                return Err(format!("a range may leave out at most {MAX_KEEPS} prefixes"));
            }
            Step::Holdings { .. } | Step::Store(_) if self.working.is_some() => Answer::Wait,
            Step::Store(proof) => {
                self.working =
                    Some((caller, Some((0, Task::Check(proof, host.directory.founding().clone())))));
                return Ok(None);
            }
            Step::Holdings { committee, keeps, from, digest } => {
                if let Some(answer) = self.surveyor.bar_to_holdings(committee, &keeps, committees, host) {
                    return Ok(Some(answer));
                }
                let range = Range::new(committee, &keeps);
                let unapplied = crate::restore::backup::unapplied(&range, committees, host);
                let beyond = Box::new(crate::restore::backup::beyond(&range, &unapplied, host));
                let task = Task::Holdings { range, unapplied, beyond, from, digest };
                self.working = Some((caller, Some((host.storage.hurry(), task))));
                return Ok(None);
            }
            Step::Stage { era, committee } => check_range((era, committee), host)
                .map(|()| stage((era, committee), committees.disk, host))?,
            Step::Clear { era, committee, archive } => {
                self.clear((era, committee), committees.disk, archive, host)?
            }
            Step::Load { era, committee, part } => {
                return self.load(caller, (era, committee), committees.disk, &part, host);
            }
        }))
    }

    fn clear(&mut self, id: RangeId, disk: DiskId, archive: bool, host: &mut Host) -> Result<Answer, String> {
        match (host.restore.decrees.progress(id), &self.archivist.failure) {
            (None, _) if archive => host.advance(id, Progress::Archiving),
            (None | Some(Progress::Archiving), _) if !archive => host.advance(id, Progress::Forgetting),
            (Some(Progress::Archiving), Some((why, _))) => return Err(why.clone()),
            _ => {}
        }
        Ok(match stage(id, disk, host) {
            Answer::Stage(Stage::Clearing) => Answer::Wait,
            answer => answer,
        })
    }

    fn load(
        &mut self,
        caller: Caller,
        id: RangeId,
        disk: DiskId,
        part: &Bytes,
        host: &mut Host,
    ) -> Result<Option<Answer>, String> {
        let Some(Progress::Loading { next, time }) = host.restore.decrees.progress(id) else {
            return Ok(Some(stage(id, disk, host)));
        };
        if self.loading.is_some() {
            return Ok(Some(Answer::Wait));
        }
        let part: SeedPart = decode(part).map_err(|_| bad_seed("it is malformed"))?;
        if part.hash() != next {
            mark("core.seed_part_out_of_turn");
            return Ok(Some(stage(id, disk, host)));
        }
        if host.is_full() {
            return Err("the disk is too full for the seed: free some space, and apply the plan again".into());
        }
        self.loading = Some((caller, Box::new(Loading::new(id, part, time, host).map_err(bad_seed)?)));
        Ok(None)
    }

    /// Takes a worker's result if it is for a seed, and returns whether it was.
    pub fn verified(&mut self, part: Part, writes: &mut Option<Vec<Hashed>>) -> bool {
        self.loading.as_mut().is_some_and(|(_, loading)| loading.verified(part, writes))
    }

    pub fn done(&mut self, done: TaskDone, host: &mut Host) {
        let answer = match done {
            TaskDone::Archived(archive, result) => return self.archivist.stepped(archive, result, host),
            TaskDone::Kept(tail, result) => return self.archivist.kept(tail, result, host),
            TaskDone::Sought(id, sought) => return self.stragglers.sought(id, sought, host),
            TaskDone::Listed(pages) => return host.restore.successors.listed(pages, host.now.elapsed),
            TaskDone::Roster(id, entries, root) => {
                (self.is_reading_roster, self.has_roster_of) = (false, Some(id));
                if !entries.is_empty() {
                    host.replace_roster(&entries, Some(root));
                }
                return;
            }
            TaskDone::Holdings { digest, next } => Answer::Holdings { digest, next },
            TaskDone::Checked(proven) => match proven.and_then(|proven| host.take_decree(&proven)) {
                Ok(()) => stored(host),
                Err(why) => Answer::Refused(why.to_string()),
            },
        };
        self.working.take().expect("a call was waiting for it").0.answer(answer, host);
    }

    /// Takes every range as far as it can go now.
    pub fn poll(&mut self, committees: &mut Committees, host: &mut Host) {
        if let Some((_, waiting)) = &mut self.working
            && let Some((_, task)) = waiting.take_if(|(epoch, _)| *epoch <= host.storage.indexed)
        {
            host.job(Work::Recovery(task));
        }
        self.archivist.poll(host);
        clearing::finish_forgetting(committees.disk, host);
        if let Some((caller, mut loading)) = self.loading.take() {
            let (id, disk) = (loading.id, committees.disk);
            let is_wanted = matches!(host.restore.decrees.progress(id), Some(Progress::Loading { .. }));
            match check_range(id, host).and_then(|()| Ok(!is_wanted || loading.poll(host).map_err(bad_seed)?))
            {
                Ok(false) => self.loading = Some((caller, loading)),
                Ok(true) => caller.answer(stage(id, disk, host), host),
                Err(why) => caller.answer(Answer::Refused(why), host),
            }
        }
        self.take_seats(committees, host);
    }

    /// The members of a recovered roster may know each other only from its seed, so they fold that first.
    fn take_seats(&mut self, committees: &mut Committees, host: &mut Host) {
        let loaded = host.restore.decrees.unfinished().filter_map(|(id, range)| match range.progress {
            Progress::Loaded { time } | Progress::Pinned { time }
                if range.epoch <= host.storage.synced || !rule("core.seeds_are_synced") =>
            {
                Some((id, time))
            }
            _ => None,
        });
        for (id, time) in Vec::from_iter(loaded) {
            let network = host.directory.network();
            let has_roster =
                decreed(&host.directory, id).is_some_and(|new| new.replaces(&Prefix::whole(network)));
            if check_range(id, host).is_err() {
                host.advance(id, Progress::Done);
            } else if !has_roster || self.has_roster_of == Some(id) || !rule("core.seeds_give_the_roster") {
                seeding::take_seat(id, time, committees, host);
            } else if !std::mem::replace(&mut self.is_reading_roster, true) {
                host.job(Work::Recovery(Task::Roster(id, network)));
            }
        }
    }

    pub fn deadline(&self, host: &Host) -> Option<Duration> {
        // Forgetting waits for namespaces to fall asleep, which brings no input.
        let is_forgetting = host.restore.decrees.at(Progress::Forgetting).next().is_some();
        let look_at = is_forgetting.then(|| host.now.elapsed + host.tuning.sleep_after / 4);
        self.archivist
            .failure
            .as_ref()
            .map(|(_, retry_at)| *retry_at)
            .into_iter()
            .chain(look_at)
            .chain(self.stragglers.deadline())
            .min()
    }
}

fn weight(value: &impl borsh::BorshSerialize) -> usize {
    borsh::object_length(value).expect("it has a length") / BYTES_PER_CALL
}

fn bad_seed(why: &str) -> String {
    format!("a part of the seed fails its check, since {why}: plan again")
}

/// Refuses a committee that no stored decree begins, or that a later one has replaced.
fn check_range(id @ (era, committee): RangeId, host: &Host) -> Result<(), String> {
    match host.directory.era_at(&committee) {
        _ if decreed(&host.directory, id).is_none() => Err(format!(
            "this node holds no decree of era {era} for committee {committee}: apply the plan again"
        )),
        later if later > era => {
            Err(format!("the decree of era {later} replaces committee {committee}: apply its plan"))
        }
        _ => Ok(()),
    }
}

fn stored(host: &Host) -> Answer {
    if host.restore.decrees.stored_at <= host.storage.synced || !rule("core.decrees_are_synced") {
        Answer::Stored
    } else {
        Answer::Wait
    }
}

/// A seed's last part is answered by `Wait`, until the seat has been taken and that is on disk.
fn stage(id: RangeId, disk: DiskId, host: &Host) -> Answer {
    let Some(range) = host.restore.decrees.ranges.get(&id) else { return Answer::Stage(Stage::Stored) };
    let mut members = decreed(&host.directory, id).into_iter().flat_map(|new| &new.members);
    let has_lost_its_seat = members.any(|(member, _)| member.node == host.out.me && member.disk != disk)
        && rule("core.members_on_new_disks_say_so");
    let end = if has_lost_its_seat { Stage::OnAnotherDisk } else { Stage::Done };
    match range.progress {
        Progress::Archiving | Progress::Forgetting => Answer::Stage(Stage::Clearing),
        Progress::Loading { next, .. } => Answer::Stage(Stage::Loading { next }),
        Progress::Done if range.epoch <= host.storage.synced => Answer::Stage(end),
        Progress::Loaded { .. } | Progress::Pinned { .. } | Progress::Done => Answer::Wait,
    }
}

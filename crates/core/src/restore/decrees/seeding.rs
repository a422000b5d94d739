//! Loads a seed, one part at a time, and seats the member that has loaded it.
//!
//! A part's entries are checked as a catch-up's are, and go straight to the index. Entries that the index holds are
//! passed over, so a part may be loaded twice.

use super::{RangeId, decreed, first_seat};
use crate::host::Host;
use keelway_format::{Hash, Hashed, NsId, Prefix, Seq, Time, first_generation};
use keelway_marks::{mark, rule};
use keelway_member::candidate::{Candidate, Check, Part};
use keelway_member::committees::Committees;
use keelway_member::messages::batch::{Batch, Header, Op, Section, Writes};
use keelway_member::messages::record::{Progress, Record, Seat};
use keelway_member::replica::Birth;
use keelway_member::upkeep;
use keelway_raft::{Config, StartId};
use keelway_recover::{Piece, SeedPart, Withheld};
use keelway_store::Remains;
use std::collections::VecDeque;

/// One part on its way to the index. A namespace's remains come before its entries, so all the remains go first.
pub(super) struct Loading {
    pub id: RangeId,
    remains: VecDeque<Remains>,
    entries: Candidate,
    floors: Vec<(NsId, Seq)>,
    claimed: Vec<(NsId, Seq)>,
    /// The range's progress once this part is in.
    then: Progress,
}

impl Loading {
    /// `time` is the latest stamp in the parts before this one.
    pub fn new(id: RangeId, part: SeedPart, mut time: Time, host: &mut Host) -> Result<Self, &'static str> {
        let (mut header, mut writes) = (Header::default(), Writes::default());
        let (mut remains, mut floors, mut claimed) = (VecDeque::<Remains>::new(), Vec::new(), Vec::new());
        let (mut leaves, mut withheld) = (Vec::new(), Vec::new());
        let is_pinned = part.pieces.last() == Some(&Piece::Pin);
        for piece in part.pieces {
            match piece {
                Piece::Remains(part) => remains.push_back(*part),
                Piece::Entries { ns, mut first, runs, old_through } => {
                    for run in runs {
                        header.sections.push(Section {
                            accepted: writes.push_run(&run),
                            ..Section::new(ns, first, run.time)
                        });
                        first = first.saturating_add(run.count.into());
                    }
                    header.ops.extend(old_through.map(|seq| Op::OldThrough { ns, seq }));
                }
                Piece::Floor { ns, floor } => floors.push((ns, floor)),
                Piece::ClaimedFloor { ns, floor } => claimed.push((ns, floor)),
                Piece::Leave { ns, entries } => leaves.push((ns, entries)),
                Piece::Withheld(one) => withheld.push(*one),
                Piece::Pin => {}
                Piece::Ticket(ticket) => _ = host.member.apps.keep(*ticket, &mut host.member.storage),
            }
        }
        let range = decreed(&host.directory, id).expect("a range has its decree");
        let stamps = header.sections.iter().map(|section| (section.ns, section.time));
        let stamps = stamps.chain(remains.iter().map(|part| (part.ns, part.time)));
        let stamps = stamps.chain(leaves.iter().map(|(ns, _)| (*ns, Time(0))));
        let last_stamp = |one: &Withheld| one.tail.iter().chain(&one.handovers).map(|run| run.time).max();
        let stamps = stamps.chain(withheld.iter().map(|one| (one.ns, last_stamp(one).unwrap_or_default())));
        for (ns, stamp) in stamps.chain(floors.iter().chain(&claimed).map(|(ns, _)| (*ns, Time(0)))) {
            if !range.replaces(&Prefix::whole(ns)) {
                return Err("it holds a namespace of another committee");
            }
            time = time.max(stamp);
        }
        leaves.into_iter().for_each(|(ns, leave)| host.storage.keep_leave(ns, leave));
        withheld.into_iter().for_each(|one| host.member.upkeep.withheld.keep(one, &mut host.member.storage));
        for part in &remains {
            host.member.spaces.want(
                part.ns,
                id.1,
                part.time,
                host.member.now.elapsed,
                &mut host.member.storage,
            );
        }
        let then = if part.next == Hash::default() {
            if is_pinned { Progress::Pinned { time } } else { Progress::Loaded { time } }
        } else {
            Progress::Loading { next: part.next, time }
        };
        Ok(Self {
            id,
            remains,
            entries: Candidate::copied(Batch::new(header, writes).data),
            floors,
            claimed,
            then,
        })
    }

    pub fn verified(&mut self, part: Part, writes: &mut Option<Vec<Hashed>>) -> bool {
        let is_awaited = self.entries.awaits(part);
        if is_awaited {
            self.entries.verified(part, writes.take());
        }
        is_awaited
    }

    /// Does what can be done now, and returns whether the part is in.
    pub fn poll(&mut self, host: &mut Host) -> Result<bool, &'static str> {
        let committee = self.id.1;
        while let Some(part) = self.remains.pop_front() {
            if let Some(part) = file(part, committee, host) {
                self.remains.push_front(part);
                return Ok(false);
            }
        }
        self.entries.start(committee, host.tuning.workers, host);
        if host.storage.is_backlogged(&host.tuning) {
            return Ok(false);
        }
        let growths = match self.entries.check(committee, host) {
            Check::Waiting | Check::Contended => return Ok(false),
            Check::Valid(effects) => effects.growths,
            Check::Invalid(why) => {
                self.entries
                    .batch
                    .header
                    .sections
                    .iter()
                    .for_each(|section| host.spaces.rewind(section.ns, committee));
                return Err(why);
            }
        };
        if !growths.is_empty() {
            let data = &self.entries.batch.data;
            let placed = host.storage.append(&Record::Import, data.clone());
            growths.into_iter().for_each(|growth| host.apply(growth, data, placed.body));
        }
        self.floors
            .iter()
            .for_each(|(ns, floor)| host.member.upkeep.trim_to_agreed(*ns, *floor, &mut host.member.storage));
        let now = host.clocks.own(host.now);
        self.claimed.iter().for_each(|(ns, floor)| {
            host.member.upkeep.take_floor((*ns, *floor, now), &mut host.member.storage)
        });
        mark("core.seed_part_loaded");
        host.advance(self.id, self.then);
        Ok(true)
    }
}

/// Files what is left of trimmed entries, or gives it back if it must wait. The plan has checked the right to trim them.
fn file(part: Remains, committee: Prefix, host: &mut Host) -> Option<Remains> {
    let (ns, size, now) = (part.ns, part.tree.size(), host.now.elapsed);
    let tip = host.member.spaces.want(ns, committee, part.time, now, &mut host.member.storage);
    let Some((applied, app)) = tip.map(|tip| (tip.applied, tip.log.policy().map(|policy| policy.creator())))
    else {
        return Some(part);
    };
    if applied >= size {
        return None;
    }
    if host.storage.is_backlogged(&host.tuning)
        || (part.next.is_none() && !host.spaces.skip_to(ns, size, now))
    {
        return Some(part);
    }
    mark("core.seed_remains_filed");
    let mut setters = Vec::new();
    part.policy.iter().for_each(|entry| upkeep::keep_setter(&mut setters, entry));
    host.member.upkeep.heed(ns, &setters, &mut host.member.storage);
    host.note_wishes(ns, &part.policy);
    if part.next.is_none() {
        host.member.upkeep.trim(ns, size + 1, &mut host.member.storage);
    }
    host.apps.charge_remains(app, applied, &part);
    host.member.storage.file(part, host.member.apps.has_tickets());
    None
}

/// Begins the era as a founder would. Only the start that the decree names is ungated, so a member that has been put
/// back counts toward no majority. The range is then done for good, so no later call can found the committee again.
pub(super) fn take_seat(id: RangeId, time: Time, committees: &mut Committees, host: &mut Host) {
    let (era, committee) = id;
    let new = decreed(&host.directory, id).expect("a range has its decree");
    let member = first_seat(new, host.out.me, committees.disk).expect("only a first member loads a seed");
    let config = Config {
        generation: first_generation(era),
        voters: new.charter(era).members,
        rejoins: new.members.iter().map(|(member, start)| (*member, StartId(*start))).collect(),
        ..Config::default()
    };
    let next_number = config.voters.iter().map(|voter| voter.number.saturating_add(1)).max().unwrap_or(0);
    let birth = Birth {
        config,
        term: 0,
        seated: Time(0),
        time,
        early: Default::default(),
        next_number,
        carved: new.keeps.clone(),
    };
    let mut origin = birth.origin();
    origin.ledger.pinned = host
        .restore
        .decrees
        .unfinished()
        .any(|(other, range)| other == id && matches!(range.progress, Progress::Pinned { .. }));
    mark("core.era_begun");
    committees.found(committee, Seat { member, generation: first_generation(era) }, origin, host);
    if let Some(replica) = committees.touch(&committee).filter(|_| !rule("core.decrees_name_their_starts")) {
        replica.raft.vouch(host.now.elapsed);
    }
    host.advance(id, Progress::Done);
}

//! What a gateway has to say, with the requests for each member gathered into paced bundles.

use crate::{Counters, Output};
use foldhash::HashSet;
use keelway_flow::{Bundle, Stage, Trace};
use keelway_format::wire::{Reply, Tag};
use keelway_format::{Decline, Page, Prefix, PublicKey, Time};
use keelway_marks::rule;
use keelway_peer::{Ask, Asker, Forwarded, Session, ToGateway, ToMember};
use rand::{Rng, rngs::ChaCha8Rng};
use std::collections::BTreeMap;
use std::time::Duration;

pub(crate) struct Outbox {
    pub me: PublicKey,
    pub outputs: Vec<Output>,
    pub counters: Counters,
    pub trace: Trace,
    pub random: ChaCha8Rng,
    /// The nodes that have been heard from since their links last broke or went silent.
    pub linked: HashSet<PublicKey>,
    /// By committee and member, each with its pace.
    bundles: BTreeMap<(Prefix, PublicKey), (Bundle<Forwarded>, Duration)>,
    /// The pace of the last busy committee that was sent a request, and when that was.
    pub last_pace: Option<(Duration, Duration)>,
    session_mask: u64,
}

impl Outbox {
    pub fn new(me: PublicKey, mut random: ChaCha8Rng) -> Self {
        let session_mask =
            if rule("core.sessions_differ_by_start") { random.next_u64() % Session::FIRST_OWN } else { 0 };
        Self {
            me,
            outputs: Vec::new(),
            counters: Counters::default(),
            trace: Trace::default(),
            random,
            linked: HashSet::default(),
            bundles: BTreeMap::new(),
            last_pace: None,
            session_mask,
        }
    }

    /// Turns a session's number into the one that members know it by, and back. Every start numbers its sessions
    /// afresh, and a member may yet answer an earlier start's, with a page that is not for the new one's client.
    pub fn alias(&self, session: Session) -> Session {
        Session(session.0 ^ self.session_mask)
    }

    /// Whether a message to `node` needs no dial.
    pub fn is_linked(&self, node: PublicKey) -> bool {
        node == self.me || self.linked.contains(&node)
    }

    pub fn reply(&mut self, session: Session, reply: Reply) {
        self.outputs.push(Output::Reply(session, reply));
    }

    /// Notes the age of a page's first entry.
    pub fn time_page(&mut self, stage: Stage, page: &Page, wall: Time) {
        if let Some(run) = page.runs.first() {
            self.trace.note(stage, Duration::from_millis(wall.0.saturating_sub(run.time.0)));
        }
    }

    pub fn decline(&mut self, session: Session, tag: Tag, why: Decline) {
        self.reply(session, Reply::Declined { tag, why });
    }

    pub fn tell_member(&mut self, member: PublicKey, message: ToMember) {
        self.outputs.push(Output::Member(member, message));
    }

    pub fn tell_gateway(&mut self, gateway: PublicKey, message: ToGateway) {
        self.outputs.push(Output::Gateway(gateway, message));
    }

    /// Adds a request to the next bundle for `member`. Bundles for it are at least `pace` apart.
    pub fn forward(
        &mut self,
        (committee, member): (Prefix, PublicKey),
        ask: &Ask,
        pace: Duration,
        now: Duration,
    ) {
        let session = self.alias(ask.asker.session);
        if member == self.me {
            let ask = Ask { asker: Asker::direct(self.me, session), came_at: now, ..ask.clone() };
            return self.outputs.push(Output::Local(committee, ask));
        }
        let (bundle, gap) = self.bundles.entry((committee, member)).or_default();
        *gap = pace;
        if !pace.is_zero() {
            self.last_pace = Some((pace, now));
        }
        if bundle.push(Forwarded { session, request: ask.request() }, ask.bytes)
            && let Some(requests) = bundle.take(now, pace)
        {
            self.tell_member(member, ToMember::Ask { committee, requests });
        }
    }

    /// Drops what has not left for `member` yet, since it will be sent to another.
    pub fn recall(&mut self, committee: Prefix, member: PublicKey) {
        self.bundles.remove(&(committee, member));
    }

    pub fn send_bundles(&mut self, now: Duration) {
        self.bundles.retain(|&(committee, member), (bundle, pace)| {
            if let Some(requests) = bundle.take(now, *pace) {
                self.outputs.push(Output::Member(member, ToMember::Ask { committee, requests }));
            }
            !bundle.is_idle(now)
        });
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.bundles.values().filter_map(|(bundle, _)| bundle.deadline()).min()
    }
}

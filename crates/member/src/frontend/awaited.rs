//! A checked batch that somebody here is waiting for, and the answers that go out once it is certified.

use super::SignaturesDue;
use super::locate::Locator;
use crate::host::{Host, Recipient};
use crate::messages::batch::Batch;
use crate::messages::manifest::{Answer, Routed};
use crate::messages::peer::Message;
use crate::reads::{Range, Reading, Reason};
use keelway_feed::{Feed, Gateway, Grant, Limits, Publication, SiteId};
use keelway_flow::Stage;
use keelway_format::challenge::is_challenge;
use keelway_format::wire::{Judged, Query, Reply};
use keelway_format::{
    Action, Certificate, Certified, Charter, Frontier, Head, ItemTree, Page, PolicyPage, PublicKey, SealKey,
    Statement, Time,
};
use keelway_marks::{mark, rule};
use keelway_peer::{Outlook, Part, Reader, Terms, ToGateway};
use keelway_store::Growth;
use rand::RngExt;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub struct Awaited {
    pub statement: Statement,
    /// The members at the batch. Raft may have forgotten them by the time of its certificate.
    pub signers: Charter,
    pub tree: Arc<ItemTree>,
    pub batch: Batch,
    pub(super) due: SignaturesDue,
    pub(super) checked_at: Duration,
    /// See [`super::Manifest::latest`].
    pub(super) latest: Option<Time>,
    pub(super) answers: Vec<Routed>,
    /// By the section's place in the batch.
    pub(super) heads: BTreeMap<u32, Stated>,
}

/// The head of a section that is followed or asked about.
pub(super) struct Stated {
    head: Head,
    position: u32,
    tree: Frontier,
    terms: Terms,
    pub publication: Option<Publication>,
}

impl Awaited {
    /// Shows the feed the batch's sections, and subscribes the follows that the batch grants. The tips stand just after
    /// the batch. False if one of them is not at its section's end, which no honest leader brings about.
    pub(super) fn state_heads(&mut self, growths: &[Growth], feed: &mut Feed, host: &mut Host) -> bool {
        let mut asked: BTreeMap<u32, Vec<(PublicKey, Reader)>> = BTreeMap::new();
        for Routed { gateway, answer, .. } in &self.answers {
            if let Answer::Query { section, query, reader, .. } = answer {
                asked
                    .entry(*section)
                    .or_default()
                    .extend((*query == Query::Follow).then_some((*gateway, reader.map(|(key, _)| key))));
            }
        }
        if asked.is_empty() && feed.is_empty() {
            return true;
        }
        let has_change = |growth: &&Growth| {
            growth.policy.iter().any(|entry| matches!(entry.write.body.action, Action::Change(_)))
        };
        let changed: BTreeSet<_> = growths.iter().filter(has_change).map(|growth| growth.ns).collect();
        let mut items = 0;
        for (at, section) in (0..).zip(&self.batch.header.sections) {
            // A section states a verdict for each write, and then its head.
            items += section.writes() as u32 + 1;
            let (ns, follows) = (section.ns, asked.remove(&at));
            if follows.is_none() && !feed.has(ns) {
                continue;
            }
            let era = host.era_of(ns);
            let Some(tip) = host.spaces.tip(ns).filter(|tip| tip.log.size() + 1 == section.end()) else {
                return false;
            };
            let policy = tip.log.policy().filter(|policy| policy.deleted_at().is_none());
            let may_read =
                |reader: &Reader| policy.is_some_and(|policy| policy.may_read_in(era, reader.as_ref()));
            let (tree, is_public) = (tip.log.tree(), may_read(&None));
            let publication = feed.advance(ns, tree, changed.contains(&ns), host.tuning.fan_out, may_read);
            for (gateway, reader) in follows.iter().flatten().filter(|one| may_read(&one.1)) {
                let site = host.nodes.get(gateway).map(|info| SiteId::of(&info.site));
                let gateway = Gateway {
                    key: *gateway,
                    site: site.unwrap_or_default(),
                    is_own: *gateway == host.out.me,
                };
                for reader in [*reader].into_iter().chain(is_public.then_some(None)) {
                    feed.subscribe(gateway, ns, reader, tree, || SealKey(host.random.random()));
                }
            }
            if let Some(past) = feed.past(ns) {
                let open = policy.filter(|policy| !policy.awaits_owners(era));
                past.kept = open.map(|policy| (policy.floor(), policy.retention().max_age_ms));
            }
            if follows.is_some() || publication.is_some() {
                let (head, tree) = (tip.log.head(section.time), tree.clone());
                let terms = Terms {
                    era: self.statement.era(),
                    is_public,
                    latest: head.time,
                    has_few_gateways: false,
                };
                self.heads.insert(at, Stated { head, position: items - 1, tree, terms, publication });
            }
        }
        true
    }

    /// The gateways that would miss something if the batch were never certified.
    pub(super) fn gateways(&self, feed: &Feed) -> BTreeSet<PublicKey> {
        let mut gateways: BTreeSet<_> = self.answers.iter().map(|routed| routed.gateway).collect();
        for stated in self.heads.values() {
            if let Some(publication) = &stated.publication {
                gateways.extend(publication.gateways().chain(feed.gateways_of(stated.head.ns)));
            }
        }
        gateways
    }

    /// Sends the pages, and then the answers. The batch has been applied.
    pub(super) fn deliver(
        &mut self,
        certificate: &Arc<Certificate>,
        outlook: Outlook,
        (feed, locator): (&mut Feed, &mut Locator),
        host: &mut Host,
    ) {
        host.out.trace.ended(Stage::MemberCertify, self.checked_at, host.now.elapsed);
        let heads = self.publish(certificate, outlook, feed, host);
        let mut answers = std::mem::take(&mut self.answers);
        answers.sort_by_key(|routed| (routed.gateway, routed.session));
        for group in answers.chunk_by(|a, b| a.gateway == b.gateway) {
            self.send_receipts(group, certificate, outlook, host);
        }
        let (mut challenged, mut told) = (BTreeSet::new(), BTreeSet::new());
        for Routed { gateway, session, tag, answer } in answers {
            let to = Recipient { committee: self.statement.committee, gateway, session, tag };
            match answer {
                Answer::Verdict { .. } => {}
                Answer::Declined(why) => host.out.answer(to, Reply::Declined { tag, why }),
                Answer::Query { section, query, reader, aged } => {
                    let Some((head, stated)) = heads.get(&section).zip(self.heads.get(&section)) else {
                        continue;
                    };
                    if query == Query::Follow && told.insert((gateway, section)) {
                        let (ns, terms) = (head.item.ns, stated.terms);
                        let end = feed.past_of_subscriber(gateway, ns).and_then(|past| past.end.clone());
                        let grant = end.map(|(end, _)| Grant { end, terms, outlook, aged });
                        let resumes =
                            grant.and_then(|one| feed.backlogs.granted(gateway, one, host.now.elapsed));
                        let (key, retention) = (feed.key_of(gateway, ns), &host.upkeep.retention);
                        let floor = match feed.past(ns).and_then(|past| past.kept) {
                            Some((floor, None)) if !retention.is_inherited(ns) => {
                                Some(floor).max(retention.floor(ns))
                            }
                            _ => None,
                        };
                        host.out.send(
                            gateway,
                            Message::Gateway(ToGateway::Terms { ns, terms, key, resumes, floor }),
                        );
                    }
                    let shows_entries =
                        matches!(query, Query::Read { limit: 1.., .. } | Query::Policy { .. });
                    let may_have_expired = self.latest.zip(*reader).is_some_and(|(latest, (_, expires))| {
                        (head.item.time..latest).contains(&expires)
                            && rule("core.reads_heed_the_signers_clocks")
                    });
                    if may_have_expired && shows_entries && query != Query::TIME {
                        mark("core.token_may_have_expired_in_flight");
                        host.out.answer_busy(to);
                        continue;
                    }
                    if query == Query::Follow
                        && !stated.terms.is_public
                        && reader.is_some_and(|(_, until)| is_challenge(until))
                    {
                        challenged.insert((gateway, section));
                    }
                    let reader = reader.map(|(key, _)| key);
                    answer_query(to, (query, reader, aged), head.clone(), &stated.tree, locator, host);
                }
            }
        }
        // A grant does not say in which period its challenge holds, and a page does.
        for (gateway, section) in challenged.into_iter().filter(|_| rule("core.grants_tell_their_period")) {
            let (head, left) = (heads[&section].clone(), self.heads[&section].tree.clone());
            let page = Arc::new(Page { left, runs: Vec::new(), right: Vec::new(), head });
            let page = ToGateway::Page {
                page,
                terms: self.heads[&section].terms,
                part: Part::Live(Vec::new()),
                outlook,
            };
            host.out.send(gateway, Message::Gateway(page));
        }
    }

    /// Returns each stated head with its proof.
    fn publish(
        &mut self,
        certificate: &Arc<Certificate>,
        outlook: Outlook,
        feed: &mut Feed,
        host: &mut Host,
    ) -> BTreeMap<u32, Certified<Head>> {
        let limits =
            Limits { pulse_every: host.tuning.pulse_every, heavy_bytes_per_s: host.tuning.heavy_bytes_per_s };
        let (mut heads, when) = (BTreeMap::new(), (outlook, limits, host.now.elapsed));
        let sections: Vec<_> =
            if self.heads.is_empty() { Vec::new() } else { self.batch.sections().collect() };
        for (at, Stated { head, position, tree, terms, publication }) in &mut self.heads {
            let (proof, certificate) = (self.tree.prove([*position]), certificate.clone());
            let head = Certified { item: *head, position: *position, proof, certificate };
            terms.latest = terms.latest.max(self.latest.unwrap_or_default());
            let end = Arc::new(Page {
                left: tree.clone(),
                runs: Vec::new(),
                right: Vec::new(),
                head: head.clone(),
            });
            if let Some(past) = feed.past(head.item.ns) {
                past.end = Some((end.clone(), *terms));
            }
            if let Some(publication) = publication.take() {
                host.counters.pages_sent += publication.copies() as u64;
                let section = (self.batch.entries(sections[*at as usize]), &end, *terms);
                host.count_read(head.item.ns, || {
                    section.0.writes.len() * feed.gateways_of(head.item.ns).count()
                });
                let page = feed.publish(publication, section, when, |gateway, message| {
                    host.out.send(gateway, Message::Gateway(message));
                });
                page.inspect(|page| host.link.uplink.recent.keep(page, host.now.elapsed));
            }
            heads.insert(*at, head);
        }
        heads
    }

    /// Sends the verdicts among one gateway's answers, which are sorted by session.
    fn send_receipts(
        &self,
        answers: &[Routed],
        certificate: &Arc<Certificate>,
        outlook: Outlook,
        host: &mut Host,
    ) {
        let mut sessions = Vec::new();
        for group in answers.chunk_by(|a, b| a.session == b.session) {
            let mut verdicts: Vec<Judged> = Vec::with_capacity(group.len());
            for routed in group {
                // The positions are the leader's word, and a proof can be made only of ascending ones in the tree.
                if let Answer::Verdict { position, verdict } = routed.answer
                    && position < self.tree.items()
                    && verdicts.last().is_none_or(|last| last.position < position)
                {
                    verdicts.push(Judged { tag: routed.tag, position, verdict });
                }
            }
            if !verdicts.is_empty() {
                let proof = self.tree.prove(verdicts.iter().map(|judged| judged.position));
                sessions.push((group[0].session, verdicts, proof));
            }
        }
        if !sessions.is_empty() {
            let receipts = ToGateway::Receipts { certificate: certificate.clone(), outlook, sessions };
            host.out.send(answers[0].gateway, Message::Gateway(receipts));
        }
    }
}

fn answer_query(
    to: Recipient,
    (query, reader, aged): (Query, Reader, Time),
    head: Certified<Head>,
    tree: &Frontier,
    locator: &mut Locator,
    host: &mut Host,
) {
    let stated = head.item;
    let reading = match query {
        Query::Read { from, limit: limit @ 1.. } if from.max(1) <= stated.size => {
            // A node shows a token in its own name for nothing else.
            let reason = if to.session.is_own() && reader.is_some() { Reason::Arrears } else { Reason::Read };
            Reading::Page {
                to,
                range: Range {
                    head,
                    tree: tree.clone(),
                    from: from.max(1),
                    limit,
                    max_bytes: host.page_bytes_for(to.gateway),
                    reason,
                    aged,
                },
            }
        }
        Query::Policy { from } if from > stated.size => {
            let page = Arc::new(PolicyPage { entries: Vec::new(), more: false, head });
            return host.out.answer(to, Reply::Policy { tag: to.tag, page });
        }
        Query::Policy { from } => Reading::Policy { to, head, from },
        Query::Read { .. } | Query::Follow => {
            let page = Arc::new(Page { left: tree.clone(), runs: Vec::new(), right: Vec::new(), head });
            return host.out.answer(to, Reply::Page { tag: to.tag, page });
        }
        Query::Locate | Query::LocateAfter(_) => return locator.push(to, query, &head, host),
        Query::Decree { .. } | Query::ReadOn { .. } | Query::Fill { .. } => {
            return host
                .out
                .answer(to, Reply::Declined { tag: to.tag, why: keelway_format::Decline::Unavailable });
        }
    };
    if !host.reads.has_room_for_reader(stated.ns) {
        return host.out.answer_busy(to);
    }
    let epoch = host.epoch_of(&stated);
    host.reads.push(epoch, reading);
}

//! One committee that orders every namespace, with no replication and no disk.

use keelway_format::wire::{Judged, Location, Query, Reply, Tag, Verdicts};
use keelway_format::*;
use keelway_log::{Decision, Known, Log};
use std::{collections::BTreeMap, sync::Arc};

pub fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn node(number: u32) -> NodeInfo {
    NodeInfo {
        key: key(100 + number as u8).public(),
        disk: DiskId::default(),
        name: String::new(),
        operator: PublicKey::default(),
        site: String::new(),
        address: String::new(),
        url: format!("member{number}"),
    }
}

#[derive(Clone)]
pub struct Committee {
    pub founding: Arc<FirstPolicy>,
    pub time: Time,
    pub chain: Vec<Handover>,
    pub leader: u32,
    pub decrees: BTreeMap<Era, Arc<DecreeProof>>,
    charter: Charter,
    logs: BTreeMap<NsId, (Log, Vec<Entry>)>,
    ids: BTreeMap<(NsId, IdKey), Seen>,
}

impl Committee {
    pub fn new(time: Time) -> Self {
        let genesis = Genesis {
            settings: NetworkSettings { members: 3, own_committees: false, tickets: false },
            operators: Vec::new(),
            nodes: (0..3).map(node).collect(),
            committees: vec![(Prefix::default(), vec![0, 1, 2])],
        };
        let plain = FirstPolicy::plain(NsId::default(), key(0).public(), "roster");
        let founding = Arc::new(FirstPolicy { network: Network::Founding(Box::new(genesis)), ..plain });
        let charter = Directory::new(founding.clone()).unwrap().owner(NsId::default()).clone();
        Self {
            founding,
            time,
            chain: Vec::new(),
            leader: 0,
            decrees: BTreeMap::new(),
            charter,
            logs: BTreeMap::new(),
            ids: BTreeMap::new(),
        }
    }

    pub fn entries(&self, ns: NsId) -> &[Entry] {
        self.logs.get(&ns).map_or(&[], |(_, entries)| entries)
    }

    /// Hands the committee over to three new members.
    pub fn replace_members(&mut self) {
        self.move_by(3);
    }

    /// Goes back to the founding members, as a restore does, and hands over to others under the same generations.
    pub fn move_elsewhere(&mut self) {
        self.charter = Directory::new(self.founding.clone()).unwrap().owner(NsId::default()).clone();
        (self.chain, self.leader) = (Vec::new(), 0);
        self.move_by(6);
    }

    /// The steward decrees three new members, who start from this copy.
    pub fn recovered(mut self, era: Era) -> Self {
        self.leader = 20 * era % 150;
        let seat = |number| (Member { number, node: node(number).key, disk: DiskId::default() }, [0; 16]);
        let members = (self.leader..self.leader + 3).map(seat).collect();
        let new = Decreed { committee: Prefix::default(), keeps: Vec::new(), members, seed: Hash::default() };
        (self.charter, self.chain) = (new.charter(era), Vec::new());
        let decree = Decree { era, lost: Vec::new(), courier: key(0).public(), committees: vec![new] };
        let id = WriteId::from_text("decree", Time(0));
        let write = Body::new(self.founding.id(), id, decree.action()).sign(&key(0));
        self.decrees.insert(era, Arc::new(DecreeProof { rotations: Vec::new(), write }));
        self
    }

    fn move_by(&mut self, seats: u32) {
        let seat =
            |old: &Member| Member { number: old.number + seats, node: node(old.number + seats).key, ..*old };
        let members: Vec<Member> = self.charter.members.iter().map(seat).collect();
        for outgoing in [self.charter.members.clone(), Vec::new()] {
            let generation = self.charter.generation + 1;
            self.charter = Charter { generation, members: members.clone(), outgoing, ..self.charter };
            self.chain.push(self.certified(self.charter.clone()));
        }
        self.leader += seats;
    }

    /// One batch: the replies to the writes, and a live page for each namespace that grew.
    pub fn judge(&mut self, writes: Vec<(Tag, Write)>) -> (Vec<Reply>, Vec<Arc<Page>>) {
        let (mut replies, mut verdicts, mut leaves) = (Vec::new(), Vec::new(), Vec::new());
        let mut grown = BTreeMap::new();
        for (tag, write) in writes {
            let (ns, write) = (write.body.ns, Hashed::new(write));
            if let [Err(why)] = check_writes([&write].into_iter())[..] {
                replies.push(Reply::Declined { tag, why: Decline::Invalid(why) });
                continue;
            }
            let network = self.founding.id();
            let (log, entries) = self.logs.entry(ns).or_insert_with(|| (Log::new(network, ns), Vec::new()));
            let predecessor = write.after.is_none_or(|key| self.ids.contains_key(&(ns, key)));
            let known = Known { own: self.ids.get(&(ns, write.id_key())).copied(), predecessor };
            let verdict = match log.in_era(self.charter.era(), &write, log.judge(&write, self.time, known)) {
                Decision::Accept if let Some(why) = log.other_era(&write) => {
                    replies.push(Reply::Declined { tag, why: Decline::NotYet(why) });
                    continue;
                }
                Decision::Accept => {
                    let seq = log.append(&write, self.time, |_, _| {});
                    self.ids.extend(write.rows_at(seq).map(|(key, seen)| ((ns, key), seen)));
                    write.write.clone().for_each_entry(|write| {
                        entries.push(Entry { seq: entries.len() as Seq + 1, time: self.time, write })
                    });
                    grown.entry(ns).or_insert(seq);
                    Verdict::Saved(seq)
                }
                Decision::Final(verdict) => verdict,
                Decision::NotYet(why) => {
                    replies.push(Reply::Declined { tag, why: Decline::NotYet(why) });
                    continue;
                }
            };
            verdicts.push(Judged { tag, position: leaves.len() as u32, verdict });
            leaves.push(Receipt { ns, write: write.hash, verdict }.leaf());
        }
        if !verdicts.is_empty() {
            let tree = ItemTree::new(leaves);
            let proof = tree.prove(0..verdicts.len() as u32);
            replies.push(Reply::Verdicts(Verdicts { verdicts, proof, certificate: self.certificate(&tree) }));
        }
        (replies, grown.into_iter().map(|(ns, from)| self.page(ns, from, u32::MAX)).collect())
    }

    pub fn answer(&self, tag: Tag, ns: NsId, token: Option<Token>, query: Query) -> Reply {
        let policy = self.logs.get(&ns).and_then(|(log, _)| log.policy());
        let floor = policy.map(|policy| policy.floor());
        let in_time = self.time..=self.time.plus_ms(limits::TOKEN_AHEAD_MS);
        let token = token.map(|token| token.sent_with(query));
        let reader = token.filter(|token| token.claim(ns).holds()).map(|token| token.key);
        match query {
            Query::ReadOn { .. } | Query::Fill { .. } => self.answer(tag, ns, token, query.plain()),
            Query::Decree { era } => match self.decrees.get(&if era == 0 { self.charter.era() } else { era })
            {
                Some(proof) => Reply::Decree { tag, proof: proof.clone() },
                None => Reply::Declined { tag, why: Decline::Unavailable },
            },
            Query::Locate | Query::LocateAfter(_) => {
                let members = self.charter.members.iter().map(|member| node(member.number)).collect();
                let (chain, leader, size) =
                    (self.chain.clone(), node(self.leader).key, self.head(ns).item.size);
                Reply::Located { tag, location: Box::new(Location { chain, leader, members, size }) }
            }
            Query::Follow if policy.is_none() => {
                Reply::Declined { tag, why: Decline::NotYet(NotYet::NoNamespace) }
            }
            _ if token.is_some_and(|token| !in_time.contains(&token.expires)) => {
                Reply::Declined { tag, why: Decline::TokenTime { now: self.time } }
            }
            _ if query != Query::TIME && policy.is_some_and(|policy| !policy.may_read(reader.as_ref())) => {
                Reply::Declined { tag, why: Decline::NotReader }
            }
            _ if policy.is_some_and(|policy| !policy.may_read_in(self.charter.era(), reader.as_ref()))
                && query != Query::TIME =>
            {
                Reply::Declined { tag, why: Decline::NotYet(NotYet::Frozen { era: self.charter.era() }) }
            }
            Query::Read { from, limit: 1.. } if let Some(floor) = floor.filter(|floor| from < *floor) => {
                Reply::Declined { tag, why: Decline::Trimmed { floor } }
            }
            Query::Read { from, limit } => Reply::Page { tag, page: self.page(ns, from, limit) },
            Query::Follow => Reply::Page { tag, page: self.page(ns, 1, 0) },
            Query::Policy { from } => {
                let mut rest =
                    self.entries(ns).iter().filter(|e| e.seq >= from && e.write.body.action.is_policy());
                let entries = rest.by_ref().take(2).cloned().collect();
                Reply::Policy {
                    tag,
                    page: Arc::new(PolicyPage { entries, more: rest.next().is_some(), head: self.head(ns) }),
                }
            }
        }
    }

    pub fn page(&self, ns: NsId, from: Seq, limit: u32) -> Arc<Page> {
        let all = self.entries(ns);
        let start = if limit == 0 { all.len() } else { all.len().min(from as usize - 1) };
        let end = all.len().min(start + limit as usize);
        let end = all[start..end].last().and_then(Entry::batch).map_or(end, |batch| *batch.end() as usize);
        let tree = |entries: &[Entry]| {
            let mut tree = Frontier::default();
            entries.iter().for_each(|entry| tree.push(entry.leaf()));
            tree
        };
        let root = |s: Subtree| tree(&all[(s.index << s.level) as usize..][..1 << s.level]).root();
        let writes = all[start..end].chunk_by(|entry, _| entry.seq < *entry.span().end());
        Arc::new(Page {
            left: tree(&all[..start]),
            runs: writes.map(|entries| Run::of(entries[0].time, [&entries[0].write])).collect(),
            right: subtrees(end as u64, all.len() as u64).map(root).collect(),
            head: self.head(ns),
        })
    }

    fn head(&self, ns: NsId) -> Certified<Head> {
        let absent = Log::new(self.founding.id(), ns);
        self.certified(self.logs.get(&ns).map_or(&absent, |(log, _)| log).head(self.time))
    }

    fn certified<T: Item>(&self, item: T) -> Certified<T> {
        let tree = ItemTree::new(vec![Hash::default(), item.leaf()]);
        Certified { item, position: 1, proof: tree.prove([1]), certificate: self.certificate(&tree) }
    }

    fn certificate(&self, tree: &ItemTree) -> Arc<Certificate> {
        let Charter { committee, generation, .. } = self.charter;
        let index = u64::from_le_bytes(tree.root().short());
        let statement = Statement { committee, generation, term: 1, index, root: tree.root() };
        let digest = statement.digest(self.founding.id());
        let majorities = self.charter.outgoing.iter().take(2).chain(self.charter.members.iter().take(2));
        let sign =
            |member: &Member| (member.number, key(100 + member.number as u8).sign(Purpose::Batch, &digest));
        Arc::new(Certificate { statement, signatures: majorities.map(sign).collect() })
    }
}

//! Finds the nodes, asks each what it holds, and judges which committees have lost their majority.

use crate::error::{Error, Named};
use crate::network::{Caller, Network};
use keelway_format::recovery::{Seat, Survey};
use keelway_format::{Charter, Directory, Era, Member, NodeInfo, Prefix, PublicKey, era_of};
use keelway_roster::{Roster, Standing};
use std::collections::{BTreeMap, BTreeSet};

/// The most nodes or URLs that one round of questions may add.
const NEWS_PER_ROUND: usize = 16_384;

pub(super) struct Inquest {
    /// Every node that is known, at the address where it answered if it did.
    pub nodes: BTreeMap<PublicKey, NodeInfo>,
    pub retired: BTreeSet<PublicKey>,
    /// Those that answered.
    pub surveys: BTreeMap<PublicKey, Survey>,
}

impl Inquest {
    /// Asks the nodes in `roster`. Unless that is current, it also asks those that they list, and so on.
    ///
    /// Seeds are sent to where a node has answered. So a URL that another node lists counts only if its own node
    /// lists it too.
    pub fn hold(
        caller: &mut Caller<impl Network>,
        (roster, is_current): (&Roster, bool),
        urls: &[(String, String)],
    ) -> Result<Self, Error> {
        let retired = roster.nodes.values().filter(|one| one.standing == Standing::Retired);
        let mut inquest = Self {
            nodes: roster.nodes.iter().map(|(key, listing)| (*key, listing.info.clone())).collect(),
            retired: retired.map(|one| one.info.key).collect(),
            surveys: BTreeMap::new(),
        };
        for (name, url) in urls {
            let node = inquest.nodes.get_mut(&inquest.find(name)?);
            node.ok_or_else(|| Error::NoSuchNode(name.clone()))?.url.clone_from(url);
        }
        let mut asked = Vec::from_iter(inquest.nodes.values().cloned());
        let mut tried = BTreeSet::from_iter(asked.iter().map(|node| (node.key, node.url.clone())));
        let mut believed = tried.clone();
        while !asked.is_empty() {
            let surveys = caller.survey(&Vec::from_iter(&asked))?;
            let answered =
                Vec::from_iter(asked.iter().zip(surveys).filter_map(|(node, survey)| Some((node, survey?))));
            let mut news = Vec::new();
            caller.books(
                &Vec::from_iter(answered.iter().map(|(node, _)| *node).filter(|_| !is_current)),
                |by, node| {
                    let place = (node.key, node.url.clone());
                    believed.extend((by == node.key && tried.contains(&place)).then(|| place.clone()));
                    if news.len() < NEWS_PER_ROUND && tried.insert(place) {
                        inquest.nodes.entry(node.key).or_insert_with(|| node.clone());
                        news.push(node);
                    }
                },
            )?;
            for (node, survey) in answered {
                if believed.contains(&(node.key, node.url.clone())) {
                    inquest.nodes.entry(node.key).and_modify(|known| known.url.clone_from(&node.url));
                    inquest.surveys.insert(node.key, survey);
                }
            }
            news.retain(|node| !inquest.surveys.contains_key(&node.key));
            asked = news;
        }
        Ok(inquest)
    }

    /// The node with this key, or this name in any letter case. A retired node's name may have been taken since.
    pub fn find(&self, text: &str) -> Result<PublicKey, Error> {
        let named = self.nodes.values().filter(|node| node.name.eq_ignore_ascii_case(text));
        let by_name = named.min_by_key(|node| self.retired.contains(&node.key)).map(|node| node.key);
        text.parse().ok().or(by_name).ok_or_else(|| Error::NoSuchNode(text.into()))
    }

    pub fn name(&self, keys: impl IntoIterator<Item = PublicKey>) -> Named {
        let name =
            |key: PublicKey| self.nodes.get(&key).map_or_else(|| key.to_string(), |node| node.name.clone());
        Named(keys.into_iter().map(|key| (key, name(key))).collect())
    }

    pub fn answering(&self) -> impl Iterator<Item = (&NodeInfo, &Survey)> {
        self.surveys.iter().map(|(key, survey)| (&self.nodes[key], survey))
    }

    /// The committees that have a leader, with their eras.
    pub fn led(&self) -> BTreeSet<(Prefix, Era)> {
        let seats = self.surveys.values().flat_map(|survey| &survey.seats);
        seats.filter(|seat| seat.leads).map(|seat| (seat.committee, era_of(seat.generation))).collect()
    }

    /// The living committees that would not start by themselves, even if the roster answered.
    ///
    /// One starts if a majority of its latest charter answers with data that is no copy, and the best of those logs
    /// reaches every move and birth that the committee is known to have certified.
    pub fn harmed(&self, directory: &Directory) -> BTreeSet<Prefix> {
        let mut certified = BTreeMap::<_, u64>::new();
        for signed in directory.handovers().map(|handover| handover.certificate.statement) {
            let last = certified.entry((signed.committee, signed.era())).or_default();
            *last = signed.index.max(*last);
        }
        let seats =
            self.surveys.iter().flat_map(|(node, survey)| survey.seats.iter().map(move |seat| (node, seat)));
        let seats: BTreeMap<_, &Seat> = seats.map(|(node, seat)| ((seat.committee, *node), seat)).collect();
        let starts = |charter: &Charter| {
            let sound = |member: &Member| {
                let seat = seats.get(&(charter.committee, member.node))?;
                let is_member = seat.member == *member && era_of(seat.generation) == charter.era();
                (is_member && seat.last_index > 0 && !seat.is_copy).then_some(seat)
            };
            let last = certified.get(&(charter.committee, charter.era())).copied().unwrap_or(0);
            let reaches = |seat: &&Seat| seat.last_index >= last && seat.generation >= charter.generation;
            charter.is_majority(|member| sound(member).is_some())
                && charter.everyone().filter_map(sound).any(reaches)
        };
        directory.charters().filter(|charter| !starts(charter)).map(|charter| charter.committee).collect()
    }
}

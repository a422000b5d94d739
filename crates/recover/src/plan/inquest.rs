//! Finds the nodes, asks each what it holds, and judges which committees have lost their majority.

use crate::error::{Error, Named};
use crate::network::{Caller, Network};
use keelway_format::recovery::{Seat, Survey};
use keelway_format::{Charter, Directory, Era, Member, NodeInfo, Prefix, PublicKey, era_of};
use keelway_marks::rule;
use keelway_roster::{Roster, Standing};
use std::collections::{BTreeMap, BTreeSet};

/// The most nodes or URLs that one round of questions may add.
const NEWS_PER_ROUND: usize = 16_384;

pub(super) struct Inquest {
    /// Every node that is known, at the address where it answered if it did.
    pub nodes: BTreeMap<PublicKey, NodeInfo>,
    pub retired: BTreeSet<PublicKey>,
    /// The others that some nodes list as retired, each with those nodes. Nothing proves it.
    pub said_retired: BTreeMap<PublicKey, Vec<PublicKey>>,
    /// Those that answered.
    pub surveys: BTreeMap<PublicKey, Survey>,
    /// The keys that the roster has replaced, each with the last that its node has had.
    pub heirs: BTreeMap<PublicKey, PublicKey>,
    /// Every URL that some source has for each node.
    tried: BTreeSet<(PublicKey, String)>,
}

impl Inquest {
    /// Asks the nodes in `roster`, and those that are silent again at `urls`. Unless the roster is current, it also asks
    /// the nodes that they list, and so on. `leads` count as if a node had listed them.
    ///
    /// Seeds are sent to where a node has answered. So a URL that another node lists counts only if its own node
    /// lists it too, or if `roster` lacks that node, which then gets no seat and no seed.
    pub fn hold(
        caller: &mut Caller<impl Network>,
        (roster, is_current): (&Roster, bool),
        urls: &[(String, String)],
        leads: Vec<(PublicKey, String)>,
    ) -> Result<Self, Error> {
        let retired = roster.nodes.values().filter(|one| one.standing == Standing::Retired);
        let mut inquest = Self {
            nodes: roster.nodes.iter().map(|(key, listing)| (*key, listing.info.clone())).collect(),
            retired: retired.map(|one| one.info.key).collect(),
            said_retired: BTreeMap::new(),
            heirs: heirs_in(roster),
            surveys: BTreeMap::new(),
            tried: BTreeSet::new(),
        };
        let mut given = Vec::new();
        for (node, url) in urls {
            given.extend(inquest.find(node)?.into_iter().map(|key| stranger(key, url)));
        }
        let mut asked = Vec::from_iter(inquest.nodes.values().cloned());
        let mut tried = BTreeSet::from_iter(asked.iter().map(place));
        let mut believed = BTreeSet::from_iter(asked.iter().chain(&given).map(place));
        given.retain(|node| tried.insert(place(node)));
        let mut untried = given.clone();
        let leads = leads.iter().take(NEWS_PER_ROUND).map(|(key, url)| stranger(*key, url));
        untried.extend(leads.filter(|node| tried.insert(place(node))));
        while !asked.is_empty() {
            let surveys = asked.iter().zip(caller.survey(&Vec::from_iter(&asked))?);
            let answered = Vec::from_iter(surveys.filter_map(|(node, survey)| Some((node, survey?))));
            let mut news = std::mem::take(&mut untried);
            let listers = Vec::from_iter(answered.iter().map(|(node, _)| *node).filter(|_| !is_current));
            caller.books(&listers, |by, node, is_retired| {
                if is_retired && roster.nodes.contains_key(&node.key) && !inquest.retired.contains(&node.key)
                {
                    inquest.said_retired.entry(node.key).or_default().push(by);
                }
                if news.len() < NEWS_PER_ROUND {
                    believed.extend((by == node.key).then(|| place(&node)));
                    inquest.nodes.entry(node.key).or_insert_with(|| node.clone());
                    news.extend(tried.insert(place(&node)).then_some(node));
                }
            })?;
            let counts = |node: &NodeInfo| {
                believed.contains(&place(node))
                    || (!roster.nodes.contains_key(&node.key) && rule("recover.unlisted_nodes_are_heard"))
            };
            for (node, survey) in answered.into_iter().filter(|(node, _)| counts(node)) {
                inquest.nodes.entry(node.key).or_insert_with(|| node.clone()).url.clone_from(&node.url);
                inquest.surveys.insert(node.key, survey);
            }
            news.retain(|node| !inquest.surveys.contains_key(&node.key));
            asked = news;
        }
        given.into_iter().for_each(|node| _ = inquest.nodes.entry(node.key).or_insert(node));
        Ok(Self { tried, ..inquest })
    }

    /// A URL that names no key stands for whichever node is there.
    pub fn has_tried(&self, url: &str) -> bool {
        let (place, key) = split(url);
        self.tried
            .iter()
            .map(|(_, tried)| split(tried))
            .any(|tried| tried.0 == place && (key.is_empty() || tried.1 == key))
    }

    /// This key, or all the keys of the only node with this name in any letter case. A retired node's name may have been
    /// taken since.
    pub fn find(&self, text: &str) -> Result<Vec<PublicKey>, Error> {
        if let Ok(key) = text.parse() {
            return Ok(vec![key]);
        }
        let describe = |node: &&NodeInfo| {
            let state = if self.retired.contains(&node.key) { "retired, " } else { "" };
            format!("{} ({state}at {})", node.key.printed(), node.url)
        };
        match &Vec::from_iter(self.nodes.values().filter(|node| node.name.eq_ignore_ascii_case(text)))[..] {
            [] => Err(Error::NoSuchNode(text.into())),
            all @ [first, ..]
                if all.iter().all(|node| self.are_one(node.key, first.key) || node.disk == first.disk) =>
            {
                Ok(all.iter().map(|node| node.key).collect())
            }
            several => Err(Error::Namesakes(text.into(), several.iter().map(describe).collect())),
        }
    }

    /// Whether these are keys of one node.
    pub fn are_one(&self, one: PublicKey, other: PublicKey) -> bool {
        let last = |key| self.heirs.get(&key).copied().unwrap_or(key);
        last(one) == last(other)
    }

    /// A name that several nodes have comes with the key.
    pub fn name(&self, keys: impl IntoIterator<Item = PublicKey>) -> Named {
        let name = |key: PublicKey| match self.nodes.get(&key) {
            Some(node) if self.heirs.contains_key(&key) => format!("{} (a former key)", node.name),
            Some(node) if self.find(&node.name).is_ok() => node.name.clone(),
            Some(node) => format!("{} ({})", node.name, key.printed()),
            None => key.to_string(),
        };
        Named(keys.into_iter().map(|key| (key, name(key))).collect())
    }

    pub fn answering(&self) -> impl Iterator<Item = (&NodeInfo, &Survey)> {
        self.surveys.iter().map(|(key, survey)| (&self.nodes[key], survey))
    }

    /// The living committees that would not start by themselves, even if the roster answered.
    ///
    /// One starts if a majority of its latest charter answers with data that is no copy, and the best of those logs
    /// reaches every move and birth that the committee is known to have certified. A log that ends in a later move
    /// needs such a majority of its incoming members too.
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
            let with_data = |member: &Member| {
                let seat = *seats.get(&(charter.committee, member.node))?;
                let is_member = seat.member == *member && era_of(seat.generation) == charter.era();
                (is_member && seat.last_index > 0 && !seat.is_copy).then_some(seat)
            };
            let can_elect = |Seat { incoming, generation, .. }: &&Seat| {
                2 * incoming.iter().filter_map(with_data).count() > incoming.len()
                    || incoming.is_empty()
                    || *generation <= charter.generation
                    || !rule("recover.uncertified_moves_count")
            };
            let sound = |member: &Member| with_data(member).filter(can_elect);
            let last = certified.get(&(charter.committee, charter.era())).copied().unwrap_or(0);
            let reaches = |seat: &Seat| seat.last_index >= last && seat.generation >= charter.generation;
            let is_seated = |member: &Member| {
                seats.get(&(charter.committee, member.node)).is_some_and(|seat| seat.member == *member)
            };
            let is_whole = charter.everyone().all(is_seated);
            charter.is_majority(|member| sound(member).is_some_and(|seat| is_whole || !seat.has_arrived))
                && charter.everyone().filter_map(sound).any(reaches)
        };
        directory.charters().filter(|charter| !starts(charter)).map(|charter| charter.committee).collect()
    }
}

/// The committees that have a leader, with their eras. An idle leader may not know that its members have lost their
/// disks, so it counts only if a majority of them may still have theirs.
pub(crate) fn led(surveys: &BTreeMap<PublicKey, Survey>, directory: &Directory) -> BTreeSet<(Prefix, Era)> {
    let has_disk =
        |member: &Member| surveys.get(&member.node).is_none_or(|survey| survey.disk == member.disk);
    let has_majority = |seat: &&Seat| {
        let charter = directory.charter(&seat.committee, seat.generation);
        charter.is_none_or(|charter| charter.is_majority(has_disk))
            || !rule("recover.leaders_need_their_disks")
    };
    let leaders =
        surveys.values().flat_map(|survey| &survey.seats).filter(|seat| seat.leads).filter(has_majority);
    leaders.map(|seat| (seat.committee, era_of(seat.generation))).collect()
}

pub(super) fn heirs_in(roster: &Roster) -> BTreeMap<PublicKey, PublicKey> {
    roster.successions.nodes.keys().filter_map(|key| Some((*key, roster.heir(*key)?))).collect()
}

fn place(node: &NodeInfo) -> (PublicKey, String) {
    (node.key, node.url.clone())
}

/// A URL's place, and the key that it names, if any.
fn split(url: &str) -> (&str, &str) {
    let (place, key) = url.split_once('#').unwrap_or((url, ""));
    (place.trim_end_matches('/'), key)
}

/// A node of which only a key and a URL are known.
fn stranger(key: PublicKey, url: &str) -> NodeInfo {
    let (disk, operator, site, address) = Default::default();
    NodeInfo { key, disk, name: key.to_string(), operator, site, address, url: url.into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_without_a_key_is_tried_with_any() {
        let (nodes, retired, said_retired, surveys, heirs) = Default::default();
        let tried = [(PublicKey::default(), "https://a:1#one".into())].into();
        let inquest = Inquest { nodes, retired, said_retired, surveys, heirs, tried };
        let urls = ["https://a:1/", "https://a:1/#one", "https://a:1#two", "https://a:2"];
        assert_eq!(urls.map(|url| inquest.has_tried(url)), [true, true, false, false]);
    }

    #[test]
    fn a_node_whose_name_was_taken_is_named_with_its_key() {
        let [old, new] = [1, 2].map(|byte| PublicKey([byte; 32]));
        let nodes = [old, new]
            .map(|key| {
                (
                    key,
                    NodeInfo {
                        name: "n3".into(),
                        disk: keelway_format::DiskId([key.0[0]; 16]),
                        ..stranger(key, "")
                    },
                )
            })
            .into();
        let (said_retired, surveys, heirs, tried) = Default::default();
        let mut inquest = Inquest { nodes, retired: [old].into(), said_retired, surveys, heirs, tried };
        assert_eq!(inquest.name([old]).to_string(), format!("n3 ({})", old.printed()));
        assert!(inquest.find("n3").is_err());
        inquest.heirs.insert(old, new);
        assert_eq!(inquest.find("n3").unwrap(), [old, new]);
    }
}

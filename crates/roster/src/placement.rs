//! Which nodes a committee should sit on. Each committee asks for itself, so there is no master.
//!
//! In order of weight: members come from distinct operators, sit in the sites that their namespace
//! prefers, give no site a majority, and are the least loaded. A member that is fit to stay is
//! swapped only for a strict gain, so committees come to rest. One that must go stays until there is
//! a node to take its seat, so a committee never shrinks by accident.

use crate::Site;
use keelway_format::{NodeInfo, NsId, Prefix, PublicKey};

/// Rounding the committees up to a power of two gives a node up to twice as many.
const MIN_SEATS_PER_NODE: usize = 4;
/// The most members that are swapped together for one gain, and the most swaps that the search for them weighs.
const MOST_SWAPS: usize = 4;
const MOST_TRIES: usize = 4096;

/// How many bits long the prefixes of a network with this many serving nodes should be.
pub fn prefix_bits(nodes: usize, members: usize) -> u16 {
    if nodes <= members {
        return 0;
    }
    (MIN_SEATS_PER_NODE * nodes).div_ceil(members.max(1)).next_power_of_two().ilog2() as u16
}

/// The next prefix for `committee` to carve out, if it owns more IDs than one of `bits` bits would.
/// Each split gives away the upper half of what is left.
pub fn next_split(committee: Prefix, bits: u16, is_carved: impl Fn(&Prefix) -> bool) -> Option<Prefix> {
    let upper_half = |bit: u16| {
        let mut id: NsId = *committee.ids().start();
        id.0[usize::from(bit / 8)] |= 0x80 >> (bit % 8);
        Prefix::of(id, bit + 1)
    };
    (committee.bit_len()..bits.min(Prefix::WHOLE_ID_BITS)).map(upper_half).find(|half| !is_carved(half))
}

/// How badly a set of members is spread. Less is better, and the first field weighs most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Flaws {
    /// Pairs of members with one operator.
    pub colleagues: usize,
    /// Members outside the preferred sites.
    pub outside: usize,
    /// Members that a site holds beyond a minority, each weighing more than the one before.
    pub past_minority: usize,
}

impl Flaws {
    /// The flaws of `members`, as the whole or a part of a committee of `size`.
    pub fn of<'a>(
        members: impl Iterator<Item = &'a NodeInfo> + Clone,
        size: usize,
        sites: &[String],
    ) -> Self {
        let mut flaws = Self::default();
        for (at, node) in members.clone().enumerate() {
            let before = || members.clone().take(at);
            flaws.colleagues += before().filter(|other| other.operator == node.operator).count();
            flaws.outside +=
                usize::from(!sites.is_empty() && !sites.iter().any(|site| Site(site) == Site(&node.site)));
            let at_site = 1 + before().filter(|other| Site(&other.site) == Site(&node.site)).count();
            flaws.past_minority += at_site.saturating_sub(size / 2);
        }
        flaws
    }

    fn mends_any_of(self, other: Self) -> bool {
        self.colleagues < other.colleagues
            || self.outside < other.outside
            || self.past_minority < other.past_minority
    }
}

/// A member, or a node that could become one.
#[derive(Clone, Copy, Debug)]
pub struct Seat<'a> {
    pub node: &'a NodeInfo,
    /// In any unit, the same for all.
    pub load: u32,
    /// A member that must go, or a candidate that is only for replacing one.
    pub reluctant: bool,
    /// A member that does not help just now. A committee that shrinks lets it go first.
    pub is_absent: bool,
    /// A candidate that has had no room for this committee. Any other comes first, however the members are then spread.
    pub is_outgrown: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Wishes<'a> {
    pub size: usize,
    /// None are preferred if it is empty.
    pub sites: &'a [String],
    /// Whether to swap members for fewer [`Flaws`].
    pub spread: bool,
    /// Whether to swap members for nodes whose load is lower by this much, which is 1 or more.
    pub load_gap: Option<u32>,
    /// Whether an operator chose the members. Any that growth has added come after those, and go first.
    pub is_chosen: bool,
    /// Breaks ties, so that committees with different salts choose different nodes.
    pub salt: u64,
    /// The most seats that each of these operators may have. See [`lower_cap`].
    pub caps: &'a [(PublicKey, usize)],
}

/// Notes that a plan gives `operator` [too much](crate::shares) with so many `seats`, so that the next gives it fewer.
/// Returns false if that has been tried.
pub fn lower_cap(caps: &mut Vec<(PublicKey, usize)>, operator: PublicKey, seats: usize) -> bool {
    let is_new = seats > 0 && caps.iter().all(|(capped, cap)| *capped != operator || *cap >= seats);
    caps.extend(is_new.then(|| (operator, seats - 1)));
    is_new
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    pub members: Vec<PublicKey>,
    /// Those among them that come from the candidates.
    pub newcomers: Vec<PublicKey>,
}

/// Better members than the present ones, if there are any. A member's own node may be a candidate
/// for its seat, as it is once it has a new disk.
pub fn plan(members: &[Seat], candidates: &[Seat], wishes: Wishes) -> Option<Plan> {
    let mut draft = Draft { seats: members.to_vec(), newcomers: Vec::new(), candidates, wishes };
    draft.shrink();
    for at in 0..draft.seats.len() {
        let Seat { node, reluctant, .. } = draft.seats[at];
        if reluctant || (members.len() > draft.seats.len() && !wishes.is_chosen && draft.is_capped(at, node))
        {
            draft.fill(at, |_, _| true);
        }
    }
    draft.grow();
    let mut heaviest_first: Vec<usize> = (0..draft.seats.len()).collect();
    heaviest_first.sort_by_key(|at| std::cmp::Reverse(draft.seats[*at].load));
    for at in heaviest_first {
        let (flaws, load) = (draft.flaws(None, None), draft.seats[at].load);
        let is_lighter =
            |other: &Seat| wishes.load_gap.is_some_and(|gap| other.load.saturating_add(gap) <= load);
        let may_gain = (wishes.spread && flaws != Flaws::default()) || candidates.iter().any(is_lighter);
        if may_gain && !draft.newcomers.contains(&draft.seats[at].node.key) {
            draft.fill(at, |other, after| {
                !other.reluctant
                    && ((wishes.spread && after < flaws) || (after <= flaws && is_lighter(other)))
            });
        }
    }
    if wishes.spread && draft.newcomers.is_empty() {
        draft.untangle();
    }
    let Draft { seats, newcomers, .. } = draft;
    let changed = !newcomers.is_empty() || seats.len() != members.len();
    changed.then(|| Plan { members: seats.iter().map(|seat| seat.node.key).collect(), newcomers })
}

struct Draft<'a> {
    seats: Vec<Seat<'a>>,
    newcomers: Vec<PublicKey>,
    candidates: &'a [Seat<'a>],
    wishes: Wishes<'a>,
}

impl<'a> Draft<'a> {
    fn others(&self, without: Option<usize>) -> impl Iterator<Item = &'a NodeInfo> + Clone {
        self.seats.iter().enumerate().filter(move |(at, _)| Some(*at) != without).map(|(_, seat)| seat.node)
    }

    fn flaws(&self, without: Option<usize>, with: Option<&'a NodeInfo>) -> Flaws {
        Flaws::of(self.others(without).chain(with), self.wishes.size, self.wishes.sites)
    }

    /// Whether `node` in seat `at` would take its operator past a cap.
    fn is_capped(&self, at: usize, node: &NodeInfo) -> bool {
        let others = || self.others(Some(at)).filter(|other| other.operator == node.operator).count();
        self.wishes.caps.iter().any(|(operator, cap)| *operator == node.operator && others() >= *cap)
    }

    /// Gives seat `at`, which may be a new one at the end, to the best candidate that `suits`.
    fn fill(&mut self, at: usize, suits: impl Fn(&Seat, Flaws) -> bool) -> bool {
        let holder = self.seats.get(at).filter(|seat| !seat.reluctant).map(|seat| seat.node);
        let is_free =
            |one: &&Seat| self.others(Some(at)).chain(holder).all(|other| other.key != one.node.key);
        let judged =
            self.candidates.iter().filter(is_free).map(|one| (self.flaws(Some(at), Some(one.node)), one));
        let best = judged
            .filter(|(flaws, one)| suits(one, *flaws) && !self.is_capped(at, one.node))
            .min_by_key(|(flaws, one)| {
                (one.is_outgrown, *flaws, one.reluctant, one.load, scramble(self.wishes.salt, one.node.key))
            });
        let Some((_, &best)) = best else { return false };
        self.newcomers.push(best.node.key);
        self.seats.splice(at..self.seats.len().min(at + 1), [Seat { reluctant: false, ..best }]);
        true
    }

    /// Swaps several members at once, where each swap alone would mend one flaw only by making another.
    fn untangle(&mut self) {
        let flaws = self.flaws(None, None);
        if flaws == Flaws::default() {
            return;
        }
        // Only a node's operator and site matter here, so the best of each such group stands for it.
        let mut groups: Vec<Seat> = self.candidates.iter().copied().filter(|one| !one.reluctant).collect();
        groups.sort_by_key(|one| {
            (one.node.operator, Site(&one.node.site), one.load, scramble(self.wishes.salt, one.node.key))
        });
        groups.dedup_by_key(|one| (one.node.operator, Site(&one.node.site)));
        let mut tries = MOST_TRIES;
        _ = (2..=MOST_SWAPS).any(|swaps| self.swap_until_under(flaws, &groups, swaps, &mut tries));
    }

    /// Leaves the seats as they were unless it succeeds.
    fn swap_until_under(
        &mut self,
        target: Flaws,
        groups: &[Seat<'a>],
        swaps: usize,
        tries: &mut usize,
    ) -> bool {
        let before = self.flaws(None, None);
        if before < target || swaps == 0 {
            return before < target;
        }
        for (at, one) in (0..self.seats.len()).flat_map(|at| groups.iter().map(move |one| (at, *one))) {
            let Some(left) = tries.checked_sub(1) else { return false };
            *tries = left;
            let is_free = self.others(None).all(|other| other.key != one.node.key);
            if is_free
                && !self.is_capped(at, one.node)
                && !self.newcomers.contains(&self.seats[at].node.key)
                && self.flaws(Some(at), Some(one.node)).mends_any_of(before)
            {
                let holder = std::mem::replace(&mut self.seats[at], one);
                self.newcomers.push(one.node.key);
                if self.swap_until_under(target, groups, swaps - 1, tries) {
                    return true;
                }
                self.seats[at] = holder;
                self.newcomers.pop();
            }
        }
        false
    }

    fn shrink(&mut self) {
        while self.seats.len() > self.wishes.size.max(1) {
            let worth = |at: &usize| {
                let seat = self.seats[*at];
                let rank = if self.wishes.is_chosen { self.seats.len() - at } else { 0 };
                (
                    !seat.is_absent,
                    !seat.reluctant,
                    !self.is_capped(*at, seat.node),
                    rank,
                    self.flaws(Some(*at), None),
                    std::cmp::Reverse(seat.load),
                )
            };
            let least = (0..self.seats.len()).min_by_key(worth).expect("there is a seat");
            self.seats.remove(least);
        }
    }

    /// An even committee outlives no more failures than one with a member less, so it never grows into one.
    fn grow(&mut self) {
        let before = self.seats.len();
        while self.seats.len() < self.wishes.size && self.fill(self.seats.len(), |_, _| true) {}
        if self.seats.len() > before && self.seats.len().is_multiple_of(2) {
            self.seats.pop();
            self.newcomers.pop();
        }
    }
}

/// An order of the nodes that differs for each salt.
pub fn scramble(salt: u64, node: PublicKey) -> u64 {
    let mixed = (salt ^ self::salt(&node.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93)
}

/// A salt from a key or an ID.
pub fn salt(bytes: &[u8; 32]) -> u64 {
    bytes.as_chunks().0.iter().fold(0, |salt: u64, word| salt.rotate_left(13) ^ u64::from_le_bytes(*word))
}

//! Keeps an app within its ticket on every member, though several leaders fill that member at once.
//!
//! A leader accepts a write only if each voter has lent it the room. A member lends no more than its count leaves, and
//! a loan lapses after a few seconds, so none has to be given back or stored. A voter that does not answer is passed
//! over, since a majority must go on.
//!
//! So that a quiet app's writes wait for nobody, each leader may also run a small overdraft at each member. Members keep
//! back enough for the overdrafts of all nodes. `journal/tickets.md` has the reasons.

use crate::messages::loans::{LoanAnswer, LoanRequest, Use};
use foldhash::HashMap;
use keelway_format::{Member, PublicKey};
use std::collections::VecDeque;
use std::time::Duration;

/// How long a leader may spend a loan.
const TERM: Duration = Duration::from_secs(3);
/// By this long after that, whatever it has let through is either counted or lost.
const SETTLES_IN: Duration = Duration::from_secs(2);
/// A voter that has answered nothing for this long is passed over.
const SILENCE: Duration = Duration::from_secs(1);
/// How long an answer that lends nothing stands.
const ASK_AGAIN: Duration = Duration::from_millis(100);
/// The overdrafts of all nodes together are this share of a limit on bytes.
const OVERDRAFT_SHARE: u64 = 128;
/// A loan is this many times what has been asked for since the last,
const LOAN_PER_DEMAND: u64 = 4;
/// and at most this share of the room that is left, unless more is needed.
const LOAN_SHARE: u64 = 16;

impl Use {
    fn with(self, other: Self, join: impl Fn(u64, u64) -> u64) -> Self {
        Self { namespaces: join(self.namespaces, other.namespaces), bytes: join(self.bytes, other.bytes) }
    }

    fn map(self, change: impl Fn(u64) -> u64) -> Self {
        self.with(self, |one, _| change(one))
    }

    pub(crate) fn plus(self, other: Self) -> Self {
        self.with(other, u64::saturating_add)
    }

    fn less(self, other: Self) -> Self {
        self.with(other, u64::saturating_sub)
    }

    pub(crate) fn fits_in(self, other: Self) -> bool {
        self.less(other) == Self::default()
    }
}

/// What is left of some loans, each with when it lapses. Oldest first.
#[derive(Default)]
struct Loans(VecDeque<(Use, Duration)>);

impl Loans {
    /// Drops those that have lapsed, and sums up the rest.
    fn at(&mut self, now: Duration) -> Use {
        self.0.retain(|(loan, until)| now < *until && *loan != Use::default());
        self.0.iter().fold(Use::default(), |sum, (loan, _)| sum.plus(*loan))
    }

    /// Takes from the oldest first, and returns what they did not cover.
    fn spend(&mut self, mut cost: Use) -> Use {
        for (loan, _) in &mut self.0 {
            (*loan, cost) = (loan.less(cost), cost.less(*loan));
        }
        cost
    }
}

/// What this node has lent for each app, and has not counted yet.
#[derive(Default)]
pub(super) struct Lender {
    loans: HashMap<PublicKey, Loans>,
    sweep_at: Duration,
}

impl Lender {
    /// `used` is the app's count on this node.
    pub fn lend(&mut self, request: &LoanRequest, used: Use, now: Duration) -> LoanAnswer {
        if self.sweep_at <= now {
            self.sweep_at = now + TERM;
            self.loans.retain(|_, loans| loans.at(now) != Use::default());
        }
        let loans = self.loans.entry(request.app).or_default();
        let left = request.limit.less(used);
        let free = left.less(loans.at(now));
        if !request.needed.fits_in(free) {
            return if request.needed.fits_in(left) { LoanAnswer::Later } else { LoanAnswer::Full(left) };
        }
        let loan =
            request.wanted.with(free.map(|free| free / LOAN_SHARE), u64::min).with(request.needed, u64::max);
        loans.0.push_back((loan, now + TERM + SETTLES_IN));
        LoanAnswer::Lent(loan)
    }

    /// The app's count has grown by this much. It is taken off the oldest loans, whichever leader spent it: what stays
    /// then lapses no sooner than it should.
    pub fn count(&mut self, app: PublicKey, grown: Use) {
        self.loans.get_mut(&app).map(|loans| loans.spend(grown));
    }
}

/// Why a write cannot go now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Shortfall {
    /// Some member has yet to lend the room.
    Awaited,
    Full,
}

/// One app's standing at one member, as this node knows it from leading.
#[derive(Default)]
struct Account {
    loans: Loans,
    /// The next loan is asked for once less than this is left, or at `renew_at`.
    low: Use,
    renew_at: Duration,
    /// What has been spent with no loan to cover it.
    owed: Use,
    /// What writes have asked for since the last request.
    demand: Use,
    ask_at: Duration,
    /// The room that the member last had, if that was too little, and until when that answer stands.
    full: Option<(Use, Duration)>,
}

#[derive(Default)]
pub(super) struct Borrower {
    accounts: HashMap<(PublicKey, PublicKey), Account>,
    /// The nodes that owe an answer, and since when.
    awaited: HashMap<PublicKey, Duration>,
    /// What to ask of whom once the batch is made, when the demand is known.
    unasked: Vec<(Member, LoanRequest)>,
}

impl Borrower {
    /// Takes the room for one write at each of the voters, or at none. `nodes` is the size of the network.
    pub fn take(
        &mut self,
        (app, limit): (PublicKey, Use),
        cost: Use,
        voters: impl Iterator<Item = Member> + Clone,
        nodes: u64,
        now: Duration,
    ) -> Result<(), Shortfall> {
        let overdraft = Use { namespaces: 0, bytes: limit.bytes / OVERDRAFT_SHARE / nodes.max(1) };
        let limit = limit.less(overdraft.map(|one| one * nodes));
        let is_silent =
            |voter: &Member| self.awaited.get(&voter.node).is_some_and(|since| *since + SILENCE <= now);
        let mut shortfall = None;
        for voter in voters.clone() {
            let account = self.accounts.entry((app, voter.node)).or_default();
            let room = account.loans.at(now);
            if account.renew_at + TERM / 2 <= now {
                (account.low, account.demand, account.renew_at) = (Use::default(), Use::default(), now);
            }
            account.demand = account.demand.plus(cost);
            let is_silent = is_silent(&voter);
            let owed = account.owed.plus(cost.less(room));
            let is_covered = is_silent || owed.fits_in(overdraft.with(account.owed, u64::max));
            let is_old = account.low != Use::default() && account.renew_at <= now;
            let is_low = is_old || !account.low.fits_in(room) || !owed.fits_in(overdraft.map(|all| all / 2));
            if (is_low || is_silent) && account.ask_at <= now {
                account.ask_at = now + SILENCE;
                let (needed, asked_ms) = (owed, now.as_millis() as u64);
                self.unasked.push((voter, LoanRequest { app, limit, needed, wanted: needed, asked_ms }));
            }
            if !is_covered {
                let is_full = account.full.is_some_and(|(left, until)| now < until && !owed.fits_in(left));
                shortfall = shortfall.max(Some(if is_full { Shortfall::Full } else { Shortfall::Awaited }));
            }
        }
        if let Some(shortfall) = shortfall {
            return Err(shortfall);
        }
        for voter in voters.filter(|voter| !is_silent(voter)) {
            let account = self.accounts.get_mut(&(app, voter.node)).expect("it was just looked at");
            account.owed = account.owed.plus(account.loans.spend(cost));
        }
        Ok(())
    }

    /// The requests that [`Borrower::take`] has called for.
    pub fn take_requests(&mut self, now: Duration) -> Vec<(Member, LoanRequest)> {
        for (voter, request) in &mut self.unasked {
            let account = self.accounts.entry((request.app, voter.node)).or_default();
            let demand = std::mem::take(&mut account.demand);
            request.wanted = request.needed.plus(demand.map(|one| one.saturating_mul(LOAN_PER_DEMAND)));
            self.awaited.entry(voter.node).or_insert(now);
        }
        std::mem::take(&mut self.unasked)
    }

    pub fn hear(&mut self, from: PublicKey, request: &LoanRequest, answer: LoanAnswer, now: Duration) {
        self.awaited.remove(&from);
        let Some(account) = self.accounts.get_mut(&(request.app, from)) else { return };
        (account.full, account.ask_at) = (None, now + ASK_AGAIN);
        match answer {
            LoanAnswer::Lent(loan) => {
                let lent_at = Duration::from_millis(request.asked_ms).min(now);
                account.loans.0.push_back((loan.less(account.owed), lent_at + TERM));
                (account.owed, account.low) =
                    (account.owed.less(loan), loan.less(request.needed).map(|spare| spare / 2));
                (account.renew_at, account.ask_at) = (lent_at + TERM / 2, now);
            }
            LoanAnswer::Later => {}
            LoanAnswer::Full(left) => account.full = Some((left, now + TERM)),
        }
    }
}

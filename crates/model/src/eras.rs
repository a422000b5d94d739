//! The histories that confirmed restores begin and lose, and what members make of their charters and backups.
//!
//! It is a model of its own, which takes agreement within a history from the other: an entry commits in one step.
//! Two members hold every entry, and a third may lag or be put back from any backup. A move replaces all three.

use crate::consensus::require;
use crate::{NO_LOSS, Rule};
use stateright::{Model, Property};

pub const NO_FORK: &str = "a member heeds the charters of a history that lives";

type Term = u16;
type History = u8;

/// The proportions are those of the real terms: elections stay within `APART`, and restores are a tick apart.
const APART: Term = 3;
const TERMS_PER_TICK: Term = 8;
const LEAP: Term = 64;
const FIRST_TICK: Term = 16;
/// How far a wrong clock is off.
const SKEW: Term = 12;
const RESTORES: History = 3;
const BACKUPS: usize = 2;
/// Entries in all, besides moves and the first after each restore.
const ENTRIES: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    term: Term,
    /// In which it was written. No member sees this.
    history: History,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// How many restores there have been.
    history: History,
    log: Vec<Entry>,
    third: Vec<Entry>,
    /// What the third's index holds, if a catch-up has taken that past its log.
    copied: Vec<Entry>,
    backups: Vec<Vec<Entry>>,
    /// One for each history that has moved. Some node keeps them for ever.
    charters: Vec<Entry>,
    /// An earlier history that still has a leader, though a restore was confirmed.
    living: Option<History>,
    entries: u8,
    broken: Option<&'static str>,
}

/// The clock of one member. The other two are right.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clock {
    Right,
    Fast,
    Slow,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Commit {
        elects: bool,
    },
    Move,
    BackUp,
    /// All are restored but a third that has broken off, and confirmed. The word is false if the moved committee lives on.
    Restore {
        backup: usize,
        clock: Clock,
        is_false: bool,
    },
    PutBack {
        backup: usize,
    },
    /// The third member meets its leader, who shows either its log or only where that ends.
    CatchUp {
        by_offer: bool,
    },
    /// It copies the entries that it lacks, and breaks off before its log has moved.
    BreakOff,
    Hear {
        charter: usize,
        is_third: bool,
        from_leader: bool,
    },
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Eras {
    pub without: Option<Rule>,
}

fn last_term(log: &[Entry]) -> Term {
    log.last().map_or(0, |entry| entry.term)
}

/// Whether a log that ends in `last` has leapt since `term`.
fn has_leapt(last: Term, term: Term) -> bool {
    last >= LEAP && term + APART <= last
}

impl Eras {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn leap(&self, from: Term, tick: Term, clock: Clock) -> Term {
        let wrong = match clock {
            Clock::Right => tick,
            Clock::Fast => tick + SKEW,
            Clock::Slow => tick - SKEW,
        };
        let mut clocks = [tick, tick, wrong];
        clocks.sort_unstable();
        let by_clock = TERMS_PER_TICK * clocks[if self.has(Rule::LeapsGoByMostClocks) { 1 } else { 2 }];
        if !self.has(Rule::TermsLeap) {
            from + 1
        } else if by_clock >= LEAP.max(from + APART) && self.has(Rule::LeapsGoByTheClock) {
            by_clock
        } else {
            from + LEAP
        }
    }

    fn hear(&self, state: &mut State, charter: Entry, is_third: bool, from_leader: bool) -> Option<()> {
        let log = if is_third { &state.third } else { &state.log };
        let lives = charter.history == state.history || state.living == Some(charter.history);
        require(lives || !from_leader)?;
        let last = last_term(log);
        let seems_lost =
            if self.has(Rule::LaterChartersAreHeeded) { has_leapt(last, charter.term) } else { last >= LEAP };
        let ignores = seems_lost
            && self.has(Rule::EarlierChartersAreIgnored)
            && !(from_leader && self.has(Rule::LivingLeadersPrevail));
        // To heed a charter is to erase the log. Only one that has been put back is promised to nobody.
        let is_promised = log.last().is_some_and(|entry| entry.history == state.history);
        if ignores && (from_leader || charter.history == state.history) {
            state.broken = Some(NO_FORK);
        } else if !ignores && !lives && is_promised {
            state.broken = Some(NO_LOSS);
        }
        Some(())
    }

    fn catch_up(&self, state: &mut State, by_offer: bool) {
        let State { log, third, copied, .. } = state;
        let (own, theirs) = (last_term(third), last_term(log));
        let shown = if by_offer { log.len() } else { log.len().min(third.len()) };
        let differs = match third.get(..shown) {
            Some(same_length) => last_term(same_length) != last_term(&log[..shown]),
            None => theirs < own,
        };
        let cannot_tell = by_offer && has_leapt(theirs, own) && self.has(Rule::NoCatchUpAcrossALeap);
        if (differs || cannot_tell) && theirs >= LEAP && self.has(Rule::LostLogsAreDiscarded) {
            third.clear();
        }
        if has_leapt(theirs, last_term(copied)) && self.has(Rule::CopiesAreOnRecord) {
            copied.clear();
        }
        third.extend(log.iter().skip(third.len()));
        if third != log || !log.starts_with(&std::mem::take(copied)) {
            state.broken = Some(NO_LOSS);
        }
    }
}

impl Model for Eras {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { log: vec![Entry { term: 1, history: 0 }], ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Move, Step::BackUp, Step::BreakOff]);
        for flag in [false, true] {
            steps.extend([Step::Commit { elects: flag }, Step::CatchUp { by_offer: flag }]);
            for charter in 0..state.charters.len() {
                steps.extend([false, true].map(|is_third| Step::Hear {
                    charter,
                    is_third,
                    from_leader: flag,
                }));
            }
            for backup in 0..state.backups.len() {
                let restore = |clock| Step::Restore { backup, clock, is_false: flag };
                steps.extend([Clock::Right, Clock::Fast, Clock::Slow].map(restore));
            }
        }
        steps.extend((0..state.backups.len()).map(|backup| Step::PutBack { backup }));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let last = Entry { term: last_term(&state.log), history: state.history };
        let has_moved = state.charters.iter().any(|charter| charter.history == state.history);
        match step {
            Step::Commit { elects } => {
                require(!has_moved && state.entries < ENTRIES)?;
                state.entries += 1;
                state.log.push(Entry { term: last.term + Term::from(elects), ..last });
            }
            Step::Move => {
                require(!has_moved)?;
                state.charters.push(last);
            }
            Step::BackUp => {
                require(!has_moved && state.backups.len() < BACKUPS)?;
                state.backups.push(state.log.clone());
            }
            Step::Restore { backup, clock, is_false } => {
                require(state.history < RESTORES && (has_moved || !is_false))?;
                state.living = is_false.then_some(state.history);
                state.history += 1;
                state.log.clone_from(&state.backups[backup]);
                let term = self.leap(last_term(&state.log), FIRST_TICK + Term::from(state.history), clock);
                state.log.push(Entry { term, history: state.history });
                if state.copied.is_empty() {
                    state.third.clone_from(&state.log);
                }
            }
            Step::PutBack { backup } => {
                (state.third, state.copied) = (before.backups[backup].clone(), Vec::new())
            }
            Step::BreakOff => {
                let is_behind = state.log.starts_with(&state.third) && state.log != state.third;
                require(!has_moved && state.history == 0 && is_behind)?;
                state.copied.clone_from(&state.log);
            }
            Step::CatchUp { by_offer } => {
                require(!has_moved)?;
                self.catch_up(&mut state, by_offer);
            }
            Step::Hear { charter, is_third, from_leader } => {
                self.hear(&mut state, before.charters[charter], is_third, from_leader)?;
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOSS, |_, state: &State| state.broken != Some(NO_LOSS)),
            Property::always(NO_FORK, |_, state: &State| state.broken != Some(NO_FORK)),
        ]
    }
}

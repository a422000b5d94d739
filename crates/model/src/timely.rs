//! Bids near a closing time, while some hosts are paused so that their clocks stand still.
//!
//! Member 0 leads, and member 1 forwards bundles of one bid each. The leader numbers a bid once a majority has read its
//! clock after the bid existed, and found the auction open. A reading answers either the leader's question, or the
//! forwarder's request for one bundle. Any message can be late or lost, but bundles keep their order.

use stateright::{Model, Property};
use std::collections::BTreeSet;

pub const NO_LATE_BID: &str = "no bid that was made after the close is numbered";
const BUNDLES: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct Timely {
    pub members: u8,
    /// The first so many members' clocks never reach the close.
    pub paused: u8,
    /// Without it, a reading for one bundle counts for every bundle that has reached the leader.
    pub readings_name_their_bundle: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    is_closed: bool,
    /// Whether each bid that has been made was late.
    bids: Vec<bool>,
    arrived: usize,
    /// Each member that has been asked, with how many bids its reading is for.
    asked: BTreeSet<(u8, usize)>,
    /// The same for the readings that found the auction open, on their way and at the leader.
    told: BTreeSet<(u8, usize)>,
    counted: BTreeSet<(u8, usize)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Close,
    /// The forwarder sends a bundle, and asks for readings, its own among them.
    Bid,
    /// The next bundle reaches the leader, whose own question is then for no more bids than the forwarder's request was.
    Arrive,
    Read(u8, usize),
    Hear(u8, usize),
}

impl Timely {
    fn numbers(&self, state: &State, bid: usize) -> bool {
        let others = state.counted.iter().filter(|(_, bids)| bid < *bids).map(|(member, _)| member);
        let own = self.paused > 0 || !state.is_closed;
        bid < state.arrived
            && 2 * (BTreeSet::from_iter(others).len() + usize::from(own)) > self.members.into()
    }
}

impl Model for Timely {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.push(Step::Close);
        steps.extend((state.bids.len() < BUNDLES).then_some(Step::Bid));
        steps.extend((state.arrived < state.bids.len()).then_some(Step::Arrive));
        steps.extend(state.asked.iter().map(|&(member, bids)| Step::Read(member, bids)));
        steps.extend(state.told.iter().map(|&(member, bids)| Step::Hear(member, bids)));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Close => next.is_closed = true,
            Step::Bid => {
                next.bids.push(next.is_closed);
                next.asked.extend((1..self.members).map(|member| (member, state.bids.len() + 1)));
            }
            Step::Arrive => next.arrived += 1,
            Step::Read(member, bids) => {
                next.asked.remove(&(member, bids));
                next.told.extend((member < self.paused || !state.is_closed).then_some((member, bids)));
            }
            Step::Hear(member, bids) => {
                next.told.remove(&(member, bids));
                next.counted
                    .insert((member, if self.readings_name_their_bundle { bids } else { state.arrived }));
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(NO_LATE_BID, |model: &Self, state: &State| {
            state.bids.iter().enumerate().all(|(bid, is_late)| !(*is_late && model.numbers(state, bid)))
        })]
    }
}

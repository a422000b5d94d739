//! Models of what Keelway promises through restarts, moves, lost disks and pauses. They share no code with the product.
//!
//! [`committee`] follows one committee vote by vote. [`network`] follows several committees, the roster and the
//! stewards, and takes an election and a commit as one step. [`timely`] follows bids near a closing time.
//! All are searched exhaustively within small bounds.
//! Each rule can be removed, and the tests then demand a counterexample.

pub mod committee;
pub mod network;
pub mod timely;

use stateright::{Checker, HasDiscoveries, Model};

/// The outcome of a search.
#[derive(Debug)]
pub struct Search<Step> {
    pub states: usize,
    /// A broken promise, and the steps that break it.
    pub counterexample: Option<(&'static str, Vec<Step>)>,
}

/// Visits every reachable state, breadth first, until one breaks any of `promises`.
pub fn search<M>(model: M, promises: &[&'static str], threads: usize) -> Search<M::Action>
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + PartialEq + std::hash::Hash + Send + Sync,
    M::Action: Clone + PartialEq,
{
    let finish = HasDiscoveries::AnyOf(promises.iter().copied().collect());
    let checker = model.checker().threads(threads).finish_when(finish).spawn_bfs().join();
    let broken = |promise: &&'static str| Some((*promise, checker.discovery(promise)?.into_actions()));
    Search { states: checker.unique_state_count(), counterexample: promises.iter().find_map(broken) }
}

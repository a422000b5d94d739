//! Random walks, for bounds that are too wide to search whole.

use std::collections::HashMap;
use std::mem::discriminant;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use stateright::Model;

use super::state::LOG;
use super::{Action, Bounds, Step};

const STEPS: usize = 60;

/// Takes one walk, and returns its steps if they break a promise.
/// Each walk draws its own weight for each kind of step, so that rare orders come up.
pub fn walk(bounds: &Bounds, seed: u64) -> Option<Vec<Step>> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let kind = |step: &Step| match &step.action {
        Action::Commit { entry, .. } => (discriminant(&step.action), entry.as_ref().map(discriminant)),
        other => (discriminant(other), None),
    };
    let (mut weights, mut state, mut path) = (HashMap::new(), bounds.founding(), Vec::new());
    for _ in 0..STEPS {
        let mut steps = Vec::new();
        bounds.actions(&state, &mut steps);
        if let Some(broken) = steps.iter().find(|step| step.next.broken.is_some()) {
            path.push(broken.clone());
            return Some(path);
        }
        steps.retain(|step| step.next.all().all(|(_, group)| usize::from(group.len) < LOG));
        let mut counts = HashMap::new();
        steps.iter().for_each(|step| *counts.entry(kind(step)).or_insert(0.0) += 1.0);
        let scored = steps.iter().map(|step| {
            let weight = *weights.entry(kind(step)).or_insert_with(|| 0.02 + random.random::<f64>().powi(3));
            (step, random.random::<f64>().ln() * counts[&kind(step)] / weight)
        });
        let (step, _) = scored.max_by(|one, other| one.1.total_cmp(&other.1))?;
        state = step.next;
        path.push(step.clone());
    }
    None
}

//! Smaller and shorter forms of a workload, which keep its shape.

use super::{Act, Workload};

impl Workload {
    /// Multiplies every count and rate. Nothing falls to zero, and enough nodes stay for the faults.
    pub fn scale(&mut self, factor: f64) {
        let scale = |count: &mut usize| *count = (*count as f64 * factor).ceil() as usize;
        let network = &mut self.network;
        let members = usize::from(network.members.unwrap_or(5));
        let moves = self.faults.iter().any(|fault| fault.act == Act::Move);
        let fewest_nodes = network.nodes.min(if moves { 2 * members } else { members + 2 });
        scale(&mut network.nodes);
        network.nodes = network.nodes.max(fewest_nodes);
        scale(&mut network.seatless);
        network.seatless = network.seatless.min(network.nodes.saturating_sub(members));
        if let Some(operators) = &mut network.operators {
            let fewest = (*operators).min(fewest_nodes.max(members + 1) - 1);
            scale(operators);
            *operators = (*operators).max(fewest).min(network.nodes);
        }
        scale(&mut self.processes);

        // A group of one stays one: more of the load means a busier namespace, not a second one.
        for group in &mut self.namespaces {
            [&mut group.count, &mut group.apps].into_iter().filter(|count| **count > 1).for_each(scale);
            scale(&mut group.entries);
        }
        self.keys.iter_mut().for_each(|keys| scale(&mut keys.count));
        for writes in &mut self.writes {
            let rates = writes.curve.iter_mut().map(|point| &mut point.1);
            rates.chain([&mut writes.rate]).for_each(|rate| *rate = (*rate * factor).max(rate.min(5.0)));
            writes.bursts.iter_mut().for_each(|burst| scale(&mut burst.count));
            writes.connections.iter_mut().chain([&mut writes.gateways]).for_each(scale);
        }
        for readers in &mut self.readers {
            readers
                .connections
                .iter_mut()
                .chain(&mut readers.gateways)
                .chain([&mut readers.count])
                .for_each(scale);
        }
    }

    /// Makes the run last `seconds`, with everything in it at the same fraction of the way.
    pub fn stretch(&mut self, seconds: f64) {
        let factor = seconds / self.seconds;
        let mut times = vec![&mut self.idle];
        for writes in &mut self.writes {
            times.extend(writes.from.iter_mut().chain(&mut writes.until));
            times.extend(writes.curve.iter_mut().map(|point| &mut point.0));
            times.extend(writes.bursts.iter_mut().map(|burst| &mut burst.at));
        }
        times.extend(
            self.readers
                .iter_mut()
                .flat_map(|readers| readers.from.iter_mut().chain(&mut readers.reconnect_at)),
        );
        times.extend(self.changes.iter_mut().filter_map(|changes| changes.at.as_mut()));
        times.extend(self.faults.iter_mut().flat_map(|fault| fault.lasts.iter_mut().chain([&mut fault.at])));
        times.into_iter().for_each(|time| *time *= factor);
        self.warm_up = self.warm_up.min((self.warm_up * factor).max(1.0));
        self.seconds = seconds;
    }
}

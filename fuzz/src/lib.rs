//! Each public function is one fuzz target. It decodes its bytes as the product does, and then uses
//! what it decoded, since a value that decodes and cannot be handled is as bad as a broken decoder.

mod backups;
mod cluster;
mod disks;
mod messages;
#[path = "../../crates/recover/tests/recover/paper.rs"]
mod paper;
mod parcels;
mod pieces;
#[path = "../../crates/format/tests/support/mod.rs"]
mod support;
mod verifiers;

pub use backups::backup;
pub use cluster::node;
pub use disks::{disk, records};
pub use messages::{decree, file, peer, reply, request, roster, run, sum, text};
pub use parcels::parcels;
pub use pieces::pieces;
pub use verifiers::verifiers;

use cluster::Step;
use keelway_format::encode;

/// Each target's sound inputs, from the published vectors and from a short run of three nodes.
pub fn seeds() -> Vec<(&'static str, Vec<u8>)> {
    let mut seeds = messages::seeds();
    seeds.push(("parcels", parcels::seed()));
    seeds.push(("pieces", pieces::seed()));
    seeds.extend(backups::seeds().into_iter().map(|seed| ("backup", seed)));
    for (number, host) in cluster::honest_run().into_iter().enumerate() {
        let script = host.script.iter().flat_map(encode);
        seeds.push(("node", [number as u8].into_iter().chain(script).collect()));
        seeds.push(("disk", encode(&disks::Image::of(&host.disk))));
        let journal = disks::Contents::of(&host.disk);
        // An entry's record ends with its batch.
        let batches = journal.records.iter().filter_map(|record| {
            (0..record.len()).map(|at| &record[at..]).find(|rest| messages::is_batch(rest))
        });
        seeds.extend(batches.map(|batch| ("peer", batch.to_vec())));
        seeds.push(("records", encode(&journal)));
        for step in host.script {
            if let Step::Peer(_, message) = step {
                seeds.push(("peer", encode(&message)));
            }
        }
    }
    seeds
}

//! Committees of real replicas, on simulated disks and links.

mod behaviour;
mod disk;
mod garbage;
mod judge;
mod random;
mod traps;
mod world;

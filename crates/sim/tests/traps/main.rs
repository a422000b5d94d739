//! One script for each trap that takes whole nodes to show. `journal/traps.md` lists them all.
//!
//! Each passes as the code stands, and must fail in the stated way once its rule is removed.
//! Run one with `--nocapture` to read its story.

mod absence;
mod admissions;
mod assemblers;
mod audience;
mod backlogs;
mod bare;
mod births;
mod catching_up;
mod certificates;
mod challenges;
mod chase;
mod clocks;
mod credit;
mod crowds;
mod damage;
mod elections;
mod false_floors;
mod floods;
mod floors;
mod found;
mod full;
mod half_served;
mod idle;
mod invitations;
mod members;
mod moves;
mod newcomers;
mod old_entries;
mod open;
mod outcomes;
mod overload;
mod placements;
mod promises;
mod readers;
mod repair;
mod restarts;
mod restless;
mod revivals;
mod senders;
mod shrinking;
mod signatures;
mod sleep;
mod sources;
mod stage;
mod stalled_tail;
mod stalls;
mod strain;
mod tickets;
mod traffic;
mod unfinished;
mod uplinks;
mod urgency;
mod witnesses;

//! The searches that the tests run, and wider ones that are run by hand.

use super::replica::Members;
use super::{APPROVED, Bounds, ELECTABLE, NO_LOSS, ONE_LEADER, ONE_OWNER, REPLACED};

pub const PROMISES: &[&str] = &[NO_LOSS, ONE_LEADER, ONE_OWNER, APPROVED, ELECTABLE];

const ONE_RESTORE: Bounds = Bounds { restorable: Members::of(&[1]), ..Bounds::CALM };
const MOVE: Option<Members> = Some(Members::of(&[1, 2, 3]));

pub const RESTORE: Bounds = Bounds { backups: true, writes: 1, ..ONE_RESTORE };

/// The same, where commits also travel alone and unanswered.
pub const NOTICES: Bounds = Bounds { notices: true, ..RESTORE };
pub const NOTE: Bounds = Bounds { restarts: 1, ..ONE_RESTORE };
pub const VOUCH: Bounds = Bounds { reboots: 1, vouches: 1, ..ONE_RESTORE };
pub const POWER_CUT: Bounds = Bounds { reboots: 2, terms: [1, 0], ..Bounds::CALM };
pub const MOVED_DISK: Bounds = Bounds { moves: true, ..ONE_RESTORE };
pub const MOVED_DISK_AND_RESTART: Bounds = Bounds { terms: [3, 0], restarts: 1, ..MOVED_DISK };
pub const FIVE: Bounds =
    Bounds { voters: Members::of(&[0, 1, 2, 3, 4]), terms: [1, 0], writes: 1, ..ONE_RESTORE };
pub const CHANGE: Bounds = Bounds { new_voters: MOVE, ..Bounds::CALM };
pub const CHANGE_AND_RESTORE: Bounds = Bounds { new_voters: MOVE, terms: [1, 0], ..ONE_RESTORE };
/// Member 2 has restarted under a new key, as the newcomer 3, and its old seat says nothing. [`CHANGE`] covers a restart
/// at any later step, since a member may fall silent there.
pub const NEW_KEY: Bounds = Bounds {
    new_voters: Some(Members::of(&[0, 1, 3])),
    dead: Members::of(&[2]),
    approvals: true,
    writes: 1,
    restarts: 1,
    ..Bounds::CALM
};
pub const CARVE_OUT: Bounds = Bounds { terms: [1, 2], ..ONE_RESTORE };
pub const VOUCH_AND_PAUSE: Bounds = Bounds { pauses: true, ..VOUCH };
pub const VOUCH_FOR_A_COPY: Bounds = Bounds { restores_show: true, ..VOUCH };
pub const SHRINK: Bounds = Bounds {
    voters: Members::of(&[0, 1, 2, 3, 4]),
    new_voters: Some(Members::of(&[0, 3, 4])),
    dead: Members::of(&[3, 4]),
    writes: 1,
    ..Bounds::CALM
};

const FILES: Bounds = Bounds { restores_show: true, backups: true, ..Bounds::CALM };
/// All three founders may be restored, before or after the committee has left them for a fourth.
pub const FORMER_MEMBERS: Bounds = Bounds {
    new_voters: Some(Members::of(&[3])),
    restorable: Members::of(&[0, 1, 2]),
    backups: false,
    terms: [1, 0],
    ..FILES
};
pub const TWO_RESTORES: Bounds = Bounds { restorable: Members::of(&[0, 1]), terms: [2, 0], ..FORMER_MEMBERS };
pub const LONE_FOUNDER: Bounds = Bounds {
    voters: Members::of(&[0]),
    new_voters: Some(Members::of(&[0, 1, 2])),
    restorable: Members::of(&[0]),
    reboots: 1,
    ..FILES
};

/// Two members may be restored to before a child's birth.
pub const UNBORN_CHILD: Bounds =
    Bounds { restorable: Members::of(&[0, 1]), backups: false, terms: [1, 1], ..FILES };

const COLD: Bounds = Bounds { cold_starts: true, ..Bounds::CALM };
/// The founders leave for a fourth member. Two of them then return from images, and the third may be a deposed leader.
pub const FORMER_IMAGES: Bounds = Bounds {
    new_voters: Some(Members::of(&[3])),
    restorable: Members::of(&[1, 2]),
    late_restores: true,
    writes: 1,
    ..COLD
};
pub const POWER_CUT_IN_A_MOVE: Bounds =
    Bounds { voters: Members::of(&[0, 1]), new_voters: Some(Members::of(&[1, 2])), reboots: 1, ..COLD };
pub const POWER_CUT_IN_A_BIRTH: Bounds =
    Bounds { voters: Members::of(&[0, 1]), terms: [2, 1], child_takes_roster: true, reboots: 2, ..COLD };
/// A member may take a new key at any step, and another may reboot.
pub const POWER_CUT_IN_A_NEW_KEY: Bounds = Bounds { new_key: Some(2), reboots: 1, terms: [1, 0], ..COLD };
/// The same, where the other returns from an image.
pub const NEW_KEY_AND_RESTORE: Bounds = Bounds { new_key: Some(2), restorable: Members::of(&[1]), ..COLD };
/// One member is named lost and runs on. The others store the decree, and may then return from images.
pub const DECREE: Bounds = Bounds {
    terms: [1, 0],
    named_lost: Some(Members::of(&[0])),
    late_restores: true,
    restorable: Members::of(&[1, 2]),
    ..COLD
};
pub const APPROVAL: Bounds = Bounds { approvals: true, terms: [1, 0], ..CHANGE };

/// A majority may be restored in these, and then rightly waits for an operator. So nobody need be electable.
const MANY_COPIES: &[(&str, Bounds)] = &[
    ("former members", FORMER_MEMBERS),
    ("two restores", TWO_RESTORES),
    ("lone founder", LONE_FOUNDER),
    ("unborn child", UNBORN_CHILD),
    ("former images", FORMER_IMAGES),
    ("decree", DECREE),
];
const SAFETY: &[&str] = &[NO_LOSS, ONE_LEADER, ONE_OWNER, REPLACED];

/// Each search that the tests run, with what it must keep.
pub fn quick() -> impl Iterator<Item = (&'static str, Bounds, &'static [&'static str])> {
    let whole = QUICK.iter().map(|(name, bounds)| (*name, *bounds, PROMISES));
    whole.chain(MANY_COPIES.iter().map(|(name, bounds)| (*name, *bounds, SAFETY)))
}

const QUICK: &[(&str, Bounds)] = &[
    ("restore", RESTORE),
    ("notices", NOTICES),
    ("note", NOTE),
    ("vouch", VOUCH),
    ("power cut", POWER_CUT),
    ("moved disk", MOVED_DISK),
    ("moved disk and restart", MOVED_DISK_AND_RESTART),
    ("five", FIVE),
    ("change", CHANGE),
    ("change and restore", CHANGE_AND_RESTORE),
    ("new key", NEW_KEY),
    ("carve-out", CARVE_OUT),
    ("restore of files", Bounds { restores_show: true, reboots: 1, writes: 0, ..RESTORE }),
    ("vouch and pause", VOUCH_AND_PAUSE),
    ("vouch for a copy", VOUCH_FOR_A_COPY),
    ("shrink", SHRINK),
    ("power cut in a move", POWER_CUT_IN_A_MOVE),
    ("power cut in a birth", POWER_CUT_IN_A_BIRTH),
    ("power cut in a new key", POWER_CUT_IN_A_NEW_KEY),
    ("new key and restore", NEW_KEY_AND_RESTORE),
    ("approval", APPROVAL),
];

/// Each search that takes too long for a test, with what it must keep.
pub fn wide() -> impl Iterator<Item = (&'static str, Bounds, &'static [&'static str])> {
    let whole = WIDE.iter().map(|(name, bounds)| (*name, *bounds, PROMISES));
    whole.chain(WIDE_WITH_MANY_COPIES.iter().map(|(name, bounds)| (*name, *bounds, SAFETY)))
}

const WIDE: &[(&str, Bounds)] = &[
    ("restore, 3 terms", Bounds { terms: [3, 0], lost_answers: true, ..RESTORE }),
    ("moved disk, 3 terms", Bounds { terms: [3, 0], lost_answers: true, restarts: 1, ..MOVED_DISK }),
    ("notices and moved disk", Bounds { notices: true, ..MOVED_DISK }),
    ("five, 2 terms", Bounds { terms: [2, 0], writes: 0, ..FIVE }),
    ("change and restore, 2 terms", Bounds { terms: [2, 0], ..CHANGE_AND_RESTORE }),
    ("carve-out and moved disk", Bounds { moves: true, ..CARVE_OUT }),
    ("carve-out and change", Bounds { terms: [1, 1], ..CHANGE_AND_RESTORE }),
    ("power cut in a move of three", Bounds { new_voters: MOVE, reboots: 2, terms: [1, 0], ..COLD }),
    ("new key and backups", Bounds { backups: true, writes: 1, ..NEW_KEY_AND_RESTORE }),
    ("approval, 2 terms", Bounds { terms: [2, 0], ..APPROVAL }),
];

const WIDE_WITH_MANY_COPIES: &[(&str, Bounds)] = &[
    ("reboot and former images", Bounds { reboots: 1, writes: 0, ..FORMER_IMAGES }),
    ("decree, 2 terms", Bounds { terms: [2, 0], ..DECREE }),
    ("decree and backups", Bounds { backups: true, reboots: 1, ..DECREE }),
    ("decree in a move", Bounds { new_voters: MOVE, ..DECREE }),
];

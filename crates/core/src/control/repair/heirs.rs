//! Gives a member's seat to the new key of the same node, which has the committee's data already.

use crate::host::Host;
use keelway_format::{Member, PublicKey};
use keelway_marks::rule;
use keelway_member::replica::Replica;
use keelway_roster::Standing;
use keelway_roster::placement::Plan;
use std::collections::BTreeMap;

/// The members whose heirs can take their seats, each with that key. One that stays silent is given up, as a member
/// would be.
pub(super) fn of(replica: &Replica, witnesses: &[PublicKey], host: &Host) -> BTreeMap<PublicKey, PublicKey> {
    let (roster, reports, members) =
        (&host.control.folded.roster, &host.steering.reports, replica.aimed_at());
    // A drained node keeps its seat until another can take it, and its former key can serve no longer.
    let has_standing = |heir: &PublicKey| match roster.nodes[heir].standing {
        Standing::Drained => rule("core.drained_heirs_take_their_seats"),
        standing => standing.may_sit(),
    };
    let can_sit = |heir: &PublicKey| {
        has_standing(heir)
            && members.iter().all(|member| member.node != *heir)
            && !reports.is_nearly_full(heir)
            && !reports.is_dead(heir, witnesses, replica.steady_since, host)
            && rule("core.heirs_take_their_seats")
    };
    let heir_of = |member: &Member| Some((member.node, roster.heir(member.node).filter(can_sit)?));
    members.iter().filter_map(heir_of).collect()
}

/// Seats one of `heirs` that runs. One that has yet to start holds up no other repair.
pub(super) fn plan(heirs: &BTreeMap<PublicKey, PublicKey>, replica: &Replica, host: &Host) -> Option<Plan> {
    let runs = |heir: &PublicKey| runs(heir, host) || !rule("core.unstarted_heirs_bar_no_repair");
    let (former, heir) = heirs.iter().find(|(_, heir)| runs(heir))?;
    let seat = |member: &Member| if member.node == *former { *heir } else { member.node };
    Some(Plan { members: replica.aimed_at().iter().map(seat).collect(), newcomers: vec![*heir] })
}

pub(super) fn runs(heir: &PublicKey, host: &Host) -> bool {
    host.steering.reports.has_answered(heir) && !host.steering.reports.is_silent(heir, host)
}

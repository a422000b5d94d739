//! Starts the births that namespaces have asked for.

use crate::host::Host;
use keelway_format::Prefix;
use keelway_marks::rule;
use keelway_member::committees::Committees;

const WISHES_PER_REVIEW: usize = 4096;

/// Drops the wishes that are met or are another node's to meet, and hands the rest to their committees if they are led
/// here. Returns whether there are more to look at.
pub(super) fn review(committees: &mut Committees, host: &mut Host) -> bool {
    let mut rest = host.steering.wishes.open.range(host.steering.wishes.cursor..).copied();
    let (some, next) = (Vec::from_iter(rest.by_ref().take(WISHES_PER_REVIEW)), rest.next());
    host.steering.wishes.cursor = next.unwrap_or_default();
    for ns in some {
        let Some(replica) = committees.owner(ns).filter(|replica| replica.committee != Prefix::whole(ns))
        else {
            host.drop_wish(ns);
            continue;
        };
        if let Some(mut lead) = replica.lead.take_if(|_| rule("core.wishes_outlast_a_term")) {
            lead.carve_in_turn(ns, replica);
            replica.lead = Some(lead);
        }
    }
    next.is_some()
}

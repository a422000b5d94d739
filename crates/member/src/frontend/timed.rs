//! Has members read their clocks for a bundle of timed writes, and tell the leader, while the bundle is on its way.

use super::Forward;
use crate::host::Host;
use crate::lead::ends;
use crate::messages::peer::{Envelope, MemberMessage};
use keelway_format::Member;
use keelway_format::wire::Request;
use keelway_marks::{mark, rule};
use keelway_peer::Forwarded;
use keelway_roster::Site;
use rand::Rng;

/// Asks as many other members as make a majority with this one and the leader. Those in either's site add no distance.
/// A follower in the leader's site leaves it to the leader, whose own question is as quick.
pub(super) fn ask_for_readings(bundle: &mut Forward, to_leader: Envelope, host: &mut Host) {
    let Envelope { committee, from: me, to: leader, .. } = to_leader;
    let site = |member: &Member| host.nodes.get(&member.node).map(|info| Site(&info.site));
    let is_timed = |one: &Forwarded| match &one.request {
        Request::Write { write, .. } => {
            ends(&write.body.action, host.spaces.policy(write.body.ns)).next().is_some()
        }
        _ => false,
    };
    let helps = site(&me) != site(&leader)
        && bundle.requests.iter().flat_map(|(_, requests)| requests).any(is_timed)
        && rule("core.clocks_are_read_on_the_way");
    let Some(charter) = host.directory.latest(&committee).filter(|_| helps) else { return };
    mark("core.readings_asked_on_the_way");
    let mut others =
        Vec::from_iter(charter.members.iter().copied().filter(|one| ![me, leader].contains(one)));
    others.sort_by_key(|one| (site(one) != site(&leader), site(one) != site(&me)));
    others.truncate((charter.members.len() / 2).saturating_sub(1));
    let nonce = host.random.next_u64();
    bundle.reading = Some((nonce, host.clocks.own_at_the_latest(host.now)));
    for to in others {
        host.out.post(Envelope { to, ..to_leader }, MemberMessage::ReadClock { nonce });
    }
}

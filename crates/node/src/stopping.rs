//! Remembers that an operator has been told that this node may stop, so that nobody who asks about another counts on it.
//!
//! It is kept in memory, so it ends with the restart that it was for. It makes `ok-to-stop` say no about other nodes,
//! so it needs the signature of an operator or a node. An asker that cannot reach its own node
//! leaves the notice with that node's fellow members.

use keelway_format::{Consent, NsId, PublicKey, SecretKey, StopNotice, Time};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// How long a yes holds.
const LASTS: Duration = Duration::from_secs(60);
/// For how long a signature is taken, and so could be replayed by somebody who has overheard it.
const SIGNATURE_LASTS_MS: u64 = 300_000;

/// The parameters of `POST /v1/stopping`.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Notice {
    /// Drawn by the asker, so that nobody else can take its notice back.
    pub id: u64,
    pub stopping: bool,
    /// The node that may stop, if it is not the one that is told.
    pub node: Option<PublicKey>,
}

impl Notice {
    /// The bearer's token with which `holder` takes this notice. `time` is what its clock has lately shown.
    pub fn token(self, network: NsId, holder: PublicKey, time: Time, key: &SecretKey) -> String {
        format!("{}.{}", time.0, self.signed_part(network, holder, time).sign(key))
    }

    /// The key that made the token, if it did so lately and for this notice.
    pub(crate) fn signer(
        self,
        network: NsId,
        holder: PublicKey,
        token: &str,
        now: Time,
    ) -> Option<PublicKey> {
        let (time, consent) = token.split_once('.')?;
        let (time, consent): (Time, Consent) = (Time(time.parse().ok()?), consent.parse().ok()?);
        let is_recent = time.0.abs_diff(now.0) <= SIGNATURE_LASTS_MS;
        (is_recent && self.signed_part(network, holder, time).is_signed(&consent)).then_some(consent.key)
    }

    fn signed_part(self, network: NsId, holder: PublicKey, time: Time) -> StopNotice {
        let Self { id, stopping, node } = self;
        StopNotice { network, holder, time, node: node.unwrap_or(holder), id, stopping }
    }
}

#[derive(Default)]
pub(crate) struct Stopping(Mutex<BTreeMap<PublicKey, Notices>>);

#[derive(Default)]
struct Notices {
    /// When those before the latest end. They can no longer be taken back, so that any number fit.
    earlier: Option<Instant>,
    latest: Option<(u64, Instant)>,
}

impl Stopping {
    /// `node` must be in the address book, which bounds the memory.
    pub fn hear(&self, node: PublicKey, Notice { id, stopping, .. }: Notice, now: Instant) {
        let mut all = self.0.lock();
        let Notices { earlier, latest } = all.entry(node).or_default();
        latest.take_if(|(latest, _)| *latest == id);
        if stopping && let Some((_, end)) = latest.replace((id, now + LASTS)) {
            *earlier = Some(end);
        }
    }

    /// The nodes whose notices hold.
    pub fn nodes(&self, now: Instant) -> Vec<PublicKey> {
        let mut all = self.0.lock();
        all.retain(|_, Notices { earlier, latest }| {
            (*earlier).max(latest.map(|(_, end)| end)).is_some_and(|end| now < end)
        });
        all.keys().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_is_good_for_one_notice_at_one_node_for_a_while() {
        let (network, holder, other) = (NsId([1; 32]), PublicKey([2; 32]), PublicKey([3; 32]));
        let (key, notice) = (SecretKey::from_seed([4; 32]), Notice { id: 1, stopping: true, node: None });
        let (time, later) = (Time(7), Time(8 + SIGNATURE_LASTS_MS));
        let token = notice.token(network, holder, time, &key);
        assert_eq!(notice.signer(network, holder, &token, time), Some(key.public()));
        let misuses = [
            Notice { id: 2, ..notice }.signer(network, holder, &token, time),
            Notice { stopping: false, ..notice }.signer(network, holder, &token, time),
            Notice { node: Some(other), ..notice }.signer(network, holder, &token, time),
            Notice { node: Some(holder), ..notice }.signer(network, other, &token, time),
            notice.signer(NsId([0; 32]), holder, &token, time),
            notice.signer(network, holder, &token, later),
            notice.signer(network, holder, &token.replacen('7', &later.0.to_string(), 1), later),
        ];
        assert_eq!(misuses, [None; 7]);
    }

    #[test]
    fn a_notice_holds_for_a_minute_unless_its_own_asker_takes_it_back() {
        let (node, key, now) = (Stopping::default(), PublicKey([1; 32]), Instant::now());
        let holds_after = |id, stopping| {
            node.hear(key, Notice { id, stopping, node: None }, now);
            node.nodes(now) == [key]
        };
        assert!(holds_after(1, true) && holds_after(2, false) && !holds_after(1, false));
        assert!(holds_after(1, true) && holds_after(2, true) && holds_after(2, false));
        assert!(node.nodes(now + LASTS).is_empty());
    }
}

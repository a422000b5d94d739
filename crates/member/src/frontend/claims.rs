//! Carries gateways' claims to the leader, and its [shares](crate::lead) back to the gateways that are sending.

use super::Frontend;
use crate::host::Host;
use crate::messages::peer::{MemberMessage, Message};
use keelway_format::PublicKey;
use keelway_peer::{Claim, Share, ToGateway};
use std::collections::BTreeMap;
use std::time::Duration;

/// Older shares are told to nobody.
const FRESH_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Claims {
    unsent: BTreeMap<PublicKey, Vec<Claim>>,
    /// The latest, and when they came.
    shares: Option<(Duration, Vec<Share>)>,
}

impl Frontend {
    /// Keeps an admitted gateway's claims until the next manifest, so that one message takes many.
    pub(crate) fn keep_claims(&mut self, gateway: PublicKey, claims: Vec<Claim>) {
        self.claims.unsent.insert(gateway, claims);
    }

    pub(super) fn send_claims(&mut self, host: &mut Host) {
        if let Some((_, leader)) = self.serving.filter(|_| !self.claims.unsent.is_empty()) {
            let claims = std::mem::take(&mut self.claims.unsent).into_iter().collect();
            host.out.post(self.envelope(leader), MemberMessage::Claimed(claims));
        }
    }

    pub(crate) fn hear_shares(&mut self, shares: Vec<Share>, now: Duration) {
        self.claims.shares = Some((now, shares));
    }

    /// Tells a gateway the shares, unless it has them.
    pub(crate) fn tell_shares(&mut self, gateway: PublicKey, host: &mut Host) {
        self.claims.shares.take_if(|(at, _)| *at + FRESH_FOR <= host.now.elapsed);
        if let Some((at, shares)) = &self.claims.shares
            && let Some(served) = self.gateways.get_mut(&gateway)
            && served.had_shares_of.replace(*at) != Some(*at)
        {
            let (committee, shares) = (self.committee, shares.clone());
            host.out.send(gateway, Message::Gateway(ToGateway::Shares { committee, shares }));
        }
    }

    pub(crate) fn has_admitted(&self, gateway: PublicKey) -> bool {
        self.gateways.contains_key(&gateway)
    }
}

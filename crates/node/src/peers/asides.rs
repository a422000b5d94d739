//! Pings and votes, which pass the messages that wait for a link. They keep their place for as long as none do.

use super::Link;
use super::wire::Wire;
use crate::driver::Driver;
use crate::inbox::Source;
use crate::outbox::{Outbox, Writer};
use anyhow::{Result, ensure};
use keelway_core::{Input, PeerMessage};
use keelway_format::{decode, encode};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

#[derive(Default)]
pub(super) struct Asides {
    outbox: Arc<Outbox<PeerMessage>>,
    /// Whether the main channel's connection can send them. That of a peer of 0.6.0 cannot.
    are_carried: AtomicBool,
    /// Whether that connection has yet to take a write.
    pub is_writing: AtomicBool,
}

impl Asides {
    /// Whether `message` goes this way. `is_behind` says whether the main channel's outbox is.
    pub fn takes(&self, message: &PeerMessage, is_behind: impl FnOnce() -> bool) -> bool {
        message.passes_others()
            && self.are_carried.load(Relaxed)
            && (self.is_writing.load(Relaxed) || is_behind())
    }

    pub fn push(&self, message: PeerMessage) -> Option<Writer> {
        self.outbox.push(message)
    }

    pub async fn send(&self, driver: &Driver, wire: &Wire) -> Infallible {
        self.are_carried.store(wire.has_asides(), Relaxed);
        loop {
            for (message, _) in self.outbox.take().await {
                driver.metrics.peer_sent_messages.inc();
                wire.send_aside(&encode(&message));
            }
        }
    }
}

pub(super) async fn receive(driver: &Arc<Driver>, link: &Link, wire: &Wire) -> Result<Infallible> {
    loop {
        let asides = std::future::poll_fn(|context| wire.poll_asides(context)).await;
        let room = driver.inbox.room(Source::Peer, asides.len() * size_of::<Input>()).await;
        for aside in asides {
            let message: PeerMessage = decode(&aside)?;
            ensure!(message.passes_others(), "it sent a message out of its order");
            let _delivering = link.delivering.lock();
            ensure!(!link.ended.is_cancelled(), "the link has ended");
            driver.inbox.push(Input::Peer(link.peer, message));
        }
        driver.inbox.spend(room);
        driver.drive();
    }
}

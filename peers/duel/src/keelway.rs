//! Keelway, through its Rust client, which signs every write and checks every receipt and page.

use crate::tally::{Screen, Tally};
use crate::threads::Threads;
use crate::{Bid, Bidding, Committee, Load, System};
use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use keelway_client::format::{Change, NsId, Role, SecretKey, Time};
use keelway_client::{Client, Draft, Options, Read, ReadError, Start, Trust, bulk_order, network_of};
use sha2::{Digest, Sha256};
use std::sync::Arc;
use tokio::runtime::Handle;

const AUCTION: &str = "auction";
/// The year 2100. No run reaches it, and every bid pays for it.
const CLOSING_TIME: Time = Time(4_102_444_800_000);
/// Four million namespaces then belong to 30,000 apps.
const QUIET_PER_APP: usize = 133;
/// Quiet namespaces are created in runs of neighbouring IDs, with a few runs unanswered at a time.
const RUN_WRITES: usize = 256;
const OPEN_CREATIONS: usize = 16 * RUN_WRITES;

pub struct Keelway {
    urls: Vec<String>,
    label: String,
    stay: bool,
    trust: Trust,
}

impl Keelway {
    pub async fn connect(urls: Vec<String>, label: String, stay: bool) -> Result<Self> {
        let trust = Trust::new(network_of(&urls[0]).await?);
        Ok(Self { urls, label, stay, trust })
    }

    fn key(&self, role: &str, index: usize) -> SecretKey {
        SecretKey::from_seed(Sha256::digest(format!("{} {role} {index}", self.label)).into())
    }

    fn owner(&self) -> SecretKey {
        self.key("owner", 0)
    }

    fn auction(&self, client: &Client) -> NsId {
        client.namespace(self.owner().public(), AUCTION)
    }

    /// The client starts on node number `node`, and fails over or is steered only to this machine's other nodes.
    async fn dial(&self, node: usize, thread: &Handle) -> Result<Client> {
        let mut options = Options {
            discover: false,
            stay: self.stay,
            ..Options::with_trust(&self.urls, self.trust.clone())
        };
        options.urls.rotate_left(node % self.urls.len());
        Ok(thread.spawn(Client::connect_with(options)).await??)
    }

    async fn dial_all(&self, load: &Load, threads: &Threads) -> Result<Vec<Client>> {
        try_join_all((0..load.connections as usize).map(|node| self.dial(node, threads.of(node)))).await
    }
}

/// Sends the write that `draft` makes for each writer, which keeps to one connection.
fn bidding(
    clients: Vec<Client>,
    tally: Arc<Tally>,
    draft: impl Fn(usize, Bytes) -> Draft + Send + Sync + 'static,
) -> Bidding {
    Arc::new(move |Bid { index, writer, payload }| {
        let tally = tally.clone();
        clients[writer % clients.len()].send_with(draft(writer, payload), move |written| {
            tally.answer(index, written.saved().map_err(|outcome| outcome.to_string()));
        });
    })
}

impl System for Keelway {
    async fn create(&self, _members: usize) -> Result<()> {
        let (client, owner) = (self.dial(0, &Handle::current()).await?, self.owner());
        client.create(&owner, AUCTION).1.await.saved().context("creating the auction")?;
        let closing = client.change(self.auction(&client), &owner, Change::CloseAt(Some(CLOSING_TIME)));
        closing.await.saved().context("setting its closing time")?;
        Ok(())
    }

    async fn locate(&self) -> Result<Committee> {
        let client = self.dial(0, &Handle::current()).await?;
        let location = client.locate(self.auction(&client)).await?;
        let leader = location.members.iter().find(|member| member.key == location.leader);
        let leader = leader.context("the leader is not among the members")?.name.clone();
        Ok(Committee { leader, members: location.members.into_iter().map(|member| member.name).collect() })
    }

    async fn bidders(&self, load: &Load, threads: &Threads, tally: Arc<Tally>) -> Result<Bidding> {
        let clients = self.dial_all(load, threads).await?;
        let auction = self.auction(&clients[0]);
        let keys: Vec<_> = load.share(load.bidders).map(|bidder| self.key("bidder", bidder)).collect();
        let public: Vec<_> = keys.iter().map(SecretKey::public).collect();
        clients[0].grant(auction, &self.owner(), Role::Writer, &public).await.saved().context("granting")?;
        Ok(bidding(clients, tally, move |bidder, payload| Draft::data(auction, &keys[bidder], payload)))
    }

    async fn neighbours(&self, load: &Load, threads: &Threads, tally: Arc<Tally>) -> Result<Bidding> {
        let clients = self.dial_all(load, threads).await?;
        let apps: Vec<_> = (0..load.quiet.div_ceil(QUIET_PER_APP)).map(|app| self.key("app", app)).collect();
        let named = |nth: usize| (nth / QUIET_PER_APP, format!("quiet {nth}"));
        let quiet: Vec<_> = load.share(load.quiet).map(named).collect();
        let id = |(app, name): &(usize, String)| clients[0].namespace(apps[*app].public(), name);
        let ids: Vec<_> = quiet.iter().map(id).collect();
        let creations = bulk_order(&ids, RUN_WRITES).into_iter().enumerate().map(|(turn, at)| {
            let (app, name) = &quiet[at];
            clients[turn / RUN_WRITES % clients.len()].create(&apps[*app], name).1
        });
        let answers = stream::iter(creations).buffer_unordered(OPEN_CREATIONS);
        let saved = answers.map(|written| written.saved().map(drop));
        saved.try_collect::<()>().await.context("creating a quiet namespace")?;
        Ok(bidding(clients, tally, move |at, payload| Draft::data(ids[at], &apps[quiet[at].0], payload)))
    }

    async fn follow(&self, node: usize, thread: &Handle, screen: Screen) -> Result<()> {
        let client = self.dial(node, thread).await?;
        let read = Read::new(self.auction(&client)).key(&self.owner()).start(Start::Next).follow();
        let mut reader = client.read(read).await?;
        thread.spawn(async move {
            let _connection = client;
            loop {
                match reader.try_next().await {
                    Ok(Some(entry)) => {
                        screen.see(entry.seq, entry.write.payload().map_or(&[], |bytes| bytes))
                    }
                    Ok(None) => return screen.give_up("its stream ended"),
                    Err(why @ (ReadError::Fork(_) | ReadError::Diverged { .. })) => {
                        return screen.accuse(why);
                    }
                    Err(why) => return screen.give_up(why),
                }
            }
        });
        Ok(())
    }
}

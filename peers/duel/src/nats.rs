//! NATS JetStream, with one acknowledgement for each message and an ordered consumer for each reader.

use crate::tally::{Screen, Tally};
use crate::threads::Threads;
use crate::{Bid, Bidding, Committee, Load, System};
use anyhow::{Context, Result};
use async_nats::jetstream::{self, consumer, stream};
use async_nats::{Client, ConnectOptions, Message, ServerAddr};
use futures::{StreamExt, future::try_join_all};
use serde_json::Value;
use std::sync::Arc;
use tokio::runtime::Handle;

const AUCTION: &str = "auction";
/// The client's queues are long enough that a spike neither blocks the schedule nor drops a reply.
const QUEUED_REPLIES: usize = 1 << 21;
const QUEUED_WRITES: usize = 1 << 18;

pub struct Nats {
    urls: Vec<String>,
}

impl Nats {
    pub fn new(urls: Vec<String>) -> Self {
        Self { urls }
    }

    /// The client starts on node number `node`, and fails over only to this machine's other nodes.
    async fn dial(&self, node: usize, thread: &Handle) -> Result<Client> {
        let mut urls = self.urls.iter().map(|url| url.parse()).collect::<Result<Vec<ServerAddr>, _>>()?;
        urls.rotate_left(node % self.urls.len());
        let options = ConnectOptions::new().ignore_discovered_servers().retain_servers_order();
        let options = options.subscription_capacity(QUEUED_REPLIES).client_capacity(QUEUED_WRITES);
        Ok(thread.spawn(options.connect(urls)).await??)
    }

    async fn auction(&self, node: usize, thread: &Handle) -> Result<(Client, stream::Stream)> {
        let client = self.dial(node, thread).await?;
        Ok((client.clone(), jetstream::new(client).get_stream(AUCTION).await?))
    }

    async fn publishers(
        &self,
        load: &Load,
        threads: &Threads,
        tally: Arc<Tally>,
        subject: impl Fn(usize) -> String + Send + Sync + 'static,
    ) -> Result<Bidding> {
        let mut clients = Vec::new();
        let dials = (0..load.connections as usize).map(|node| self.dial(node, threads.of(node)));
        for (node, client) in try_join_all(dials).await?.into_iter().enumerate() {
            let (inbox, answers) = (client.new_inbox(), tally.clone());
            let mut replies = client.subscribe(format!("{inbox}.*")).await?;
            threads.of(node).spawn(async move {
                while let Some(reply) = replies.next().await {
                    let index = reply.subject.rsplit('.').next().and_then(|index| index.parse().ok());
                    answers.answer(index.expect("a reply to one of our subjects"), outcome(&reply));
                }
            });
            // The client's own queue is bounded, and the schedule must not wait for it.
            let ((queue, mut due), tally) = (tokio::sync::mpsc::unbounded_channel(), tally.clone());
            threads.of(node).spawn(async move {
                while let Some((subject, index, payload)) = due.recv().await {
                    if let Err(why) =
                        client.publish_with_reply(subject, format!("{inbox}.{index}"), payload).await
                    {
                        tally.answer(index, Err(why.to_string()));
                    }
                }
            });
            clients.push(queue);
        }
        Ok(Arc::new(move |Bid { index, writer, payload }| {
            let sent = clients[writer % clients.len()].send((subject(writer), index, payload));
            sent.expect("its task ends only with the queue");
        }))
    }
}

fn stream_named(name: String, num_replicas: usize) -> stream::Config {
    stream::Config { subjects: vec![name.clone()], name, num_replicas, ..<_>::default() }
}

fn outcome(reply: &Message) -> Result<u64, String> {
    let ack: Value =
        serde_json::from_slice(&reply.payload).map_err(|_| format!("status {:?}", reply.status))?;
    match ack.get("error") {
        Some(error) => Err(error["description"].to_string()),
        None => ack["seq"].as_u64().ok_or_else(|| "an acknowledgement with no number".into()),
    }
}

impl System for Nats {
    async fn create(&self, members: usize) -> Result<()> {
        jetstream::new(self.dial(0, &Handle::current()).await?)
            .create_stream(stream_named(AUCTION.into(), members))
            .await?;
        Ok(())
    }

    async fn locate(&self) -> Result<Committee> {
        let cluster = self
            .auction(0, &Handle::current())
            .await?
            .1
            .cached_info()
            .cluster
            .clone()
            .context("no cluster")?;
        let leader = cluster.leader.context("no leader")?;
        let members =
            cluster.replicas.into_iter().map(|replica| replica.name).chain([leader.clone()]).collect();
        Ok(Committee { leader, members })
    }

    async fn bidders(&self, load: &Load, threads: &Threads, tally: Arc<Tally>) -> Result<Bidding> {
        self.publishers(load, threads, tally, |_| AUCTION.into()).await
    }

    async fn neighbours(&self, load: &Load, threads: &Threads, tally: Arc<Tally>) -> Result<Bidding> {
        let (client, auction) = self.auction(0, &Handle::current()).await?;
        let (streams, members) = (jetstream::new(client), auction.cached_info().config.num_replicas);
        let names: Vec<_> = load.share(load.quiet).map(|nth| format!("quiet{nth}")).collect();
        for name in &names {
            streams.create_stream(stream_named(name.clone(), members)).await?;
        }
        self.publishers(load, threads, tally, move |at| names[at].clone()).await
    }

    async fn follow(&self, node: usize, thread: &Handle, screen: Screen) -> Result<()> {
        let (client, auction) = self.auction(node, thread).await?;
        let (deliver_subject, deliver_policy) = (client.new_inbox(), consumer::DeliverPolicy::New);
        let config = consumer::push::OrderedConfig { deliver_subject, deliver_policy, ..<_>::default() };
        let mut messages = auction.create_consumer(config).await?.messages().await?;
        thread.spawn(async move {
            while let Some(message) = messages.next().await {
                // An ordered consumer reports a missed heartbeat, and then resumes by itself.
                let Ok(message) = message else { continue };
                match message.info() {
                    Ok(info) => screen.see(info.stream_sequence, &message.payload),
                    Err(why) => return screen.give_up(why),
                }
            }
            screen.give_up("its stream ended");
        });
        Ok(())
    }
}

//! JetStream's three ways to publish. Each is a core publish whose reply is the acknowledgement.
//! Speaking that directly keeps a client library's cost and limits out of the figures.

use crate::nats::{connect, read_ack};
use crate::openloop::{Lane, Run};
use anyhow::Result;
use async_nats::{Client, HeaderMap, Subscriber};
use futures::StreamExt;
use serde_json::Value;
use std::collections::VecDeque;
use std::sync::Arc;
use tokio::sync::mpsc::unbounded_channel;

const SUBJECT: &str = "s.0";
/// The server's limit.
const ATOMIC_BATCH_MESSAGES: usize = 1000;
/// One is being stored while the next arrives.
const ATOMIC_BATCHES_IN_FLIGHT: usize = 2;
/// Fast ingest acknowledges by count. The count is chosen so that waiting for it costs 0.5 ms.
const FAST_ACKS_PER_S: u64 = 2000;
const FAST_MESSAGES_IN_FLIGHT: usize = 4096;

async fn listen(port: u16) -> Result<(Client, String, Subscriber)> {
    let client = connect(port).await?;
    let inbox = client.new_inbox();
    let replies = client.subscribe(format!("{inbox}.>")).await?;
    client.flush().await?;
    Ok((client, inbox, replies))
}

pub async fn each(port: u16, run: Arc<Run>) -> Result<Lane> {
    let (client, inbox, mut replies) = listen(port).await?;
    let (lane, mut due) = unbounded_channel::<usize>();
    let payload = run.payload.clone();
    tokio::spawn(async move {
        while let Some(index) = due.recv().await {
            let _ = client.publish_with_reply(SUBJECT, format!("{inbox}.{index}"), payload.clone()).await;
        }
    });
    tokio::spawn(async move {
        while let Some(reply) = replies.next().await {
            let (index, acked) = read_ack(&reply);
            run.answer(index, acked);
        }
    });
    Ok(lane)
}

/// A batch is whatever came due while the ones before it were in flight, so no timer adds to the wait.
pub async fn atomic(port: u16, run: Arc<Run>) -> Result<Lane> {
    let (client, inbox, mut replies) = listen(port).await?;
    let (lane, mut due) = unbounded_channel::<usize>();
    let name = inbox.replace('.', "");
    tokio::spawn(async move {
        let (mut next, mut in_flight) = (Vec::new(), Vec::<Vec<usize>>::new());
        loop {
            tokio::select! {
                Some(reply) = replies.next() => {
                    let (first, acked) = read_ack(&reply);
                    for batch in in_flight.extract_if(.., |batch| batch[0] == first) {
                        batch.into_iter().for_each(|index| run.answer(index, acked));
                    }
                }
                1.. = due.recv_many(&mut next, ATOMIC_BATCH_MESSAGES), if in_flight.len() < ATOMIC_BATCHES_IN_FLIGHT => {
                    for position in 1..=next.len() {
                        let mut headers = HeaderMap::new();
                        headers.insert("Nats-Batch-Id", format!("{name}{}", next[0]));
                        headers.insert("Nats-Batch-Sequence", position.to_string());
                        let payload = run.payload.clone();
                        let _ = if position < next.len() {
                            client.publish_with_headers(SUBJECT, headers, payload).await
                        } else {
                            headers.insert("Nats-Batch-Commit", "1");
                            let reply = format!("{inbox}.{}", next[0]);
                            client.publish_with_reply_and_headers(SUBJECT, reply, headers, payload).await
                        };
                    }
                    in_flight.push(std::mem::take(&mut next));
                }
                else => break,
            }
        }
    });
    Ok(lane)
}

/// One batch lasts the whole run. It fails on a gap, so an acknowledgement covers all before it.
pub async fn fast(port: u16, run: Arc<Run>) -> Result<Lane> {
    let (client, inbox, mut replies) = listen(port).await?;
    let (lane, mut due) = unbounded_channel::<usize>();
    let flow = (run.plan.rate / run.plan.conns as u64 / FAST_ACKS_PER_S).max(1);
    tokio::spawn(async move {
        let (mut sent, mut in_flight, mut window) = (0u64, VecDeque::new(), 1);
        loop {
            tokio::select! {
                Some(reply) = replies.next() => {
                    let reply: Value = serde_json::from_slice(&reply.payload).unwrap_or_default();
                    let stored = match reply["type"].as_str() {
                        Some("ack") => reply["seq"].as_u64(),
                        None if reply.get("error").is_none() => reply["count"].as_u64(),
                        _ => None,
                    };
                    // What is left unanswered after a failure counts as infinitely slow.
                    let Some(stored) = stored else { break eprintln!("fast ingest failed: {reply}") };
                    while let Some((_, index)) = in_flight.pop_front_if(|(position, _)| *position <= stored) {
                        run.answer(index, true);
                    }
                    window = FAST_MESSAGES_IN_FLIGHT;
                }
                Some(index) = due.recv(), if in_flight.len() < window => {
                    sent += 1;
                    let operation = if run.ends_its_lane(index) { 2 } else { u8::from(sent > 1) };
                    let reply = format!("{inbox}.{flow}.fail.{sent}.{operation}.$FI");
                    let _ = client.publish_with_reply(SUBJECT, reply, run.payload.clone()).await;
                    in_flight.push_back((sent, index));
                }
                else => break,
            }
        }
    });
    Ok(lane)
}

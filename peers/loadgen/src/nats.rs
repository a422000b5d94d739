//! NATS JetStream: connecting, and making and probing streams.

use anyhow::{Result, bail};
use async_nats::{Client, ConnectOptions, Message};
use bytes::Bytes;
use futures::{StreamExt, stream};
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout_at};

const CREATES_IN_FLIGHT: usize = 16;
const PROBE_EVERY: Duration = Duration::from_millis(500);

pub async fn connect(port: u16) -> Result<Client> {
    let options = ConnectOptions::new().ignore_discovered_servers().subscription_capacity(1 << 20);
    Ok(options.connect(format!("127.0.0.1:{port}")).await?)
}

/// The number that ends a reply's subject, and whether the reply is a positive ack.
pub fn read_ack(reply: &Message) -> (usize, bool) {
    let index = reply.subject.rsplit('.').next().and_then(|n| n.parse().ok());
    let acked = reply.status.is_none() && reply.payload.starts_with(b"{\"stream\"");
    (index.expect("reply subjects end in a number"), acked)
}

async fn api(client: &Client, subject: String, body: Bytes) -> Option<Value> {
    let reply = client.request(subject, body).await.ok()?;
    serde_json::from_slice(&reply.payload).ok().filter(|v: &Value| v.get("error").is_none())
}

/// `created` counts the unbroken run of streams from S0 that the server confirmed in time.
pub async fn create(port: u16, count: usize, limit_s: u64) -> Result<Value> {
    let client = &connect(port).await?;
    let start = Instant::now();
    let deadline = start + Duration::from_secs(limit_s);
    let create_one = |i: usize| async move {
        let config = json!({"name": format!("S{i}"), "subjects": [format!("s.{i}")],
                            "storage": "file", "num_replicas": 3,
                            "allow_atomic": true, "allow_batched": true});
        let mut retries = 0u64;
        while api(client, format!("$JS.API.STREAM.CREATE.S{i}"), config.to_string().into()).await.is_none() {
            retries += 1;
            sleep(Duration::from_millis(100)).await;
        }
        (i, retries)
    };
    let mut results = stream::iter(0..count).map(create_one).buffer_unordered(CREATES_IN_FLIGHT);
    let (mut done, mut retries, mut finished, mut marks) = (vec![false; count], 0, 0, Vec::new());
    while let Ok(Some((i, tries))) = timeout_at(deadline, results.next()).await {
        done[i] = true;
        retries += tries;
        finished += 1;
        if finished % 1000 == 0 {
            marks.push(start.elapsed().as_millis() as f64 / 1000.0);
        }
    }
    Ok(json!({"created": done.iter().take_while(|&&d| d).count(), "confirmed": finished,
              "retries": retries, "secs": start.elapsed().as_secs_f64(), "secs_at_each_1000": marks}))
}

pub async fn leader(port: u16) -> Result<Value> {
    let client = connect(port).await?;
    for _ in 0..50 {
        if let Some(info) = api(&client, "$JS.API.STREAM.INFO.S0".into(), Bytes::new()).await
            && let Some(name) = info["cluster"]["leader"].as_str()
        {
            return Ok(json!({"leader": name}));
        }
        sleep(Duration::from_millis(100)).await;
    }
    bail!("S0 has no leader")
}

/// Writes to every stream that has not acked yet, once each `PROBE_EVERY`.
pub async fn probe(port: u16, count: usize, limit_s: u64) -> Result<Value> {
    let client = connect(port).await?;
    let inbox = client.new_inbox();
    let mut replies = client.subscribe(format!("{inbox}.*")).await?;
    client.flush().await?;
    println!("ready");
    std::io::stdin().read_line(&mut String::new())?;

    let payload = Bytes::from(vec![b'x'; 256]);
    let start = Instant::now();
    let mut acked = vec![false; count];
    let mut times = Vec::new();
    while times.len() < count && start.elapsed().as_secs() < limit_s {
        let round_end = Instant::now() + PROBE_EVERY;
        for i in (0..count).filter(|&i| !acked[i]) {
            client.publish_with_reply(format!("s.{i}"), format!("{inbox}.{i}"), payload.clone()).await?;
        }
        while let Ok(Some(reply)) = timeout_at(round_end, replies.next()).await {
            let (i, ok) = read_ack(&reply);
            if ok && !std::mem::replace(&mut acked[i], true) {
                times.push(start.elapsed().as_millis() as f64 / 1000.0);
            }
        }
    }
    Ok(json!({"streams": count, "acked": times.len(), "all_s": times.get(count - 1),
              "p99_s": times.get(count * 99 / 100),
              "slower_than_2s": count - times.iter().filter(|&&t| t <= 2.0).count()}))
}

//! Measures one client against a running network: `speed URL [WRITES] [PAYLOAD_BYTES] [batches]`.

use futures::TryStreamExt;
use keelway_client::format::{Action, Body, Setting, Write, WriteId};
use keelway_client::{Client, Options, Read, Written, network_of, new_key};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use std::{sync::Arc, time::Duration, time::Instant};
use tokio::sync::Semaphore;

const CONNECTIONS: usize = 4;
const OPEN_WRITES: u32 = 16_384;

fn cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut args = std::env::args().skip(1);
    let url = args.next().ok_or("usage: speed URL [WRITES] [PAYLOAD_BYTES] [batches]")?;
    let count: u64 = args.next().map_or(Ok(500_000), |text| text.parse())?;
    let payload = bytes::Bytes::from(vec![b'x'; args.next().map_or(Ok(256), |text| text.parse())?]);
    let report = |what: &str, count: u64, (start, cpu_before): (Instant, Duration)| {
        let cpu_us = (cpu() - cpu_before).as_secs_f64() * 1e6 / count as f64;
        println!(
            "{what:<22} {:>9.0} a second, {cpu_us:.1} µs of CPU each",
            count as f64 / start.elapsed().as_secs_f64()
        );
    };
    let must_be_saved = |written: Written| assert!(written.saved().is_ok(), "{}", written.outcome);

    let options = Options::new([&url], network_of(&url).await?);
    let (client, key) = (Client::connect_with(options.clone()).await?, new_key());
    let (ns, created) = client.create(&key, "speed");
    created.await.saved()?;
    let before = match args.next() {
        Some(_) => client.set(ns, &key, [Setting::Batches(true)]).await.saved()?,
        None => 1,
    };

    let (start, writer) = ((Instant::now(), cpu()), client.writer(ns, &key));
    for _ in 0..count {
        writer.append_with(Action::data(payload.clone()), must_be_saved).await;
    }
    writer.flush().await?;
    report("ordered writes", count, start);

    let mut clients = Vec::new();
    for _ in 0..CONNECTIONS {
        clients.push(Client::connect_with(options.clone()).await?);
        clients[clients.len() - 1].dial_leader(ns).await?;
    }
    let deadline = client.time(ns).await?.plus_ms(120_000);
    let sign =
        |nonce| Body::new(ns, WriteId::Auto { deadline, nonce }, Action::data(payload.clone())).sign(&key);
    let writes: Vec<Write> = (0..count).into_par_iter().map(sign).collect();
    let (start, window) = ((Instant::now(), cpu()), Arc::new(Semaphore::new(OPEN_WRITES as usize)));
    for (write, client) in writes.into_iter().zip(clients.iter().cycle()) {
        let room = window.clone().acquire_owned().await?;
        client.submit_with(write, move |written| {
            must_be_saved(written);
            drop(room);
        });
    }
    drop(window.acquire_many(OPEN_WRITES).await?);
    report("writes signed ahead", count, start);

    let (start, mut read) = ((Instant::now(), cpu()), 0);
    let mut reader = client.read(Read::new(ns).key(&key)).await?;
    while let Some(entry) = reader.try_next().await? {
        read += 1;
        assert_eq!(entry.seq, read);
    }
    assert_eq!(read, 2 * count + before);
    report("entries read", read, start);
    Ok(())
}

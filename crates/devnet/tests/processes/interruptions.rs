//! The Rust client's futures are dropped, and the client is closed, at many points.

use crate::support::Net;
use futures::{FutureExt, TryStreamExt, future::join_all};
use keelway_client::*;
use keelway_format::{Action, NsId, Seq};
use std::sync::mpsc;
use std::time::Duration;

/// Large enough that most writes wait for room in a new window.
fn payload(number: usize) -> Vec<u8> {
    format!("{number:<8000}").into()
}

impl Net {
    async fn own_client(&self) -> Client {
        Client::connect(self.devnet.urls(), self.devnet.network()).await.unwrap()
    }

    async fn new_namespace(&self, client: &Client, name: &str) -> NsId {
        let (ns, created) = client.create(&self.owner, name);
        assert_eq!(created.await.saved(), Ok(1));
        ns
    }

    /// How many writes the log has, which must be the first of [`payload`]'s.
    async fn prefix(&self, client: &Client, ns: NsId) -> usize {
        let reader = client.read(Read::new(ns).key(&self.owner).from(2)).await.unwrap();
        let log: Vec<_> =
            reader.map_ok(|entry| entry.write.payload().unwrap().to_vec()).try_collect().await.unwrap();
        assert!(log.iter().cloned().eq((0..log.len()).map(payload)));
        log.len()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_order_is_that_of_the_calls_however_their_futures_are_treated() {
    let net = Net::start(3);
    let client = net.own_client().await;
    let ns = net.new_namespace(&client, "room").await;
    let (writer, mut late, mut forgotten) = (client.writer(ns, &net.owner), Vec::new(), Vec::new());
    for number in 0..400 {
        let write = writer.write(payload(number));
        match number % 4 {
            0 => drop(write),
            1 => drop(write.now_or_never()),
            2 => late.insert(0, write),
            _ => drop(tokio::time::timeout(Duration::from_micros(number as u64), write).await),
        }
        let mut flush = Box::pin(writer.flush());
        if (&mut flush).now_or_never().is_none() {
            forgotten.push(flush);
        }
    }
    join_all(late).await;
    drop(writer);
    client.flush().await;
    assert_eq!(net.prefix(&client, ns).await, 400);

    let last = client.write(ns, &net.owner, payload(400));
    client.flush().await;
    assert_eq!(last.now_or_never().map(|written| written.saved()), Some(Ok(402)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn closing_gives_every_write_an_outcome_and_the_bytes_that_may_have_landed() {
    const WRITES: usize = 100;
    let net = Net::start(3);
    let judge = net.own_client().await;
    for awaited in (0..WRITES).step_by(9) {
        let (client, (tell, told)) = (net.own_client().await, mpsc::channel());
        let ns = net.new_namespace(&client, &awaited.to_string()).await;
        let (writer, mut follow) = (
            client.writer(ns, &net.owner),
            client.read(Read::new(ns).key(&net.owner).follow()).await.unwrap(),
        );
        for number in 0..WRITES {
            let tell = tell.clone();
            let done = move |written| tell.send((number, written)).unwrap();
            let room = writer.append_with(Action::data(payload(number)), done);
            if number < awaited {
                room.await;
            }
        }
        client.close();
        let flushed = writer.flush().await;
        let mut told: Vec<(usize, Written)> = told.try_iter().collect();
        told.sort_by_key(|(number, _)| *number);
        assert_eq!(told.len(), WRITES);
        assert_eq!(flushed, told.iter().try_for_each(|(_, written)| written.saved().map(drop)));
        assert_eq!(writer.write("late").await.await.outcome, Outcome::Unknown(Doubt::Stopped));
        while let Some(Ok(_)) = follow.next_batch().await {}

        // Sending the known bytes again settles them. No write without bytes may be in the log then.
        let signed: Vec<_> = told.into_iter().map_while(|(_, written)| written.write).collect();
        for (write, seq) in signed.iter().zip(2 as Seq..) {
            assert_eq!(judge.submit(write.clone()).await.saved(), Ok(seq));
        }
        assert_eq!(net.prefix(&judge, ns).await, signed.len());
    }
}

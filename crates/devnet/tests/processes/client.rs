//! The Rust client against real nodes.

use crate::support::{Net, PATIENCE};
use futures::{StreamExt, TryStreamExt, future::join_all};
use keelway_client::*;
use keelway_format::{Action, Change, Entry, Grants, Invitation, NotYet, NsId, Refusal, Role, limits};
use keelway_node::config::Tls;
use std::{sync::Arc, time::Duration};

impl Net {
    /// Goes through node `first` while it answers.
    async fn client(&self, first: usize) -> Client {
        let mut urls = self.devnet.urls();
        urls.rotate_left(first);
        let options = Options { timeout: PATIENCE, ..Options::new(urls, self.devnet.network()) };
        Client::connect_with(options).await.unwrap()
    }

    async fn room(&self, client: &Client) -> NsId {
        let (ns, created) = client.create(&self.owner, "room");
        assert_eq!(created.await.saved(), Ok(1));
        ns
    }
}

async fn entries(client: &Client, read: Read) -> Result<Vec<Entry>, ReadError> {
    client.read(read).await?.try_collect().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_ordered_writer_and_a_follower_outlive_their_node_and_the_leader() {
    const ROUND: u64 = 3000;
    let net = Net::start(3);
    let (client, watcher) = (net.client(0).await, net.client(1).await);
    let ns = net.room(&client).await;
    let follow =
        watcher.read(Read::new(ns).key(&net.owner).from(2).to(4 * ROUND + 1).follow()).await.unwrap();
    let follow = tokio::spawn(follow.try_collect::<Vec<Entry>>());
    let (writer, mut pending) = (client.writer(ns, &net.owner), Vec::new());
    for round in 0..4 {
        client.dial_leader(ns).await.unwrap();
        let leader = net.devnet.index_of(&client.locate(ns).await.unwrap().leader).unwrap();
        let watched = watcher.url().and_then(|url| net.devnet.urls().iter().position(|known| *known == url));
        let victim = if round < 2 { leader } else { watched.unwrap_or(leader) };
        for n in round * ROUND..(round + 1) * ROUND {
            pending.push(writer.write(n.to_string()).await);
            if n % ROUND == ROUND / 2 {
                if round % 2 == 0 { net.devnet.kill(victim) } else { net.devnet.freeze(victim) }.unwrap();
            }
        }
        writer.flush().await.unwrap();
        if round % 2 == 0 { net.devnet.start_node(victim, false) } else { net.devnet.thaw(victim) }.unwrap();
        net.devnet.wait_ready(victim).unwrap();
    }
    for (written, seq) in join_all(pending).await.iter().zip(2..) {
        assert_eq!(written.saved(), Ok(seq));
    }
    let followed = tokio::time::timeout(PATIENCE, follow).await.unwrap().unwrap().unwrap();
    let payloads = followed.iter().map(|entry| entry.write.payload().unwrap().to_vec());
    assert!(payloads.eq((0..4 * ROUND).map(|n| n.to_string().into_bytes())));
    assert!(followed == entries(&client, Read::new(ns).key(&net.owner).from(2)).await.unwrap());
}

#[tokio::test]
async fn rights_outcomes_and_receipts() {
    let net = Net::start(3);
    let (client, owner, bidder, guest) = (net.client(0).await, &net.owner, new_key(), new_key());
    let ns = net.room(&client).await;
    assert_eq!(net.room(&client).await, client.namespace(owner.public(), "room"));
    assert_eq!(client.write(ns, &bidder, "early").await.outcome, Outcome::NotYet(NotYet::NotWriter));
    assert_eq!(entries(&client, Read::new(ns).key(&bidder)).await, Err(ReadError::NotReader));

    let mut keys: Vec<_> = (0..limits::KEYS_PER_CHANGE).map(|_| new_key().public()).collect();
    keys.push(bidder.public());
    assert_eq!(client.grant(ns, owner, Role::Writer, &keys).await.saved(), Ok(3));
    let bid = client.write(ns, &bidder, "bid").await;
    assert_eq!(client.revoke(ns, owner, &[bidder.public()], Grants::Stand).await.saved(), Ok(5));
    assert_eq!(client.submit(bid.write.clone().unwrap()).await.saved(), Ok(4));
    assert_eq!(client.write(ns, &bidder, "late").await.outcome, Outcome::Refused(Refusal::Revoked { at: 5 }));

    let invitation =
        Invitation::sign(owner, ns, guest.public(), true, client.time(ns).await.unwrap().plus_ms(600_000));
    let named = |data| Draft::data(ns, &guest, data).id("lot 7").invitation(invitation.clone()).expect_seq(6);
    assert_eq!(client.send(named("a")).await.saved(), Ok(6));
    assert_eq!(client.send(named("b")).await.outcome, Outcome::Refused(Refusal::Conflict { at: 6 }));
    let trail = client.policy_trail(ns, (&guest).into()).await.unwrap();
    assert_eq!(trail.policy().unwrap().revoked_at(&bidder.public()), Some(5));

    let file = client.receipt_file(&bid).unwrap();
    let check = |chunks: Vec<audit::Chunk>| chunks.into_iter().map(audit::Chunk::check).collect();
    assert!(matches!(
        audit::verify(client.network(), &file[..], check, |_| {}),
        Ok(audit::Report::Receipt { .. })
    ));
}

#[tokio::test]
async fn large_entries_are_read_in_pages_and_resumed_on_another_node() {
    let net = Net::start(3);
    let client = net.client(0).await;
    let ns = net.room(&client).await;
    let writer = client.writer(ns, &net.owner);
    for n in 0..200 {
        let payload = vec![n as u8; if n % 10 == 0 { limits::PAYLOAD_BYTES } else { 10 * n }];
        writer.append_with(Action::data(payload), |written| assert!(written.saved().is_ok())).await;
    }
    writer.flush().await.unwrap();
    let read = Read::new(ns).key(&net.owner);
    let mut reader = client.read(read.clone()).await.unwrap();
    assert_eq!(reader.by_ref().take(55).count().await, 55);
    let cursor: Cursor = reader.cursor().to_string().parse().unwrap();
    assert_eq!(reader.next_batch().await.unwrap().unwrap().entries[0].seq, 56);
    let rest = entries(&net.client(2).await, read.start(Start::After(cursor))).await.unwrap();
    assert!(rest.iter().map(|entry| entry.seq).eq(56..=201));
}

#[tokio::test]
async fn a_follow_waits_for_its_namespace_and_ends_at_its_readers_revocation() {
    let net = Net::start(3);
    let (client, reader) = (net.client(0).await, new_key());
    let ns = client.namespace(net.owner.public(), "room");
    assert_eq!(entries(&client, Read::new(ns)).await, Err(ReadError::NotFound));
    let (waited, _) =
        tokio::join!(client.read(Read::new(ns).key(&net.owner).follow().wait()), net.room(&client));
    client.grant(ns, &net.owner, Role::Reader, &[reader.public()]).await.saved().unwrap();
    let follow =
        net.client(1).await.read(Read::new(ns).key(&reader).start(Start::Next).follow()).await.unwrap();
    let revoke = Change::Revoke { keys: vec![reader.public()], grants: Grants::Stand };
    assert_eq!(client.change(ns, &net.owner, revoke).await.saved(), Ok(3));
    assert_eq!(client.write(ns, &net.owner, "secret").await.saved(), Ok(4));
    let mut seen: Vec<_> = follow.map_ok(|entry| entry.seq).collect().await;
    assert_eq!(seen.pop(), Some(Err(ReadError::NotReader)));
    assert!(!seen.contains(&Ok(4)));
    assert_eq!(
        waited.unwrap().take(4).map(|entry| entry.unwrap().seq).collect::<Vec<_>>().await,
        [1, 2, 3, 4]
    );
}

#[tokio::test]
async fn without_a_majority_a_write_is_unknown_and_its_retry_lands_once() {
    let net = Net::start(3);
    let client = net.client(0).await;
    let ns = net.room(&client).await;
    (1..3).for_each(|at| net.devnet.kill(at).unwrap());
    let draft = Draft::data(ns, &net.owner, "bid").lifetime(2 * PATIENCE);
    let unknown = client.with_timeout(Duration::from_secs(1)).send(draft).await;
    assert!(matches!(unknown.outcome, Outcome::Unknown(_)));
    net.devnet.start_node(1, false).unwrap();
    assert_eq!(client.submit(unknown.write.unwrap()).await.saved(), Ok(2));
    assert_eq!(client.head(ns, (&net.owner).into()).await.unwrap().item.size, 2);
}

#[tokio::test]
async fn tls_and_the_network_id_are_checked() {
    let net = Net::start(1);
    let url = net.devnet.urls().remove(0);
    assert_eq!(network_of(&url).await, Ok(net.devnet.network()));
    let elsewhere = Client::connect([&url], NsId::default()).await.unwrap_err();
    assert_eq!(
        elsewhere,
        ConnectError::Failed { url: url.clone(), why: Fault::WrongNetwork(net.devnet.network()) }
    );

    let issued = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let files =
        Tls { certificate: net.folder.path().join("cert.pem"), key: net.folder.path().join("key.pem") };
    std::fs::write(&files.certificate, issued.cert.pem()).unwrap();
    std::fs::write(&files.key, issued.signing_key.serialize_pem()).unwrap();
    net.reconfigure(0, |config| config.clients.tls = Some(files));
    let url = url.replace("http://", "https://");
    let untrusted = network_of(&url).await.unwrap_err().to_string();
    assert!(untrusted.contains("certificate"), "{untrusted}");

    let mut roots = rustls::RootCertStore::empty();
    roots.add(issued.cert.der().clone()).unwrap();
    let tls =
        rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let tls = tls
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let options = Options { tls: Some(Arc::new(tls)), ..Options::new([url], net.devnet.network()) };
    net.room(&Client::connect_with(options).await.unwrap()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_catalogs_ban_that_is_retried_by_its_bytes_reaches_the_lots() {
    let net = Net::start(3);
    let (client, cheat) = (net.client(0).await, new_key());
    let catalog = net.room(&client).await;
    let lot = client.app(catalog, &net.owner).create("lot").await.unwrap();
    client.grant(lot, &net.owner, Role::Writer, &[cheat.public()]).await.saved().unwrap();
    let last = client.write(catalog, &net.owner, "a note").await.saved().unwrap();
    let ban = Changes::new(vec![Change::Revoke { keys: vec![cheat.public()], grants: Grants::Stand }]);
    let early =
        client.change_all(catalog, &Arc::new(net.owner.clone()), &ban.expecting(Some(last + 2))).await;
    assert!(matches!(early.outcome, Outcome::NotYet(NotYet::SeqAhead { .. })));
    client.write(catalog, &net.owner, "another").await.saved().unwrap();
    assert_eq!(client.submit(early.write.unwrap()).await.saved(), Ok(last + 2));
    assert!(client.write(lot, &cheat, "a bid").await.saved().is_err());
}

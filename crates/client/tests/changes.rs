//! A change of policy starts at its call, as any write does.

use futures::FutureExt;
use keelway_client::format::{Grants, NsId, Role, limits};
use keelway_client::{Client, Doubt, Options, Outcome, new_key};
use std::{net::TcpListener, time::Duration};

#[tokio::test]
async fn a_flush_waits_for_changes_that_nobody_has_awaited() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let options = Options::new([format!("http://{}", silent.local_addr().unwrap())], NsId::default());
    let client = Client::start(Options { timeout: Duration::from_millis(50), ..options }).unwrap();
    let (ns, key) = (NsId::default(), new_key());
    let keys: Vec<_> = (0..=limits::KEYS_PER_CHANGE).map(|_| new_key().public()).collect();
    let grant = client.grant(ns, &key, Role::Writer, &keys[..1]);
    let revocation = client.revoke(ns, &key, &keys, Grants::Stand);
    client.flush().await;
    let outcomes = [grant.now_or_never(), revocation.now_or_never()].map(|written| Some(written?.outcome));
    assert_eq!(outcomes, [Some(Outcome::Unknown(Doubt::Unreachable)); 2]);
}

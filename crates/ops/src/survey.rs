//! Takes a [`Survey`] from this machine.

use crate::{Http, roster};
use anyhow::{Context, Result};
use futures::StreamExt;
use keelway_client::Client;
use keelway_node::seats::Seats;
use serde::Deserialize;
use std::time::Duration;

pub use keelway_node::survey::{Committee, Node, Stall, Survey, find};

const CALLS_AT_ONCE: usize = 64;
/// The roster only adds detail, so a survey does not wait long for it.
const ROSTER_PATIENCE: Duration = Duration::from_secs(2);

/// The address book of the node that `client` talks to.
pub async fn book(client: &Client, http: &Http) -> Result<Vec<Node>> {
    #[derive(Deserialize)]
    struct Book {
        nodes: Vec<Node>,
    }
    client.ready().await?;
    let url = client.url().context("the node has hung up: try again")?;
    Ok(http.get::<Book>(&url, &format!("/v1/nodes?limit={}", u32::MAX)).await?.nodes)
}

pub async fn take(client: &Client, http: &Http) -> Result<Survey> {
    let visit = async |node: Node| {
        let seats = http.get::<Seats>(&node.url, "/v1/seats").await.ok();
        Node { seats: seats.filter(|seats| seats.node == node.key), ..node }
    };
    let visits = futures::stream::iter(book(client, http).await?).map(visit).buffer_unordered(CALLS_AT_ONCE);
    let roster = tokio::time::timeout(ROSTER_PATIENCE, roster::read(client));
    let (nodes, roster) = tokio::join!(visits.collect(), roster);
    let directory = client.trust().directory().context("no node has been reached")?;
    Ok(Survey::new(nodes, directory.charters(), roster.ok().and_then(Result::ok)))
}

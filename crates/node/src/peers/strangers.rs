//! How a node introduces itself to one that has hung up on it, perhaps for not knowing its key.
//!
//! It connects once more, greets with [`NOBODY`], sends its introduction and closes. The other node's core
//! judges that, and if it puts the sender in the address book, the next dial succeeds.

use super::connection::Greeting;
use super::tls::Stream;
use super::{Channel, LinkId};
use crate::driver::Driver;
use crate::inbox::Source;
use crate::tcp;
use anyhow::{Context, Result};
use keelway_core::{Input, Introduction};
use keelway_format::{PublicKey, decode, encode};
use std::sync::Arc;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// Stands in a greeting for no link at all.
pub(super) const NOBODY: LinkId = LinkId(0);

/// Hands the core what a stranger has to say.
pub(super) async fn hear(driver: &Arc<Driver>, peer: PublicKey, stream: Stream) -> Result<()> {
    let mut bytes = Vec::new();
    stream.take(Introduction::MAX_BYTES as u64).read_to_end(&mut bytes).await?;
    let mut inputs = vec![Input::Stranger(peer, decode(&bytes)?)];
    driver.inbox.push_all(driver.inbox.room(Source::Client, bytes.len()).await, &mut inputs);
    driver.drive();
    Ok(())
}

pub(super) async fn introduce(driver: &Driver, peer: PublicKey) -> Result<()> {
    let introduction = driver.introduction(peer).context("this node is not in the roster")?;
    let node = driver.peers.node(peer).context("it has left the roster")?;
    let stream = tcp::connect(&node.address, driver.peers.dial_from).await?;
    let mut stream = driver.peers.tls.connect(stream, peer).await?;
    Greeting { link: NOBODY, channel: Channel::Main }.write(&mut stream).await?;
    stream.write_all(&encode(&introduction)).await?;
    stream.shutdown().await?;
    // Closing with the other end's TLS records unread would reset the connection, and lose what was sent.
    Ok(stream.read(&mut [0]).await.map(drop)?)
}

//! How a node introduces itself to one that has hung up on it, perhaps for not knowing its key.
//!
//! It connects once more, greets with [`NOBODY`], sends its introduction. The other node's core
//! judges that, and if it puts the sender in the address book, the next dial succeeds. Its answer says where the next
//! introduction should go on, and tells a retired node which seats it has lost and which decrees it has missed.

use super::connection::Greeting;
use super::tls::Stream;
use super::{Channel, LinkId};
use crate::driver::Driver;
use crate::inbox::Source;
use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use keelway_core::{Input, Introduction, Rebuff};
use keelway_format::{PublicKey, decode, encode};
use std::sync::Arc;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// Stands in a greeting for no link at all.
pub(super) const NOBODY: LinkId = LinkId(0);

async fn read<T: BorshDeserialize>(stream: &mut Stream, max_bytes: usize) -> Result<(T, usize)> {
    let mut bytes = Vec::new();
    stream.take(max_bytes as u64).read_to_end(&mut bytes).await?;
    Ok((decode(&bytes)?, bytes.len()))
}

/// Hands the core what a stranger has to say, and answers it.
pub(super) async fn hear(driver: &Arc<Driver>, peer: PublicKey, mut stream: Stream) -> Result<()> {
    let (introduction, bytes): (Box<Introduction>, _) = read(&mut stream, Introduction::MAX_BYTES).await?;
    let room = driver.inbox.room(Source::Client, bytes).await;
    let rebuff = driver.rebuff(peer, &introduction);
    driver.inbox.push(Input::Stranger(peer, introduction));
    driver.inbox.spend(room);
    driver.drive();
    stream.write_all(&encode(&rebuff)).await?;
    Ok(stream.shutdown().await?)
}

pub async fn introduce(driver: &Arc<Driver>, peer: PublicKey, address: &str) -> Result<()> {
    let introduction = driver.introduction(peer).context("this node is not in the roster")?;
    let mut stream = driver.peers.connect(peer, address).await?;
    Greeting { link: NOBODY, channel: Channel::Main }.write(&mut stream).await?;
    stream.write_all(&encode(&introduction)).await?;
    stream.shutdown().await?;
    driver.hear_rebuff(peer, &read(&mut stream, Rebuff::MAX_BYTES).await?.0);
    Ok(())
}

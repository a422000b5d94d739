//! Gives a caller its answer piece by piece, and keeps a slow caller's out of the others' way.
//!
//! The server is given one small piece at a time, so the rest stays here. If the caller is slow while others wait for
//! room, that rest moves to a file with no name, and no longer counts against the budget.

use super::budget::Budget;
use axum::body::{Body, BodyDataStream, Bytes, HttpBody};
use axum::{http::header, response::Response};
use futures::{TryStreamExt, stream};
use std::io::{self, Seek, Write};
use std::{sync::Arc, time::Duration};
use tokio::io::AsyncReadExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

const PIECE_BYTES: usize = 32 << 10;
/// A caller on this host that is reading takes a piece far sooner.
const SLOW: Duration = Duration::from_millis(20);

pub fn spooled(mut answer: Response, budget: Arc<Budget>) -> Response {
    match answer.body().size_hint().exact() {
        Some(len) if len <= PIECE_BYTES as u64 => return answer,
        Some(len) => _ = answer.headers_mut().insert(header::CONTENT_LENGTH, len.into()),
        None => {}
    }
    answer.map(|body| {
        let (parts, turn) = (body.into_data_stream(), Semaphore::new(1).into());
        let spool = Spool { parts, rest: Bytes::new(), file: None, turn, budget };
        Body::from_stream(stream::try_unfold(spool, async |mut spool| {
            io::Result::Ok(spool.next().await?.map(|piece| (piece, spool)))
        }))
    })
}

struct Spool {
    parts: BodyDataStream,
    /// What is left of the present part, unless that is in `file`.
    rest: Bytes,
    file: Option<(tokio::fs::File, OwnedSemaphorePermit)>,
    /// The piece that the server has yet to send holds its one permit.
    turn: Arc<Semaphore>,
    budget: Arc<Budget>,
}

struct Piece {
    bytes: Vec<u8>,
    _turn: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Spool {
    async fn next(&mut self) -> io::Result<Option<Bytes>> {
        let mut piece = Piece { _turn: self.await_turn().await?, bytes: Vec::new() };
        while piece.bytes.is_empty() {
            if let Some((file, _)) = &mut self.file {
                piece.bytes.reserve(PIECE_BYTES);
                if file.read_buf(&mut piece.bytes).await? == 0 {
                    self.file = None;
                }
            } else if self.rest.len() > PIECE_BYTES {
                piece.bytes = self.rest.split_to(PIECE_BYTES).to_vec();
            } else if !self.rest.is_empty() {
                piece.bytes = std::mem::take(&mut self.rest).to_vec();
            } else {
                let Some(part) = self.parts.try_next().await.map_err(io::Error::other)? else {
                    return Ok(None);
                };
                self.rest = part;
            }
        }
        Ok(Some(Bytes::from_owner(piece)))
    }

    /// Waits until the last piece has left.
    async fn await_turn(&mut self) -> io::Result<OwnedSemaphorePermit> {
        let mut turn = std::pin::pin!(self.turn.clone().acquire_owned());
        if let Ok(turn) = timeout(SLOW, &mut turn).await {
            return turn.map_err(io::Error::other);
        }
        tokio::select! {
            turn = &mut turn => return turn.map_err(io::Error::other),
            () = self.budget.shortage(), if !self.rest.is_empty() => self.move_to_file().await?,
        }
        turn.await.map_err(io::Error::other)
    }

    async fn move_to_file(&mut self) -> io::Result<()> {
        let rest = std::mem::take(&mut self.rest);
        let room =
            self.budget.files.clone().try_acquire_many_owned(rest.len() as u32).map_err(io::Error::other)?;
        let written = tokio::task::spawn_blocking(move || {
            let mut file = tempfile::tempfile()?;
            file.write_all(&rest).and_then(|()| file.rewind()).map(|()| file)
        });
        self.file = Some((written.await??.into(), room));
        Ok(())
    }
}

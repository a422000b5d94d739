//! Standard input as lines of bytes, as they come.

use crate::stdio;
use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{Stream, stream};
use keelway_format::limits;
use rustix::event::PollFlags;
use std::io;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio_util::sync::CancellationToken;

const BUFFER_BYTES: usize = 256 << 10;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
const UTF_16_MARKS: [&[u8]; 2] = [b"\xff\xfe", b"\xfe\xff"];
/// Long enough that a line cut here is still over the limit of a payload.
const LINE_BYTES: usize = BYTE_ORDER_MARK.len() + limits::PAYLOAD_BYTES + b"\r\n".len();

/// A line ends at `\n` or at the end of the input. Unless `exact`, a `\r` before the `\n` and a
/// byte order mark before the first line are no part of it, and text whose lines end in another
/// way, such as UTF-16, is an error. A line that is too long for a payload is cut short and is the last.
/// After `stop`, the stream ends with the lines already in memory.
pub fn stdin(exact: bool, stop: CancellationToken) -> impl Stream<Item = Result<Bytes>> {
    let input = BufReader::with_capacity(BUFFER_BYTES, tokio::io::stdin());
    stream::try_unfold((Some((input, stop)), true), move |(open, first)| async move {
        let Some((mut input, stop)) = open else { return Ok(None) };
        let (mut line, mut limited) = (Vec::new(), (&mut input).take(LINE_BYTES as u64));
        let read = tokio::select! {
            biased;
            read = read_line(&mut limited, &mut line) => read?,
            () = stop.cancelled() => 0,
        };
        let ended = line.pop_if(|last| *last == b'\n').is_some();
        // Ctrl-C also ends the program that feeds the pipe, perhaps in the middle of a line.
        if read == 0 || (!ended && crate::signals::is_deferred()) {
            return Ok(None);
        }
        if !exact {
            ensure!(
                !(first && UTF_16_MARKS.iter().any(|mark| line.starts_with(mark))),
                "the input is UTF-16: save it as UTF-8, or pipe it through `iconv -f UTF-16 -t UTF-8`"
            );
            line.pop_if(|last| ended && *last == b'\r');
            ensure!(
                !line.contains(&b'\r'),
                "the input has lines that end in carriage returns alone: pipe it through `tr '\\r' '\\n'`"
            );
            if first && line.starts_with(BYTE_ORDER_MARK) {
                line.drain(..BYTE_ORDER_MARK.len());
            }
        }
        Ok(Some((line.into(), (ended.then_some((input, stop)), false))))
    })
}

async fn read_line(input: &mut (impl AsyncBufRead + Unpin), line: &mut Vec<u8>) -> io::Result<usize> {
    loop {
        match input.read_until(b'\n', line).await {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                tokio::task::spawn_blocking(|| stdio::await_ready(&io::stdin(), PollFlags::IN)).await??;
            }
            read => return read.map(|_| line.len()),
        }
    }
}

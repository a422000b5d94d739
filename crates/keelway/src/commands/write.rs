//! `keelway write`.

use super::{change::NumberFlags, lines, proof, rights};
use crate::context::Context;
use crate::exit::{Exit, unknown_if_unheard};
use crate::{print, print::Out, report::Report, signals, stdio::Waiting, values};
use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream, stream::FusedStream};
use keelway_client::{Draft, Pending, Written};
use keelway_format::{Action, Invitation, NsId, Payload, limits};
use std::cell::RefCell;
use std::collections::VecDeque;
use std::ffi::OsString;
use std::io::{IsTerminal, Read};
use std::os::unix::ffi::OsStringExt;
use std::task::Poll;

/// The most lines whose results are awaited. The client's own window is the tighter bound in bytes.
const LINES_IN_FLIGHT: usize = 65_536;
/// So many results are printed before more lines are read.
const RESULTS_TOGETHER: usize = 512;

#[derive(clap::Args)]
#[group(id = "write")]
pub struct Args {
    /// A namespace's name or ID
    ns: String,
    /// Up to 1 MiB [default: all of standard input]
    #[arg(allow_negative_numbers = true)]
    data: Option<OsString>,
    /// A name under which at most one write is ever saved, or the ID of an earlier write to retry
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    id: Option<String>,
    #[command(flatten)]
    numbers: NumberFlags,
    /// What `keelway invite` printed for this key, or a file that holds it
    #[arg(long)]
    invitation: Option<String>,
    #[command(flatten)]
    receipt: proof::ReceiptFile,
    /// One write for each line of standard input, pipelined and in order. Stops at the first failure
    #[arg(long, group = "by_line", conflicts_with_all = ["data", "id", "expect_seq", "receipt"])]
    lines: bool,
    /// One entry for each line of standard input, all or none, under one ID. Up to 1,024 lines and 1 MiB
    #[arg(long, group = "by_line", conflicts_with_all = ["data", "invitation"])]
    batch: bool,
    /// Keep a carriage return at a line's end, and any byte order mark at the input's start
    #[arg(long, requires = "by_line")]
    exact: bool,
}

impl Args {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (ns, signer) = (context.ns(&self.ns)?, context.signer()?);
        let invitation = match &self.invitation {
            Some(text) => Some(rights::read_invitation(&values::text_or_file(text)?, ns, &signer)?),
            None => None,
        };
        if self.lines {
            return unknown_if_unheard(write_lines(context, out, ns, invitation, self.exact).await);
        }
        let (expect_seq, era) = self.numbers.resolve(ns, None)?;
        let action = if self.batch {
            batch_of_lines(self.exact).await?
        } else {
            data(self.data.map_or_else(standard_input, |data| Ok(data.into_vec()))?.into(), invitation)
        };
        let receipt_file = self.receipt.open()?;
        signals::defer()?;
        let draft = Draft::shared(ns, signer.key, action);
        let written = context.client()?.send(Draft { id: self.id.clone(), expect_seq, era, ..draft }).await;
        let report = Report::new(&written, self.id.as_deref(), Some(&signer.name));
        let exit = report.naming_eras(context, &written, "--era ").await.show(out)?;
        proof::save_receipt(context, &written, receipt_file).await?;
        Ok(exit)
    }
}

fn data(payload: Bytes, invitation: Option<Invitation>) -> Action {
    Action::Data { payload: Payload::Bytes(payload), invitation: invitation.map(Box::new) }
}

/// Stops one byte past the limit, which is enough for the write to be refused.
fn standard_input() -> Result<Vec<u8>> {
    if std::io::stdin().is_terminal() {
        print::note("type the data, then Ctrl-D");
    }
    let mut payload = Vec::new();
    Waiting(std::io::stdin()).take(limits::PAYLOAD_BYTES as u64 + 1).read_to_end(&mut payload)?;
    Ok(payload)
}

/// Stops one line past the limits, which is enough for the batch to be refused.
async fn batch_of_lines(exact: bool) -> Result<Action> {
    let (mut input, mut all, mut bytes) =
        (std::pin::pin!(lines::stdin(exact, Default::default())), Vec::new(), 0);
    while all.len() <= limits::BATCH_ENTRIES as usize
        && bytes <= limits::PAYLOAD_BYTES
        && let Some(line) = input.try_next().await?
    {
        bytes += line.len();
        all.push(line);
    }
    ensure!(!all.is_empty(), Exit::Usage.because("the batch is empty: give it at least one line"));
    Ok(Action::batch(all))
}

/// The outcomes that have come, in the order of their writes. It goes on taking writes while it waits.
fn in_order(
    mut taken: impl FusedStream<Item = Result<Pending>> + Unpin,
) -> impl Stream<Item = Vec<Result<Written>>> + Unpin {
    let mut open = VecDeque::new();
    stream::poll_fn(move |cx| {
        while open.len() < LINES_IN_FLIGHT
            && let Poll::Ready(Some(next)) = taken.poll_next_unpin(cx)
        {
            open.push_back(next);
        }
        let mut ready = Vec::new();
        while ready.len() < RESULTS_TOGETHER
            && let Some(next) = open.pop_front()
        {
            match next.map(|mut pending| (pending.poll_unpin(cx), pending)) {
                Ok((Poll::Ready(written), _)) => ready.push(Ok(written)),
                Ok((Poll::Pending, pending)) => {
                    open.push_front(Ok(pending));
                    break;
                }
                Err(error) => ready.push(Err(error)),
            }
        }
        match ready.is_empty() {
            false => Poll::Ready(Some(ready)),
            true if open.is_empty() && taken.is_terminated() => Poll::Ready(None),
            true => Poll::Pending,
        }
    })
}

/// The log gets the first so many lines, in order. Every line that was read gets a result.
async fn write_lines(
    context: &Context,
    out: &mut Out,
    ns: NsId,
    invitation: Option<Invitation>,
    exact: bool,
) -> Result<Exit> {
    let signer = context.signer()?;
    let (writer, stop) = (&context.client()?.writer(ns, &signer.key), signals::defer()?.child_token());
    // It rides with each line until one is saved, since a later line may reach the leader first.
    let invitation = RefCell::new(invitation);
    // A failure to read takes its turn behind the lines in flight, so that they are reported first.
    let taken = lines::stdin(exact, stop.clone()).then(|line| {
        let action = line.map(|line| data(line, invitation.borrow().clone()));
        async move { anyhow::Ok(writer.append(action?).await) }
    });
    let mut results = in_order(Box::pin(taken.fuse()));
    let (mut count, mut failure, mut unread, mut printed) = (0u64, None, None, Ok(()));
    while let Some(ready) = results.next().await {
        for written in ready {
            let written = match written {
                Ok(written) => written,
                Err(error) => {
                    unread = Some(error);
                    continue;
                }
            };
            if written.saved().is_ok() {
                invitation.take();
            }
            let report = Report::new(&written, None, Some(&signer.name));
            printed = printed.and_then(|()| out.result(&report, &report));
            count += 1;
            if report.exit != Exit::Done && failure.is_none() {
                failure = Some((count, report));
                stop.cancel();
            }
        }
        printed = printed.and_then(|()| out.flush());
        match &printed {
            Err(error) if Exit::of(error) == Exit::Done => return Ok(Exit::Unknown),
            // The lines in flight are still counted, so that standard error can say where to resume.
            Err(_) => stop.cancel(),
            Ok(()) => {}
        }
    }
    if let Some((line, report)) = failure {
        print::note(format_args!(
            "line {line}: {report}\nThe lines before it are saved. None after line {count} was sent."
        ));
        return printed.map(|()| report.exit);
    }
    if signals::is_deferred() || printed.is_err() || (unread.is_some() && count > 0) {
        print::note(format_args!("The first {count} lines are saved. None after line {count} was sent."));
    }
    printed?;
    unread.map_or(Ok(Exit::Done), Err)
}

//! A read, as a stream of entries.

use crate::client::Client;
use crate::driver::{Listener, ReadEvent};
use futures::{Stream, StreamExt, channel::mpsc};
use keelway_format::{Certified, Entry, Head, Page, Seq};
use keelway_protocol::{Batch, Command, Cursor, Id, Lineage, Place, Read, ReadError};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

/// Yields consecutive verified entries, with no gap and no repeat, across any number of nodes. It
/// fetches a bounded amount ahead, so it may be left unread for any time. An error ends it.
#[derive(Debug)]
pub struct Reader {
    feed: Feed,
    head: Certified<Head>,
    place: Place,
    /// The last entry of the last batch, and how many lay between that batch and the one before.
    last: Seq,
    skipped: Seq,
    /// What is left of the batch that is being yielded entry by entry.
    rest: Option<(std::vec::IntoIter<Entry>, Arc<Page>, Box<Lineage>)>,
}

/// Ends the read when dropped, also while it is being opened.
#[derive(Debug)]
struct Feed {
    client: Client,
    id: Id,
    events: mpsc::UnboundedReceiver<ReadEvent>,
    /// The next event, if it has been looked at. It still counts against the budget.
    peeked: Option<Box<ReadEvent>>,
    unreported_bytes: usize,
    /// Whether it follows only the newest entry, and so asks for the next only when its consumer does.
    is_paced: bool,
    ended: bool,
}

impl Reader {
    pub(crate) async fn open(client: Client, read: Read) -> Result<Self, ReadError> {
        let (id, (sender, events)) = (client.id(), mpsc::unbounded());
        let is_paced = read.latest.is_some();
        client.command(id, Command::Read(read), Some(Listener::Read(sender)));
        let mut feed = Feed { client, id, events, peeked: None, unreported_bytes: 0, is_paced, ended: false };
        match feed.events.next().await {
            Some(ReadEvent::Started(head, cursor)) => Ok(Self {
                feed,
                head: *head,
                place: Place::new(cursor),
                last: cursor.seq,
                skipped: 0,
                rest: None,
            }),
            Some(ReadEvent::Ended(Err(error))) => Err(error),
            _ => Err(ReadError::Stopped),
        }
    }

    /// The namespace's head when the read started.
    pub fn head(&self) -> &Certified<Head> {
        &self.head
    }

    /// The same head's size. Its proof is let go, for one of very many readers.
    pub(crate) fn take_size(&mut self) -> Seq {
        self.head.proof.siblings = Vec::new();
        self.head.item.size
    }

    /// How many entries it passed over just before the last batch, as one that follows the [latest](Read::latest) does.
    pub fn skipped(&self) -> Seq {
        self.skipped
    }

    fn poll_feed(&mut self, cx: &mut Context) -> Poll<Option<Result<Batch, ReadError>>> {
        self.feed.poll_batch(cx).map_ok(|batch| {
            self.skipped = batch.entries[0].seq.saturating_sub(self.last + 1);
            self.last = batch.entries[batch.entries.len() - 1].seq;
            batch
        })
    }

    /// The place after the last entry yielded. [`crate::Start::After`] resumes from it.
    pub fn cursor(&mut self) -> Cursor {
        self.place.cursor()
    }

    /// All the entries that have come together, with the page that proves them. This is cheaper than
    /// taking them one by one. No entry is lost if the future is dropped.
    pub async fn next_batch(&mut self) -> Option<Result<Batch, ReadError>> {
        std::future::poll_fn(|cx| self.poll_batch(cx)).await
    }

    /// Waits until [`Reader::next_batch`] has an answer, and gives the size of that batch's head, or 0 at the end.
    pub(crate) async fn peek_size(&mut self) -> Seq {
        if self.feed.peeked.is_none() && !self.feed.ended {
            self.feed.peeked = self.feed.events.next().await.map(Box::new);
        }
        if let Some(ReadEvent::Entries(batch)) = self.feed.peeked.as_deref() {
            batch.page.head.item.size
        } else {
            0
        }
    }

    /// Waits until [`Reader::next_at_hand`] has an entry to give. The cursor does not move.
    pub fn poll_at_hand(&mut self, cx: &mut Context) -> Poll<Option<Result<(), ReadError>>> {
        while self.size_hint().0 == 0 {
            self.rest = None;
            let Some(batch) = ready!(self.poll_feed(cx)?) else { return Poll::Ready(None) };
            self.place.descend(batch.lineage);
            self.rest = Some((batch.entries.into_iter(), batch.page, batch.lineage.into()));
        }
        Poll::Ready(Some(Ok(())))
    }

    /// The next entry, if it is in the batch in hand.
    pub fn next_at_hand(&mut self) -> Option<Entry> {
        let (entries, page, _) = self.rest.as_mut()?;
        entries.next().inspect(|entry| self.place.advance(page, entry.seq))
    }

    pub fn poll_batch(&mut self, cx: &mut Context) -> Poll<Option<Result<Batch, ReadError>>> {
        let next = match self.rest.take().filter(|(entries, ..)| entries.len() > 0) {
            Some((entries, page, lineage)) => {
                Some(Ok(Batch { entries: entries.collect(), page, lineage: *lineage }))
            }
            None => ready!(self.poll_feed(cx)),
        };
        if let Some(Ok(Batch { entries, page, lineage })) = &next
            && let Some(last) = entries.last()
        {
            self.place.descend(*lineage);
            self.place.advance(page, last.seq);
        }
        Poll::Ready(next)
    }
}

impl Stream for Reader {
    type Item = Result<Entry, ReadError>;

    fn poll_next(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Option<Self::Item>> {
        let reader = self.get_mut();
        Poll::Ready(ready!(reader.poll_at_hand(cx)?).and_then(|()| reader.next_at_hand()).map(Ok))
    }

    /// At least the entries that are left of the batch in hand.
    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.rest.as_ref().map_or(0, |(entries, ..)| entries.len()), None)
    }
}

impl Feed {
    fn report(&mut self) {
        let bytes = std::mem::take(&mut self.unreported_bytes);
        self.client.command(self.id, Command::Consumed { bytes }, None);
    }

    fn poll_batch(&mut self, cx: &mut Context) -> Poll<Option<Result<Batch, ReadError>>> {
        if self.ended {
            return Poll::Ready(None);
        } else if self.is_paced && self.unreported_bytes > 0 {
            self.report();
        }
        let event = match self.peeked.take() {
            Some(event) => Some(*event),
            None => ready!(self.events.poll_next_unpin(cx)),
        };
        let end = match event {
            Some(ReadEvent::Entries(batch)) => {
                self.unreported_bytes += batch.weight();
                // It is reported in steps, so that a small live page costs no message.
                if !self.is_paced
                    && self.unreported_bytes >= self.client.tuning().least_read_ahead_bytes() / 2
                {
                    self.report();
                }
                return Poll::Ready(Some(Ok(batch)));
            }
            Some(ReadEvent::Ended(result)) => result,
            Some(ReadEvent::Started(..)) | None => Err(ReadError::Stopped),
        };
        self.ended = true;
        Poll::Ready(end.err().map(Err))
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        self.client.command(self.id, Command::Cancel, None);
    }
}

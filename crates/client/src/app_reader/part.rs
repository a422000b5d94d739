//! One namespace's read within an app's.

use super::close::{Close, DroppedData};
use super::letters::DeadLetters;
use super::listers::Listers;
use super::notes;
use super::piece::{Notice, Piece};
use super::starts::{Leeway, Resumed};
use crate::{client::Client, reader::Reader};
use keelway_format::{NsId, Seq, Time};
use keelway_protocol::{Access, Answer, Cursor, Doubt, Question, Read, ReadError, Start};
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::{sync::Semaphore, time::Instant};

/// What a worker has rejected is given again after the first wait, which doubles up to the second.
const REJECTED: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(30));
/// A follow tries a namespace again after the first wait, which doubles up to the second.
const RETRY: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(10));
/// A new namespace is listed before its readers are granted, so a follow reports only this try's failure.
const REPORTED_TRY: u32 = 5;

/// A recovery can undo a deletion. So a follow asks after each namespace that has left this often, and with this pause
/// between any two.
const REVISIT: (Duration, Duration) = (Duration::from_secs(5), Duration::from_millis(20));
/// The same for the namespaces that the node has no room to follow. Each visit asks for a follow, and failing that
/// reads to the head.
const POLL: (Duration, Duration) = (Duration::from_secs(1), Duration::from_millis(1));

/// So many namespaces are opened at once, since that takes far more memory than following them. One that has not
/// answered within the time lets the next begin.
const OPENING: (usize, Duration) = (4096, Duration::from_millis(500));

/// When the last of a reader's visits of each kind is due.
#[derive(Default)]
struct Revisits([Mutex<Option<Instant>>; 2]);

impl Revisits {
    fn book(&self, has_left: bool) -> Instant {
        let (each, between) = if has_left { REVISIT } else { POLL };
        let mut last = self.0[usize::from(has_left)].lock().expect("no holder panics");
        let soonest = Instant::now() + each;
        let at = last.map_or(soonest, |last| soonest.max(last + between));
        *last.insert(at)
    }
}

/// How a group gets past trouble, and what else it is told.
#[derive(Default)]
pub(crate) struct Rules {
    pub tries: u32,
    pub dead_letters: Option<DeadLetters>,
    pub skip_trimmed: bool,
    /// Closes after this time are told.
    pub closes: Option<Time>,
}

impl Rules {
    /// A plain reader has no tries.
    fn is_workers(&self) -> bool {
        self.tries > 0
    }
}

/// Why a worker has turned something down.
pub(crate) struct Rejection {
    pub error: String,
    /// Whether the fault is known to lie in what was given. Otherwise it makes no dead letter.
    pub is_sure: bool,
}

/// What all the parts of one reader have in common.
pub(super) struct Shared {
    pub client: Client,
    /// Its start is the consumer's, and not any namespace's.
    pub read: Read,
    pub rules: Rules,
    listers: Arc<Listers>,
    revisits: Revisits,
    turns: Semaphore,
    dropped_data: Mutex<DroppedData>,
}

impl Shared {
    pub fn new(client: Client, read: Read, listers: Arc<Listers>, rules: Rules) -> Arc<Self> {
        let (revisits, turns) = (Revisits::default(), Semaphore::new(OPENING.0));
        Arc::new(Self { client, read, rules, listers, revisits, turns, dropped_data: Mutex::default() })
    }

    pub fn dropped_data(&self) -> MutexGuard<'_, DroppedData> {
        self.dropped_data.lock().expect("no holder panics")
    }

    async fn in_turn<F: Future>(&self, begin: impl FnOnce() -> F) -> F::Output {
        let turn = self.turns.acquire().await;
        let mut work = Box::pin(begin());
        if let Ok(done) = Box::pin(tokio::time::timeout(OPENING.1, &mut work)).await {
            return done;
        }
        drop(turn);
        work.await
    }
}

pub(super) type Step = Result<Box<Piece>, (NsId, ReadError)>;

fn doubled((first, longest): (Duration, Duration), times: u32) -> Duration {
    (first * (1 << times.min(16))).min(longest)
}

/// Whether a follow keeps trying a namespace that has failed so.
pub(crate) fn can_pass(error: &ReadError) -> bool {
    use ReadError::*;
    matches!(error, NotFound | NotReader | Foreign | Frozen { .. } | Timeout(_) | Held { .. })
}

/// Whether a namespace that has failed so is no longer the app's.
pub(crate) fn has_left(error: &ReadError, is_listed: bool) -> bool {
    matches!((error, is_listed), (ReadError::Deleted { .. }, _) | (ReadError::NotReader, false))
}

/// What the part cannot go past yet, and why.
enum Hold {
    /// The worker has just rejected it.
    Rejected(Piece, Rejection),
    /// It is given again after a pause.
    Waiting(Piece),
    /// It tells of a loss, which has yet to be recorded.
    Missed(Piece),
    /// It has turned out to have a backlog, and must first go to that lane.
    Backlog,
    /// It is part of an atomic batch, so the place must be moved.
    Partial(ReadError),
}

pub(super) struct Part {
    shared: Arc<Shared>,
    place: Cursor,
    leeway: Leeway,
    resumed: Resumed,
    /// Whether a trim has passed the start, within its leeway.
    seeks_floor: bool,
    /// Whether one has passed the place, and the group goes on all the same.
    is_overtaken: bool,
    reader: Option<Box<Reader>>,
    /// The largest size that it has seen.
    size: Seq,
    is_behind: bool,
    failures: u32,
    is_over: bool,
    pub is_listed: bool,
    has_left: bool,
    /// Whether this visit is a plain read, because the node has no room for a follow.
    polls: bool,
    pub close: Close,
    /// The note of its last dead letter.
    pub letter: Option<Cursor>,
    hold: Option<Box<Hold>>,
    /// How often the next write has been rejected.
    tries: u32,
}

impl Part {
    pub fn new(shared: Arc<Shared>, place: Cursor, leeway: Option<Leeway>, resumed: Resumed) -> Box<Self> {
        Box::new(Self {
            shared,
            place,
            leeway: leeway.filter(|_| place.root.is_none()).unwrap_or(Leeway::Older(0)),
            resumed,
            seeks_floor: false,
            is_overtaken: false,
            reader: None,
            size: 0,
            is_behind: false,
            failures: 0,
            is_over: false,
            is_listed: true,
            has_left: false,
            polls: false,
            close: Close::Unwanted,
            letter: None,
            hold: None,
            tries: 0,
        })
    }

    /// It begins with a write or a notice that the worker has rejected.
    pub fn hold_rejected(&mut self, piece: Piece, rejection: Rejection) {
        self.hold = Some(Hold::Rejected(piece, rejection).into());
    }

    /// It begins by telling that the entries up to `after` are gone. For a catalog's mark that is all it does.
    pub fn hold_missed(&mut self, after: Cursor) {
        let notice =
            Notice::Missed { ns: after.ns, first: self.place.seq.min(after.seq - 1) + 1, seq: after.seq };
        self.hold = Some(Hold::Missed(Piece::of_notice(self.place, notice, after)).into());
    }

    pub fn ns(&self) -> NsId {
        self.place.ns
    }

    fn read(&self) -> Read {
        Read { ns: self.place.ns, gives_way: true, ..self.shared.read.clone() }
    }

    fn has_backlog(&self) -> bool {
        self.size.saturating_sub(self.place.seq) > Read::BACKLOG
    }

    /// Each step comes with whether there is a backlog after it. There is none if only that has changed.
    pub async fn step(mut self: Box<Self>) -> Option<((Option<Step>, bool), Box<Self>)> {
        let mut step = self.next_step().await?;
        if let Some(Ok(piece)) = &mut step
            && piece.ns() == self.ns()
        {
            piece.letter = self.letter;
            (self.place, self.leeway) = (piece.after, Leeway::Older(0));
            self.is_over |= piece.after.is_mark();
            if piece.tells_close {
                self.close = Close::Told(self.place.era);
            } else if matches!(self.close, Close::Told(era) if era < self.place.era) {
                self.close = Close::unknown();
            }
        }
        self.is_behind = self.has_backlog();
        Some(((step, self.is_behind), self))
    }

    async fn next_step(&mut self) -> Option<Option<Step>> {
        let follow = self.shared.read.follow;
        while !self.is_over {
            if self.hold.take_if(|hold| matches!(**hold, Hold::Backlog)).is_some() {
                return Some(None);
            } else if let Some(hold) = self.hold.take() {
                match Box::pin(self.get_past(hold)).await {
                    Some(step) => return Some(Some(step)),
                    None => continue,
                }
            } else if self.has_left {
                Box::pin(tokio::time::sleep_until(self.shared.revisits.book(true))).await;
            } else if let Some(doublings) = self.failures.checked_sub(1) {
                Box::pin(tokio::time::sleep(doubled(RETRY, doublings))).await;
            }
            let error = match self.visit().await {
                Ok(None) if self.hold.is_some() => continue,
                Ok(None) => return None,
                Err(error) if has_left(&error, self.is_listed) || (self.has_left && can_pass(&error)) => {
                    (self.has_left, self.reader, self.is_over) = (true, None, !follow);
                    continue;
                }
                Ok(Some(piece)) => return Some(Some(Ok(piece))),
                Err(error) => error,
            };
            self.reader = None;
            if let (ReadError::Trimmed { floor }, Leeway::Older(size)) = (&error, self.leeway)
                && floor.saturating_sub(1) <= size
                && !std::mem::replace(&mut self.seeks_floor, true)
            {
                continue;
            }
            if matches!(error, ReadError::Trimmed { .. })
                && self.shared.rules.skip_trimmed
                && !std::mem::replace(&mut self.is_overtaken, true)
            {
                continue;
            }
            self.failures = self.failures.saturating_add(1);
            self.is_over = !(follow && can_pass(&error));
            // One that is listed and not created yet is no failure.
            if error != ReadError::NotFound && (self.is_over || self.failures == REPORTED_TRY) {
                return Some(Some(Err((self.place.ns, error))));
            }
        }
        None
    }

    /// Nothing is passed over before the dead-letter namespace has it, and only a loss is passed over without one.
    async fn get_past(&mut self, hold: Box<Hold>) -> Option<Step> {
        let shared = self.shared.clone();
        let Shared { client, read, rules, .. } = &*shared;
        let (mut piece, Rejection { mut error, is_sure }, is_rejected) = match *hold {
            Hold::Rejected(piece, rejection) => (piece, rejection, true),
            Hold::Missed(piece) => {
                (piece, Rejection { error: "the entries were trimmed".into(), is_sure: true }, false)
            }
            Hold::Backlog => return None,
            Hold::Partial(error) => {
                self.is_over = true;
                return Some(Err((self.ns(), error)));
            }
            Hold::Waiting(piece) => {
                tokio::time::sleep(doubled(REJECTED, piece.tries - 1)).await;
                if piece.notice.is_some() {
                    return Some(Ok(piece.into()));
                }
                self.tries = piece.tries;
                return None;
            }
        };
        if !is_rejected && piece.tries > 0 {
            tokio::time::sleep(doubled(REJECTED, piece.tries - 1)).await;
        }
        piece.tries = piece.tries.saturating_add(1);
        let last_try = if is_rejected { rules.tries } else { 1 };
        let recorded = match &rules.dead_letters {
            Some(letters) if is_sure && piece.tries >= last_try => {
                Some(letters.record(client, &mut self.letter, &piece, &error).await)
            }
            _ => None,
        };
        match recorded {
            Some(Err(why)) => error = format!("{error}, and no dead letter could be written: {why}"),
            _ if !is_rejected => return Some(Ok(Piece { tries: 0, ..piece }.into())),
            Some(Ok(())) => {
                let notice = Some(Notice::DeadLetter { ns: piece.ns(), seq: piece.seq(), error });
                piece.shed();
                return Some(Ok(Piece { notice, tries: 0, ..piece }.into()));
            }
            None => {}
        }
        let is_reported = piece.tries == last_try;
        let failure = (piece.ns(), ReadError::Held { seq: piece.seq(), error });
        self.is_over = is_reported && !read.follow;
        piece.shed();
        self.hold = Some(if is_rejected { Hold::Waiting(piece) } else { Hold::Missed(piece) }.into());
        is_reported.then_some(Err(failure))
    }

    /// The next piece, from a follow while the node has room for one, and otherwise from paced reads.
    async fn visit(&mut self) -> Result<Option<Box<Piece>>, ReadError> {
        loop {
            match self.next_piece().await {
                Err(ReadError::Timeout(Doubt::Busy)) if self.shared.read.follow && !self.polls => {
                    (self.reader, self.polls) = (None, true);
                }
                Ok(None) if self.polls && self.hold.is_none() => {
                    (self.reader, self.polls) = (None, false);
                    Box::pin(tokio::time::sleep_until(self.shared.revisits.book(false))).await;
                }
                next => {
                    self.polls &= next.is_ok();
                    return next;
                }
            }
        }
    }

    /// None at the read's end, and when there is a hold.
    async fn next_piece(&mut self) -> Result<Option<Box<Piece>>, ReadError> {
        loop {
            if self.reader.is_none() {
                let piece = self.shared.clone().in_turn(|| self.begin()).await?;
                if piece.is_some() || self.hold.is_some() || self.reader.is_none() {
                    return Ok(piece);
                }
            }
            if let Close::Older = self.close {
                let note = notes::closed_earlier(self.place);
                self.close = Close::Told(note.era);
                return Ok(Some(Piece::between(note, note).into()));
            } else if let Close::Found { last, time } = self.close
                && last <= self.place.seq
            {
                let notice = Notice::closed(self.place.ns, self.place.seq, time);
                return Ok(Some(Piece::of_notice(self.place, notice, self.place).into()));
            }
            let reader = self.reader.as_mut().expect("it has begun");
            let size = match self.close.due() {
                Some(due) => Box::pin(tokio::time::timeout_at(due, reader.peek_size())).await.ok(),
                None => Some(reader.peek_size().await),
            };
            self.size = self.size.max(size.unwrap_or(0));
            if !self.is_behind && self.has_backlog() {
                self.hold = Some(Hold::Backlog.into());
                return Ok(None);
            }
            if size.is_some()
                && let Some(piece) = poll_fn(|cx| self.poll_piece(cx)).await?
            {
                return self.unless_partial(piece).await;
            }
            match self.close {
                // The last entries came after the read had begun.
                Close::Found { .. } => self.reader = None,
                Close::Open(Some(due), _) if due <= Instant::now() => {
                    self.close = Box::pin(self.survey()).await?
                }
                _ => return Ok(None),
            }
        }
    }

    /// A worker's own place may have been put inside an atomic batch.
    async fn unless_partial(&mut self, piece: Box<Piece>) -> Result<Option<Box<Piece>>, ReadError> {
        if let Some(first) = piece.entries.first().filter(|first| first.write.body.action.index() > 0)
            && self.shared.rules.is_workers()
            && let Some(error) = Box::pin(self.shared.client.why_not_from(&self.read(), first)).await?
        {
            self.hold = Some(Hold::Partial(ReadError::Held { seq: first.seq, error }).into());
            return Ok(None);
        }
        Ok(Some(piece))
    }

    fn poll_piece(&mut self, cx: &mut Context) -> Poll<Result<Option<Box<Piece>>, ReadError>> {
        let reader = self.reader.as_mut().expect("it has begun");
        let Some(batch) = ready!(reader.poll_batch(cx)).transpose()? else { return Poll::Ready(Ok(None)) };
        self.close.see(&batch);
        let piece = Piece::of_batch(self.place, batch, reader.cursor());
        Poll::Ready(Ok(Some(Piece { tries: std::mem::take(&mut self.tries), ..piece }.into())))
    }

    async fn survey(&self) -> Result<Close, ReadError> {
        let (Shared { client, rules, .. }, read) = (&*self.shared, self.read());
        let close = self
            .shared
            .in_turn(|| self.close.survey(client, &read, rules.closes.unwrap_or_default()))
            .await?;
        self.shared.dropped_data().see(self.ns(), close);
        Ok(close)
    }

    /// Whether a read that ends would give nothing. A head that anybody may ask for shows that, with no token to sign
    /// and to check.
    async fn is_level(&self) -> Result<bool, ReadError> {
        let Cursor { ns, seq, root, era, .. } = self.place;
        let ends = !self.shared.read.follow || self.polls;
        if !(ends
            && root.is_some()
            && era >= self.resumed.era
            && matches!(self.close, Close::Unwanted | Close::Told(_) | Close::Open(None, _)))
        {
            return Ok(false);
        }
        match self.shared.client.ask(ns, Access::Public, Question::AnyHead).await {
            Ok(Answer::Head(head)) => {
                Ok((head.item.size, Some(head.item.root), head.certificate.statement.era())
                    == (seq, root, era))
            }
            Err(error @ (ReadError::Timeout(_) | ReadError::Stopped)) => Err(error),
            _ => Ok(false),
        }
    }

    /// Opens the read, unless that has nothing to give. It gives a piece if no entry is there to bring its start to the consumer.
    async fn begin(&mut self) -> Result<Option<Box<Piece>>, ReadError> {
        let Shared { client, read, listers, rules, .. } = &*self.shared;
        if let (Some(letters), Some(_)) = (&rules.dead_letters, self.letter)
            && let Err(held) = Box::pin(letters.check(client, &mut self.letter, self.place)).await
        {
            // Nothing can be tried again in a namespace that has left.
            let looked = Box::pin(client.look(&self.read(), Start::After(self.place))).await;
            return Err(looked.err().filter(|error| has_left(error, self.is_listed)).unwrap_or(held));
        }
        if listers.counts(self.place.ns) == Some(false) {
            return Err(Box::pin(listers.refusal(client, self.place, self.is_listed, &read.access)).await);
        } else if self.is_level().await? {
            self.failures = 0;
            return Ok(None);
        }
        let reader = self.reader.insert(Box::pin(self.open()).await?.into());
        let cursor = reader.cursor();
        (self.failures, self.has_left, self.size) = (0, false, reader.take_size());
        if std::mem::take(&mut self.is_overtaken) {
            // Only a node's word moves a start, and this one has taken that back.
            if cursor.seq <= self.place.seq {
                return Err(ReadError::Timeout(Doubt::NoAnswer));
            }
            self.tries = 0;
            self.hold_missed(cursor);
        } else if cursor.seq != self.place.seq && cursor.seq >= self.size {
            return Ok(Some(Piece::between(self.place, Cursor { root: None, ..cursor }).into()));
        } else if cursor.seq != self.place.seq {
            self.place = cursor;
        }
        Ok(None)
    }

    async fn open(&self) -> Result<Reader, ReadError> {
        let (client, read) = (&self.shared.client, self.read());
        let read = Read { follow: read.follow && !self.polls, ..read };
        match self.leeway {
            _ if self.is_overtaken => client.read(read.start(Start::Earliest)).await,
            Leeway::AsOf { time, has_last, is_late } => {
                let size = client.size_at(&read, time).await?;
                let is_kept = match client.look(&read, Start::At(size.max(1))).await {
                    Err(ReadError::Trimmed { .. }) if !is_late => {
                        return client.read(read.start(Start::Earliest)).await;
                    }
                    looked => looked.map(|_| size > 0)?,
                };
                client.read(read.from(size + u64::from(!(has_last && is_kept)))).await
            }
            Leeway::Older(size @ 1..) if self.seeks_floor => {
                let mut reader = client.read(read.start(Start::Earliest)).await?;
                let trimmed = reader.cursor().seq;
                if trimmed <= size { Ok(reader) } else { Err(ReadError::Trimmed { floor: trimmed + 1 }) }
            }
            Leeway::Older(_) => {
                client.check_not_rewound(&read, self.place, self.resumed).await?;
                client.read(read.start(Start::After(self.place))).await
            }
        }
    }
}

//! Where a reader's consumer has got to.

use crate::lineage::Lineage;
use keelway_format::{Entry, Era, Frontier, Hash, NsId, Page, Seq, Time};
use std::{fmt, str::FromStr, sync::Arc};

/// A place in a namespace, to save as text and resume from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    pub ns: NsId,
    /// The last entry read, or 0.
    pub seq: Seq,
    /// The root of entries 1 to `seq`. With it, a resumed read proves that it goes on with the same
    /// history. A place that [is ahead](Cursor::is_ahead) or [waits for a time](Cursor::waits_for) has a stand-in here.
    pub root: Option<Hash>,
    /// The era in which those entries were read. It is 0 unless the namespace has been recovered.
    pub era: Era,
    /// The eras in which they were written.
    pub lineage: Lineage,
}

/// Stands in for the root of entries that did not exist yet.
const AHEAD: Hash = Hash([0xff; 32]);
const AHEAD_TEXT: &str = "ahead";
/// Stands in for the root in a catalog's mark.
const LISTED: Hash = Hash([0xfe; 32]);
const LISTED_TEXT: &str = "listed";
/// Begins the stand-in for the root of a place that waits for a time. The rest is that time.
const WAITING: [u8; 24] = [0xfd; 24];
/// Comes before that time in the text, so that an older reader refuses the place and takes it for no root. The time
/// has 16 hexadecimal digits, so that a line which is cut short shows.
const WAITING_TEXT: &str = "from-";

impl Cursor {
    /// The place after entry `seq` of `era`, with no root.
    pub fn bare(ns: NsId, seq: Seq, era: Era) -> Self {
        Self { ns, seq, root: None, era, lineage: Lineage::default() }
    }

    /// The place after entry `seq`, which the log has not reached.
    pub fn ahead(ns: NsId, seq: Seq) -> Self {
        Self { root: Some(AHEAD), ..Self::bare(ns, seq, 0) }
    }

    /// An app's mark: its consumer has a place in each namespace that the catalog `ns` listed up to entry `seq`.
    pub fn mark(ns: NsId, seq: Seq) -> Self {
        Self { root: Some(LISTED), ..Self::bare(ns, seq, 0) }
    }

    /// The era that wrote entry `seq`, which it has read. If it does not know that, it is the era in which it was read.
    /// A write that is signed for either means this very entry.
    pub fn era_of(&self, seq: Seq) -> Era {
        Some(self.lineage.up_to(seq))
            .filter(|known| !known.is_empty())
            .map_or(self.era, |known| known.written_in())
    }

    /// The same place, after which the entries that are stamped before `time` are still to be passed over.
    #[must_use]
    pub fn waiting_for(self, time: Time) -> Self {
        let mut root = [0; 32];
        root[..WAITING.len()].copy_from_slice(&WAITING);
        root[WAITING.len()..].copy_from_slice(&time.0.to_be_bytes());
        Self { root: Some(Hash(root)), ..self }
    }

    /// The time at which its read starts, if it was saved before any entry had reached that.
    pub fn waits_for(&self) -> Option<Time> {
        Some(Time(u64::from_be_bytes(self.root?.0.strip_prefix(&WAITING)?.try_into().ok()?)))
    }

    pub fn is_mark(&self) -> bool {
        self.root == Some(LISTED)
    }

    /// Whether it says nothing of what the log holds, as a start past the log's end or a mark.
    pub fn is_ahead(&self) -> bool {
        self.root == Some(AHEAD) || self.is_mark()
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.ns, self.seq)?;
        match (self.root, self.waits_for()) {
            (_, Some(Time(time))) => write!(f, ":{WAITING_TEXT}{time:016x}")?,
            (Some(AHEAD), _) => write!(f, ":{AHEAD_TEXT}")?,
            (Some(LISTED), _) => write!(f, ":{LISTED_TEXT}")?,
            (Some(root), _) => write!(f, ":{root}")?,
            (None, _) => {}
        }
        if self.era > 0 { write!(f, "@{}{}", self.era, self.lineage) } else { Ok(()) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a cursor is NAMESPACE:NUMBER or NAMESPACE:NUMBER:ROOT, with @ERA after a recovery, as a reader printed it"
)]
pub struct ParseCursorError;

impl FromStr for Cursor {
    type Err = ParseCursorError;
    fn from_str(text: &str) -> Result<Self, ParseCursorError> {
        let text = text.trim_start_matches('\u{feff}').trim();
        let (text, lineage) = text.split_at(text.find('~').unwrap_or(text.len()));
        let (place, era) = text.split_once('@').unwrap_or((text, "0"));
        let mut parts = place.splitn(3, ':');
        let mut parse = || {
            let (ns, seq) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
            let root = |text: &str| match text {
                AHEAD_TEXT => Ok(AHEAD),
                LISTED_TEXT => Ok(LISTED),
                _ => match text.strip_prefix(WAITING_TEXT) {
                    Some(time) => ("fd".repeat(WAITING.len()) + time).parse(),
                    None => text.parse(),
                },
            };
            let (era, lineage): (Era, Lineage) = (era.parse().ok()?, lineage.parse().ok()?);
            let cursor = Self { ns, seq, root: parts.next().map(root).transpose().ok()?, era, lineage };
            (era > 0 || lineage.is_empty()).then_some(cursor)
        };
        parse().ok_or(ParseCursorError)
    }
}

/// As its text.
impl serde::Serialize for Cursor {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> serde::Deserialize<'de> for Cursor {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

/// Follows a consumer through its pages, and works out its cursor only when asked. Asking after
/// every entry costs a few more hashes of each.
#[derive(Debug)]
pub struct Place {
    cursor: Cursor,
    lineage: Lineage,
    page: Option<Arc<Page>>,
    /// The tree so far within `page`, and the page's entries after it.
    walk: Option<(Frontier, std::vec::IntoIter<Entry>)>,
}

impl Place {
    pub fn new(cursor: Cursor) -> Self {
        Self { cursor, lineage: cursor.lineage, page: None, walk: None }
    }

    /// The consumer has had entry `seq` of a page that a read delivered.
    pub fn advance(&mut self, page: &Arc<Page>, seq: Seq) {
        (self.cursor.seq, self.cursor.era) = (seq, page.head.certificate.statement.era());
        if !self.lineage.is_empty() {
            self.cursor.lineage = self.lineage.up_to(seq);
        }
        if seq == page.head.item.size {
            // A reader that has caught up may now be idle for long, and needs no page for its root.
            (self.cursor.root, self.page, self.walk) = (Some(page.head.item.root), None, None);
        } else if !self.page.as_ref().is_some_and(|held| Arc::ptr_eq(held, page)) {
            (self.page, self.walk) = (Some(page.clone()), None);
        }
    }

    /// The consumer's next entries are those of a batch with this [`crate::Batch::lineage`].
    pub fn descend(&mut self, lineage: Lineage) {
        self.lineage = lineage;
    }

    pub fn cursor(&mut self) -> Cursor {
        let Some(page) = &self.page else { return self.cursor };
        let (tree, entries) = self.walk.get_or_insert_with(|| {
            let (entries, _) = page.open().expect("a delivered page was verified");
            (page.left.clone(), entries.into_iter())
        });
        while tree.size() < self.cursor.seq
            && let Some(entry) = entries.next()
        {
            tree.push(entry.leaf());
        }
        self.cursor.root = Some(tree.root());
        if entries.len() == 0 {
            // One of many readers may now wait long for its next page.
            (self.page, self.walk) = (None, None);
        }
        self.cursor
    }
}

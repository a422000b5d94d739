//! Reads the index without taking fjall's lock.
//!
//! Each of fjall's own reads takes the lock on its list of tables. Its worker holds that lock while
//! it syncs a new list, and while it deletes the tables that a compaction has replaced, of which a
//! larger index has more. So the one writer takes hold of the memtables and tables after each write,
//! and readers search those. This uses parts of `lsm-tree` that are public but not promised, which
//! is why its version is pinned.

use crate::Result;
use crate::index::failure;
use fjall::{Database, Keyspace, Readable, Snapshot};
use keelway_store::{View, Visit};
use lsm_tree::table::filter::standard_bloom::Builder as Filter;
use lsm_tree::{AbstractTree, InternalValue, Memtable, SeqNo, Table, Tree, UserValue, ValueType};
use std::ops::RangeInclusive;
use std::sync::Arc;

type Rows<'a> = Box<dyn Iterator<Item = lsm_tree::Result<InternalValue>> + 'a>;
// Closures, because `lsm-tree` does not export the names of what they hold.
type Range = dyn for<'a> Fn(&'a RangeInclusive<&'a [u8]>) -> Rows<'a> + Send + Sync;
type Search = dyn Fn(&[u8]) -> lsm_tree::Result<Option<InternalValue>> + Send + Sync;

/// The rows as one write left them.
pub struct Layers {
    /// Those that are not yet in `tables`, oldest first.
    memtables: Vec<Arc<Memtable>>,
    /// False if a memtable came and went between two captures, or is from before the first.
    has_every_memtable: bool,
    tables: Box<Search>,
    range: Box<Range>,
    /// The last write that the tables hold.
    pub in_tables: Option<SeqNo>,
    /// For what the layers cannot answer.
    snapshot: Snapshot,
    rows: Keyspace,
}

impl Layers {
    /// Must not run beside a write. It could then show half of one, because a compaction that ends
    /// during a write makes its number visible.
    pub fn capture(database: &Database, rows: &Keyspace, previous: Option<&Self>) -> Self {
        let (tree, snapshot) = (&rows.tree, database.snapshot());
        let (seqno, all) = (snapshot.seqno(), tree.get_version_history_lock().latest_version());
        // Memtables become tables in order. Counted before the tables are taken, none falls between.
        let (active, sealed) = (all.active_memtable.clone(), tree.sealed_memtable_count());
        let version = tree.current_version();

        let is_sealed = |memtable: &&Arc<Memtable>| {
            (active.id().saturating_sub(sealed as u64)..active.id()).contains(&memtable.id())
        };
        let known = previous.iter().flat_map(|previous| &previous.memtables);
        let memtables: Vec<_> = known.filter(is_sealed).chain([&active]).cloned().collect();
        Self {
            has_every_memtable: memtables.len() == sealed + 1 && tree.active_memtable().id() == active.id(),
            memtables,
            in_tables: version.iter_tables().map(Table::get_highest_seqno).max(),
            tables: Box::new(move |key| {
                let (runs, hash) =
                    (version.iter_levels().flat_map(|level| level.iter()), Filter::get_hash(key));
                let mut tables = runs.filter_map(|run| run.get_for_key(key));
                tables.find_map(|table| table.get(key, seqno, hash).transpose()).transpose()
            }),
            range: Box::new(move |keys| {
                Box::new(Tree::create_internal_range::<&[u8], _>(all.clone(), keys, seqno, None))
            }),
            snapshot,
            rows: rows.clone(),
        }
    }

    fn find(&self, key: &[u8]) -> fjall::Result<Option<UserValue>> {
        if !self.has_every_memtable {
            return self.snapshot.get(&self.rows, key);
        }
        let seqno = self.snapshot.seqno();
        match self.memtables.iter().rev().find_map(|memtable| memtable.get(key, seqno)) {
            Some(row) => self.value(row),
            None => (self.tables)(key)?.map_or(Ok(None), |row| self.value(row)),
        }
    }

    fn value(&self, row: InternalValue) -> fjall::Result<Option<UserValue>> {
        match row.key.value_type {
            ValueType::Value => Ok(Some(row.value)),
            ValueType::Tombstone | ValueType::WeakTombstone => Ok(None),
            // A long row, which only fjall can fetch.
            ValueType::Indirection => self.snapshot.get(&self.rows, row.key.user_key),
        }
    }

    fn check<T>(&self, result: Result<T, impl Into<fjall::Error>>) -> Result<T> {
        result.map_err(|error| failure(self.rows.path(), error.into()))
    }
}

impl View for Layers {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.check(self.find(key))?.map(|value| value.to_vec()))
    }

    fn scan(&self, keys: RangeInclusive<&[u8]>, visit: &mut Visit) -> Result<()> {
        for row in (self.range)(&keys) {
            let row = self.check(row)?;
            let key = row.key.user_key.clone();
            if let Some(value) = self.check(self.value(row))?
                && visit(&key, &value)?.is_break()
            {
                break;
            }
        }
        Ok(())
    }
}

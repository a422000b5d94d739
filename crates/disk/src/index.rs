//! The index, in one fjall keyspace.
//!
//! With one keyspace, what survives a crash is the writes up to some point. Long rows are kept
//! apart from the tree, so compaction never copies them. Only the newest tables' filters and
//! block indexes are pinned, so memory does not grow with the number of namespaces.

use crate::index_log::Log;
use crate::index_view::Layers;
use crate::{Lock, Result, at, locked};
use fjall::compaction::Leveled;
use fjall::config::{PartitioningPolicy, PinningPolicy};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode};
use keelway_store::{Changes, Index, StoreError, View};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

/// It fills only with use.
const CACHE_BYTES: u64 = 16 << 20;
/// Each memtable and table reaches the disk in one burst, which flushes wait behind.
const MEMTABLE_BYTES: u64 = 2 << 20;
const TABLE_BYTES: u64 = 4 << 20;
const FIRST_LEVEL_TABLES: u8 = 6;
const LONG_ROW_BYTES: u32 = 4096;
const OPEN_TABLES: usize = 256;

pub struct Fjall {
    latest: Mutex<Arc<Layers>>,
    /// Locked for the whole of a write.
    log: Mutex<Log>,
    rows: Keyspace,
    database: Database,
    path: PathBuf,
    _lock: Arc<Lock>,
}

pub fn failure(path: &Path, error: fjall::Error) -> StoreError {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => at(path)(error),
        fjall::Error::Poisoned => StoreError::Io(format!("{}: an earlier write failed", path.display())),
        fjall::Error::Locked => StoreError::Locked(path.display().to_string()),
        error => StoreError::Damaged(format!("the index in {} reports {error:?}", path.display())),
    }
}

fn options() -> KeyspaceCreateOptions {
    let compaction =
        Leveled::default().with_l0_threshold(FIRST_LEVEL_TABLES).with_table_target_size(TABLE_BYTES);
    KeyspaceCreateOptions::default()
        .max_memtable_size(MEMTABLE_BYTES)
        .compaction_strategy(Arc::new(compaction))
        .with_kv_separation(Some(KvSeparationOptions::default().separation_threshold(LONG_ROW_BYTES)))
        .filter_block_pinning_policy(PinningPolicy::new([true, false]))
        .index_block_pinning_policy(PinningPolicy::new([true, false]))
        .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
        .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
}

impl Fjall {
    pub fn open(path: &Path, lock: Arc<Lock>) -> Result<Self> {
        let log = Mutex::new(Log::cut(path)?);
        let open = || {
            let builder = Database::builder(path).cache_size(CACHE_BYTES).max_cached_files(Some(OPEN_TABLES));
            let database = builder.worker_threads(1).open()?;
            let rows = database.keyspace("rows", options)?;
            let latest = Mutex::new(Arc::new(Layers::capture(&database, &rows, None)));
            Ok(Self { latest, log, rows, database, path: path.into(), _lock: lock })
        };
        open().map_err(|error| failure(path, error))
    }

    fn latest(&self) -> Arc<Layers> {
        locked(&self.latest).clone()
    }
}

impl Index for Fjall {
    fn view(&self) -> Result<Arc<dyn View + '_>> {
        Ok(self.latest())
    }

    fn write(&self, changes: Changes, sync: bool) -> Result<()> {
        let mut log = locked(&self.log);
        let mode = if sync { PersistMode::SyncData } else { PersistMode::Buffer };
        let mut batch = self.database.batch().durability(Some(mode));
        for (key, value) in changes {
            match value {
                Some(value) => batch.insert(&self.rows, key, value),
                None => batch.remove(&self.rows, key),
            }
        }
        batch.commit().map_err(|error| failure(&self.path, error))?;
        // Held to the end, so that a memtable is not freed while readers wait for `latest`.
        let previous = self.latest();
        let layers = Arc::new(Layers::capture(&self.database, &self.rows, Some(&previous)));
        *locked(&self.latest) = layers.clone();
        log.follow(layers.in_tables)
    }
}

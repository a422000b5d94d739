//! The index, in one redb table.

<<<<<<< HEAD
use crate::{Lock, Result, at, locked};
use fjall::config::{PartitioningPolicy, PinningPolicy};
use fjall::{
    Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode, Readable, Snapshot,
};
use keelway_store::{Changes, Index, StoreError, View, Visit};
=======
use crate::{Result, at};
use keelway_store::{Changes, Index, StoreError, View, Visit};
use redb::{Database, Durability, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};
use std::fs::{self, File};
>>>>>>> dd878d6 (Try redb as the index)
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

const CACHE_BYTES: usize = 32 << 20;
const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");

pub struct Redb {
    database: Database,
<<<<<<< HEAD
    path: PathBuf,
    _lock: Arc<Lock>,
=======
    _lock: Arc<File>,
>>>>>>> dd878d6 (Try redb as the index)
}

fn failure(error: impl Into<redb::Error>) -> StoreError {
    match error.into() {
        redb::Error::Io(error) => error.into(),
        error => StoreError::Damaged(format!("the index reports: {error}")),
    }
}

<<<<<<< HEAD
fn options() -> KeyspaceCreateOptions {
    KeyspaceCreateOptions::default()
        .max_memtable_size(MEMTABLE_BYTES)
        .with_kv_separation(Some(KvSeparationOptions::default().separation_threshold(LONG_ROW_BYTES)))
        .filter_block_pinning_policy(PinningPolicy::new([true, false]))
        .index_block_pinning_policy(PinningPolicy::new([true, false]))
        .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
        .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
}

impl Fjall {
    pub fn open(path: &Path, lock: Arc<Lock>) -> Result<Self> {
        let open = || {
            let builder = Database::builder(path).cache_size(CACHE_BYTES).max_cached_files(Some(OPEN_TABLES));
            let database = builder.worker_threads(1).open()?;
            let rows = database.keyspace("rows", options)?;
            Ok(Self {
                latest: Mutex::new(database.snapshot()),
                rows,
                database,
                path: path.into(),
                _lock: lock,
            })
        };
        open().map_err(|error| failure(path, error))
    }

    fn check<T>(&self, result: fjall::Result<T>) -> Result<T> {
        result.map_err(|error| failure(&self.path, error))
=======
impl Redb {
    pub fn open(path: &Path, lock: Arc<File>) -> Result<Self> {
        fs::create_dir_all(path).map_err(at(path))?;
        let database =
            Database::builder().set_cache_size(CACHE_BYTES).create(path.join("rows")).map_err(failure)?;
        let index = Self { database, _lock: lock };
        index.write(Changes::new(), false)?;
        Ok(index)
>>>>>>> dd878d6 (Try redb as the index)
    }
}

impl Index for Redb {
    fn view(&self) -> Result<Arc<dyn View + '_>> {
        Ok(Arc::new(RedbView(
            self.database.begin_read().map_err(failure)?.open_table(ROWS).map_err(failure)?,
        )))
    }

    fn write(&self, changes: Changes, sync: bool) -> Result<()> {
        let mut transaction = self.database.begin_write().map_err(failure)?;
        transaction
            .set_durability(if sync { Durability::Immediate } else { Durability::None })
            .map_err(failure)?;
        transaction.set_quick_repair(sync);
        let mut rows = transaction.open_table(ROWS).map_err(failure)?;
        for (key, value) in changes {
            match value {
                Some(value) => rows.insert(&key[..], &value[..]).map(drop),
                None => rows.remove(&key[..]).map(drop),
            }
            .map_err(failure)?;
        }
        drop(rows);
        transaction.commit().map_err(failure)
    }
}

struct RedbView(ReadOnlyTable<&'static [u8], &'static [u8]>);

impl View for RedbView {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.0.get(key).map_err(failure)?.map(|value| value.value().to_vec()))
    }

    fn scan(&self, keys: RangeInclusive<&[u8]>, visit: &mut Visit) -> Result<()> {
        for row in self.0.range(keys).map_err(failure)? {
            let (key, value) = row.map_err(failure)?;
            if visit(key.value(), value.value())?.is_break() {
                break;
            }
        }
        Ok(())
    }
}

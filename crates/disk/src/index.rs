//! The index, in one redb table.

use crate::{Lock, Result, at};
use keelway_store::{Changes, Index, StoreError, View, Visit};
use redb::{Database, Durability, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};
use std::fs;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

const CACHE_BYTES: usize = 32 << 20;
const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");

pub struct Redb {
    database: Database,
    _lock: Arc<Lock>,
}

fn failure(error: impl Into<redb::Error>) -> StoreError {
    match error.into() {
        redb::Error::Io(error) => error.into(),
        error => StoreError::Damaged(format!("the index reports: {error}")),
    }
}

impl Redb {
    pub fn open(path: &Path, lock: Arc<Lock>) -> Result<Self> {
        fs::create_dir_all(path).map_err(at(path))?;
        let database =
            Database::builder().set_cache_size(CACHE_BYTES).create(path.join("rows")).map_err(failure)?;
        let index = Self { database, _lock: lock };
        index.write(Changes::new(), false)?;
        Ok(index)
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

//! A node on a host whose disk and clock can be made to misbehave.
//!
//! The benchmark starts such a node through a subcommand of its own, which hands the real node a
//! wrapped disk and clock. So `keelway node run` has no switch that could do this in production.

use anyhow::Result;
use bytes::Bytes;
use keelway_format::Time;
use keelway_node::{Config, Host};
use keelway_store::{Disk, Files, Segment, StoreError};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(50);
/// What is left of a disk when it becomes nearly full.
const LAST_BYTES: u64 = 16 << 20;

/// Kept in a file beside the node's settings.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Conditions {
    pub least_flush_ms: f64,
    pub nearly_full: bool,
    pub clock_ahead_ms: i64,
}

impl Conditions {
    fn file(config: &Path) -> PathBuf {
        config.with_file_name("host.json")
    }

    fn read(config: &Path) -> Self {
        let bytes = std::fs::read(Self::file(config)).unwrap_or_default();
        serde_json::from_slice(&bytes).unwrap_or_default()
    }

    /// Changes the conditions of the node whose settings are in `config`, running or not.
    pub fn change(config: &Path, change: impl FnOnce(&mut Self)) -> Result<()> {
        static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
        let (_turn, mut conditions) = (ONE_AT_A_TIME.lock(), Self::read(config));
        change(&mut conditions);
        let draft = Self::file(config).with_extension("new");
        std::fs::write(&draft, serde_json::to_vec(&conditions)?)?;
        Ok(std::fs::rename(draft, Self::file(config))?)
    }
}

#[derive(Debug, clap::Args)]
pub struct NodeArgs {
    #[arg(long)]
    config: PathBuf,
    #[command(flatten)]
    start: keelway_node::Start,
}

struct State {
    conditions: Conditions,
    written_since_nearly_full: u64,
}

#[derive(Clone)]
struct Shared(Arc<Mutex<State>>);

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }
}

pub fn run_node(NodeArgs { config, start }: NodeArgs) -> Result<()> {
    let state = Shared(Arc::new(Mutex::new(State {
        conditions: Conditions::read(&config),
        written_since_nearly_full: 0,
    })));
    let (settings, for_disk, for_clock) = (Config::read(&config)?, state.clone(), state.clone());
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(POLL);
            let conditions = Conditions::read(&config);
            state.lock().conditions = conditions;
        }
    });
    let wrap_disk = move |disk: Disk| Disk {
        files: Arc::new(Faulty { real: disk.files, state: for_disk.clone() }),
        ..disk
    };
    let wall = move || {
        Time(crate::net::wall_time().0.saturating_add_signed(for_clock.lock().conditions.clock_ahead_ms))
    };
    keelway_node::run_with(
        settings,
        start,
        Host { wrap_disk: Box::new(wrap_disk), wall: Box::new(wall), ..Default::default() },
    )
}

struct Faulty {
    real: Arc<dyn Files>,
    state: Shared,
}

type Stored<T> = Result<T, StoreError>;

impl Faulty {
    fn flush(&self, bytes: &[u8], write: impl FnOnce() -> Stored<()>) -> Stored<()> {
        let started = Instant::now();
        {
            let mut state = self.state.lock();
            let used = state.written_since_nearly_full + bytes.len() as u64;
            state.written_since_nearly_full = if state.conditions.nearly_full { used } else { 0 };
            if state.written_since_nearly_full > LAST_BYTES {
                return Err(StoreError::Full);
            }
        }
        write()?;
        // A long flush ends early if the disk recovers meanwhile.
        let least = || Duration::from_secs_f64(self.state.lock().conditions.least_flush_ms / 1000.0);
        while let Some(left) = least().checked_sub(started.elapsed()) {
            std::thread::sleep(left.min(POLL));
        }
        Ok(())
    }
}

impl Files for Faulty {
    fn create(&self, segment: Segment, bytes: &[u8]) -> Stored<()> {
        self.flush(bytes, || self.real.create(segment, bytes))
    }

    fn write(&self, segment: Segment, offset: u32, bytes: &[u8]) -> Stored<()> {
        self.flush(bytes, || self.real.write(segment, offset, bytes))
    }

    fn free_bytes(&self) -> Stored<u64> {
        let state = self.state.lock();
        let left = LAST_BYTES.saturating_sub(state.written_since_nearly_full);
        if state.conditions.nearly_full { Ok(left) } else { self.real.free_bytes() }
    }

    fn segment_bytes(&self) -> u32 {
        self.real.segment_bytes()
    }

    fn list(&self) -> Stored<Vec<(Segment, u32)>> {
        self.real.list()
    }

    fn read(&self, segment: Segment, offset: u32, len: u32) -> Stored<Option<Bytes>> {
        self.real.read(segment, offset, len)
    }

    fn truncate(&self, segment: Segment, len: u32) -> Stored<()> {
        self.real.truncate(segment, len)
    }

    fn remove(&self, segment: Segment) -> Stored<()> {
        self.real.remove(segment)
    }

    fn write_draft(&self, offset: u64, bytes: &[u8]) -> Stored<()> {
        self.real.write_draft(offset, bytes)
    }

    fn keep_draft(&self, name: &str) -> Stored<()> {
        self.real.keep_draft(name)
    }

    fn drop_draft(&self) -> Stored<()> {
        self.real.drop_draft()
    }

    fn is_suspect(&self) -> Stored<bool> {
        self.real.is_suspect()
    }

    fn set_suspect(&self, is_suspect: bool) -> Stored<()> {
        self.real.set_suspect(is_suspect)
    }

    fn uptime(&self) -> Option<keelway_store::Uptime> {
        self.real.uptime()
    }

    fn note(&self, name: &str) -> Stored<Option<Vec<u8>>> {
        self.real.note(name)
    }

    fn set_note(&self, name: &str, note: &[u8]) -> Stored<()> {
        self.real.set_note(name, note)
    }

    fn note_names(&self) -> Stored<Vec<String>> {
        self.real.note_names()
    }

    fn remove_note(&self, name: &str) -> Stored<()> {
        self.real.remove_note(name)
    }
}

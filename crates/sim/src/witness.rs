//! Remembers every byte that a disk has made durable, whatever later becomes of the disk.

use bytes::Bytes;
use keelway_store::memory::Memory;
use keelway_store::{Disk, Files, Segment, StoreError};
use std::sync::{Arc, Mutex};

type Result<T> = std::result::Result<T, StoreError>;

pub struct Witness {
    memory: Memory,
    durable: Mutex<Vec<u8>>,
}

impl Witness {
    /// The witness, and the disk through which it sees `memory`.
    pub fn watch(memory: &Memory) -> (Arc<Self>, Disk) {
        let witness = Arc::new(Self { memory: memory.clone(), durable: Mutex::default() });
        (witness.clone(), Disk { files: witness, ..memory.disk() })
    }

    pub fn has_seen(&self, bytes: &[u8]) -> bool {
        memchr::memmem::rfind(&self.durable.lock().expect("one thread"), bytes).is_some()
    }
}

impl Files for Witness {
    fn write(&self, segment: Segment, offset: u32, bytes: &[u8]) -> Result<()> {
        Files::write(&self.memory, segment, offset, bytes)?;
        self.durable.lock().expect("one thread").extend_from_slice(bytes);
        Ok(())
    }

    fn segment_bytes(&self) -> u32 {
        self.memory.segment_bytes()
    }

    fn list(&self) -> Result<Vec<(Segment, u32)>> {
        self.memory.list()
    }

    fn create(&self, segment: Segment, bytes: &[u8]) -> Result<()> {
        self.memory.create(segment, bytes)
    }

    fn read(&self, segment: Segment, offset: u32, len: u32) -> Result<Option<Bytes>> {
        self.memory.read(segment, offset, len)
    }

    fn truncate(&self, segment: Segment, len: u32) -> Result<()> {
        self.memory.truncate(segment, len)
    }

    fn remove(&self, segment: Segment) -> Result<()> {
        self.memory.remove(segment)
    }

    fn free_bytes(&self) -> Result<u64> {
        self.memory.free_bytes()
    }

    fn write_draft(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.memory.write_draft(offset, bytes)
    }

    fn keep_draft(&self, name: &str) -> Result<()> {
        self.memory.keep_draft(name)
    }

    fn drop_draft(&self) -> Result<()> {
        self.memory.drop_draft()
    }

    fn is_suspect(&self) -> Result<bool> {
        self.memory.is_suspect()
    }

    fn set_suspect(&self, is_suspect: bool) -> Result<()> {
        self.memory.set_suspect(is_suspect)
    }

    fn note(&self, name: &str) -> Result<Option<Vec<u8>>> {
        self.memory.note(name)
    }

    fn set_note(&self, name: &str, note: &[u8]) -> Result<()> {
        self.memory.set_note(name, note)
    }

    fn note_names(&self) -> Result<Vec<String>> {
        self.memory.note_names()
    }

    fn remove_note(&self, name: &str) -> Result<()> {
        self.memory.remove_note(name)
    }

    fn uptime(&self) -> Option<keelway_store::Uptime> {
        self.memory.uptime()
    }
}

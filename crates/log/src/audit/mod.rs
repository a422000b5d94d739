//! Files that prove something to whoever knows the network ID, with no node to ask.
//!
//! There are three kinds, in one container: an export of a namespace ([`ExportWriter`]), a write's
//! receipt ([`receipt_file`]) and evidence of a fork ([`Fork`]). [`verify`] checks any of them.
//! `docs/formats.md` has the layout.

mod copy;
mod export;
mod file;
mod fork;
mod json;
mod verify;

pub use copy::{CopyAudit, CopyError, Mark, Signed};
pub use export::{Dating, ExportWriter, RECOVERED_MEANWHILE, dated_receipt_file, receipt_file};
pub use file::{MAGIC, Record, VERSION};
pub use fork::{Conflict, Evidence, Fork, History};
pub use verify::{
    AuditError, Checked, Chunk, Progress, Report, Stamp, Summary, pages, unopened_pages, verify,
};

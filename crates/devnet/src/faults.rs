//! What can happen to one node.

use crate::layout::remove_folder;
use crate::{Devnet, process};
use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use std::{fs, path::Path};

impl Devnet {
    /// A crash. The note survives, so the next start is a plain process restart.
    pub fn kill(&self, at: usize) -> Result<()> {
        process::signal(&self.nodes()[at], Signal::KILL)?;
        self.wait_gone(at)
    }

    /// A gentle stop: the node hands over what it leads first.
    pub fn terminate(&self, at: usize) -> Result<()> {
        process::signal(&self.nodes()[at], Signal::TERM)?;
        self.thaw(at)?;
        self.wait_gone(at)
    }

    pub fn freeze(&self, at: usize) -> Result<()> {
        process::signal(&self.nodes()[at], Signal::STOP)
    }

    pub fn thaw(&self, at: usize) -> Result<()> {
        process::signal(&self.nodes()[at], Signal::CONT)
    }

    pub fn restart(&self, at: usize) -> Result<()> {
        self.kill(at)?;
        self.start_node(at, false)
    }

    /// Deletes a stopped node's data.
    pub fn wipe(&self, at: usize) -> Result<()> {
        self.ensure_stopped(at)?;
        remove_folder(&self.nodes()[at].data)
    }

    /// Makes a stopped node's next start look like one after a reboot.
    pub fn delete_note(&self, at: usize) -> Result<()> {
        self.ensure_stopped(at)?;
        remove_folder(&self.nodes()[at].note_folder)
    }

    /// Takes a backup. It is consistent if the node is stopped or frozen.
    pub fn copy_data(&self, at: usize, to: &Path) -> Result<()> {
        copy_folder(&self.nodes()[at].data, to)
    }

    /// Puts a backup in place of a stopped node's data.
    pub fn restore_data(&self, at: usize, from: &Path) -> Result<()> {
        self.wipe(at)?;
        copy_folder(from, &self.nodes()[at].data)
    }

    fn ensure_stopped(&self, at: usize) -> Result<()> {
        ensure!(self.pid(at).is_none(), "{} is running: stop it first", self.nodes()[at].name);
        Ok(())
    }
}

fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from).with_context(|| format!("cannot copy {}", from.display()))? {
        let entry = entry?;
        let copy = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_folder(&entry.path(), &copy)?;
        } else {
            fs::copy(entry.path(), copy)?;
        }
    }
    Ok(())
}

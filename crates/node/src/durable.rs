//! Small files that are either whole or as they were, whatever happens to the process or the power.

use anyhow::{Context, Result, ensure};
use rustix::{fs::Mode, process::geteuid};
use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;

const DRAFT_PREFIX: &str = ".keelway-draft-";
/// As many as Linux follows.
const MAX_LINKS: usize = 40;

/// Who may read a file, before the umask.
#[derive(Clone, Copy)]
pub enum Readers {
    Owner = 0o600,
    Anybody = 0o666,
}

/// A file beside `path`, for [`finish`] to put in its place. It is locked for as long as it is in use.
pub fn draft(path: &Path, readers: Readers) -> Result<NamedTempFile> {
    let permissions = fs::Permissions::from_mode(readers as u32);
    let create = |whole: PathBuf| {
        let draft = tempfile::Builder::new()
            .prefix(DRAFT_PREFIX)
            .permissions(permissions)
            .tempfile_in(whole.with_file_name(""));
        // Where there are no locks, no draft is taken for abandoned either.
        draft.inspect(|draft| _ = draft.as_file().try_lock())
    };
    std::path::absolute(path).and_then(create).with_context(|| format!("cannot write {}", path.display()))
}

/// Removes, as far as it may, the drafts that stopped processes have left beside this one. An empty draft may be
/// about to be locked.
pub fn remove_abandoned(own: &NamedTempFile) {
    let remove = |entry: fs::DirEntry| -> io::Result<()> {
        let is_draft = entry.file_name().as_encoded_bytes().starts_with(DRAFT_PREFIX.as_bytes());
        if is_draft && entry.metadata()?.len() > 0 {
            fs::File::options().write(true).open(entry.path())?.try_lock()?;
            fs::remove_file(entry.path())?;
        }
        Ok(())
    };
    fs::read_dir(own.path().with_file_name(""))
        .into_iter()
        .flatten()
        .flatten()
        .for_each(|entry| _ = remove(entry));
}

/// The path that any links at `path` lead to, whether or not a file is there yet. It refuses a link that another
/// user may have planted, by the rule of Linux's `fs.protected_symlinks`.
pub fn target(path: &Path) -> Result<PathBuf> {
    let mut path = path.to_owned();
    for _ in 0..MAX_LINKS {
        let Some(link) = path.symlink_metadata().ok().filter(fs::Metadata::is_symlink) else { break };
        let folder = path.with_file_name(".").metadata()?;
        let is_shared = Mode::from_raw_mode(folder.mode()).contains(Mode::SVTX | Mode::WOTH);
        ensure!(
            !is_shared || [geteuid().as_raw(), folder.uid()].contains(&link.uid()),
            "{} is another user's link, in a folder that anybody can write to: pick another path",
            path.display()
        );
        path = path.with_file_name("").join(path.read_link()?);
    }
    Ok(path)
}

pub fn finish(draft: NamedTempFile, path: &Path) -> Result<()> {
    let name = || {
        draft.as_file().sync_data()?;
        draft.persist(path)?;
        sync_name(path)
    };
    name().with_context(|| format!("cannot write {}", path.display()))
}

/// A link stays a link, and a file that need not be private keeps the permissions that it was given.
pub fn replace(path: &Path, readers: Readers, bytes: impl AsRef<[u8]>) -> Result<()> {
    let path = &target(path)?;
    let mut file = draft(path, readers)?;
    if let (Readers::Anybody, Ok(old)) = (readers, fs::metadata(path)) {
        file.as_file().set_permissions(old.permissions())?;
    }
    file.write_all(bytes.as_ref()).with_context(|| format!("cannot write {}", path.display()))?;
    finish(file, path)
}

/// Makes a folder and those above it. A file is no more durable than the names that lead to it.
pub fn create_folder(path: &Path, readers: Readers) -> io::Result<()> {
    let new = Vec::from_iter(path.ancestors().take_while(|one| *one != "" && !one.exists()));
    let mode = if matches!(readers, Readers::Owner) { 0o700 } else { 0o777 };
    fs::DirBuilder::new().recursive(true).mode(mode).create(path)?;
    new.into_iter().try_for_each(|folder| sync_name(folder.components().as_path()))
}

/// Flushes a file, or a folder with all that is in it. Anything else is passed over.
pub(crate) fn flush_all(path: &Path) -> Result<()> {
    let context = || format!("cannot flush {}", path.display());
    if path.is_dir() {
        for entry in fs::read_dir(path).with_context(context)? {
            flush_all(&entry.with_context(context)?.path())?;
        }
    } else if !path.is_file() {
        return Ok(());
    }
    fs::File::open(path).and_then(|file| file.sync_all()).with_context(context)
}

/// Makes a new or renamed file's name outlast a power cut, which syncing the file does not.
pub(crate) fn sync_name(path: &Path) -> io::Result<()> {
    fs::File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Only root can make another user's link.
    #[test]
    fn in_a_shared_folder_only_ones_own_link_is_followed() {
        let folder = tempfile::tempdir().unwrap();
        fs::set_permissions(&folder, fs::Permissions::from_mode(0o1777)).unwrap();
        let [file, link] = ["file", "link"].map(|name| folder.path().join(name));
        std::os::unix::fs::symlink(&file, &link).unwrap();
        assert_eq!(target(&link).unwrap(), file);
        let is_anothers = std::os::unix::fs::lchown(&link, Some(geteuid().as_raw() + 1), None).is_ok();
        assert_eq!(replace(&link, Readers::Owner, "new").is_err(), is_anothers);
    }

    #[test]
    fn a_file_is_swapped_and_never_cut_short() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("node.toml");
        replace(&path, Readers::Owner, "old").unwrap();
        let (opened_before, link) = (fs::File::open(&path).unwrap(), folder.path().join("link"));
        std::os::unix::fs::symlink(&path, &link).unwrap();
        replace(&link, Readers::Anybody, "new").unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0);
        assert_eq!(io::read_to_string(opened_before).unwrap(), "old");
        assert_eq!(fs::read_to_string(&path).unwrap(), "new");
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 2);
    }
}

//! Makes an archive's folder, and tells when it would lie where a volume is missing.

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

/// The deepest folder on an absolute path that exists, and how many are missing below it.
fn base_of(path: &Path) -> (&Path, usize) {
    let found = path.ancestors().zip(0..).find(|(folder, _)| folder.exists());
    found.unwrap_or((path, 0))
}

/// Why `place` may be meant for a volume that is not mounted. Such a volume leaves an empty folder, or none at all.
pub(crate) fn doubt_of_volume(place: &Path) -> io::Result<Option<String>> {
    let (base, missing) = base_of(place);
    // A folder that may not be listed is the parent of other users' folders.
    let is_empty = fs::read_dir(base).is_ok_and(|mut names| names.next().is_none());
    if is_empty && !is_mounted(base)? {
        return Ok(Some(format!("{} is empty, and nothing is mounted on it", base.display())));
    }
    Ok(place
        .parent()
        .filter(|_| missing > 1)
        .map(|parent| format!("there is no folder {}", parent.display())))
}

/// Only `statx` shows a bind mount from the same device, and only from Linux 5.8 on.
fn is_mounted(folder: &Path) -> io::Result<bool> {
    let found = statx(CWD, folder, AtFlags::empty(), StatxFlags::empty());
    Ok(found.is_ok_and(|found| found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
        || folder.metadata()?.dev() != folder.join("..").metadata()?.dev())
}

/// Makes all that is missing of an absolute path at once, since another archiver would doubt an empty parent.
pub(crate) fn make(folder: &Path) -> io::Result<()> {
    let mut builder = DirBuilder::new();
    builder.recursive(true).mode(0o700);
    let (base, missing) = base_of(folder);
    if missing > 1
        && let Some(top) = folder.ancestors().nth(missing - 1)
        && let Ok(rest) = folder.strip_prefix(top)
        && !folder.components().any(|part| part == std::path::Component::ParentDir)
    {
        let staged = base.join(format!(".keelway-{:016x}", rand::random::<u64>()));
        builder.create(staged.join(rest))?;
        fs::rename(&staged, top).or_else(|_| fs::remove_dir_all(&staged))?;
    }
    builder.create(folder)?;
    folder.ancestors().skip(1).take(missing).try_for_each(|parent| File::open(parent)?.sync_all())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mount_is_told_from_a_folder() {
        let mounts = ["/proc", "/proc/self"].map(|folder| is_mounted(Path::new(folder)).unwrap());
        assert_eq!(mounts, [true, false]);
    }

    #[test]
    fn a_missing_parent_is_doubted_below_a_mount_too() {
        let doubts =
            ["/proc/vault", "/proc/media/vault"].map(|place| doubt_of_volume(Path::new(place)).unwrap());
        assert_eq!(doubts, [None, Some("there is no folder /proc/media".into())]);
    }
}

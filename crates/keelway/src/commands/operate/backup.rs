//! `keelway node backup`, and what `verify` and `export` do with its file.

use crate::files::{self, Output};
use crate::{context::Context, exit::Exit, print, print::Out};
use anyhow::{Context as _, Result, ensure};
use bytesize::ByteSize;
use keelway_format::{NsId, Prefix};
use keelway_log::audit::{self, Chunk};
use keelway_node::{Flags, backup::Saved};
use keelway_ops::Http;
use keelway_recover::FileError;
use keelway_recover::backup::{self, BackupError, Contents, ExportError, Exported, Origin, Task};
use rayon::prelude::*;
use serde_json::{Value, json};
use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// Where to save it. It holds private payloads
    file: PathBuf,
    /// Save only the namespaces of this committee and its children, as in a8/5
    #[arg(long)]
    prefix: Option<Prefix>,
    /// Replace that file if it exists, once the new one is whole. One with entries that the new one lacks is
    /// renamed instead
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    flags: Flags,
}

impl Args {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (config, mut output) = (self.flags.load()?, Output::open_large(&self.file, self.replace)?);
        let (prefix, http) = (self.prefix.unwrap_or_default(), Http::new(context.global.timeout));
        let Saved { network, was_running, left_out, damage, is_mended } =
            keelway_node::backup::save(&config, prefix, http, &mut output.file).await?;
        let contents =
            backup::skim(network, files::open(output.file.path())?).context("the new backup is not whole")?;
        let bytes = output.file.as_file().metadata()?.len();
        let kept = set_aside(network, &output)?;
        output.finish()?;
        let mut json = describe(&contents);
        json["kept"] = json!(kept);
        (json["network"], json["bytes"], json["online"]) = (json!(network), json!(bytes), json!(was_running));
        json["left_out"] = json!(left_out);
        if left_out > 0 {
            let cure = if was_running {
                "Another member's backup may settle them"
            } else {
                "Start it, and back it up again"
            };
            print::note(format_args!(
                "The node's journal has {left_out} more entries that may have been saved, but that it does not know to be \
                 committed. Only a recovery can use them, from network version 13 on. {cure}."
            ));
        }
        for folder in keelway_node::find_set_aside(&config.data) {
            print::note(format_args!(
                "The backup lacks the data that --new-disk set aside. For a recovery, back that up too, with --data {}.",
                folder.display()
            ));
        }
        let (held, size, file) = (summary(&contents), ByteSize(bytes), self.file.display());
        out.result(&json, format_args!("saved {held} in {file}, {size}"))?;
        let unread =
            (contents.damaged > 0).then(|| format!("{} namespaces cannot be read whole", contents.damaged));
        let mended = is_mended.then(|| "the index has a bad byte, which cost no entry".into());
        let Some(damage) =
            damage.map(|why| format!("{why}, so some writes may be missing")).or(unread).or(mended)
        else {
            return Ok(Exit::Done);
        };
        print::note(format_args!(
            "The data folder is damaged: {damage}. The backup holds all the rest. In a recovery, give the plan earlier \
             backups too, which fill its gaps. Otherwise start the node with --new-disk."
        ));
        Ok(Exit::Local)
    }
}

/// Renames the file that `output` would replace, and returns its new name, unless the new one holds all that it does.
fn set_aside(network: NsId, output: &Output) -> Result<Option<String>> {
    let (old, file) = (&output.path, output.path.display());
    if !old.try_exists()? || old.metadata()?.len() == 0 {
        return Ok(None);
    }
    let new = files::open(output.file.path())?;
    let why = match files::open(old).and_then(|old| Ok(backup::outlasts(network, old, new)?)) {
        Ok(false) => return Ok(None),
        Ok(true) => "it holds entries that the new backup lacks, or cannot prove".into(),
        Err(why) => format!("{why:#}"),
    };
    let time = files::open(old)
        .ok()
        .and_then(|old| backup::skim(network, old).ok())
        .map_or(0, |old| old.origin.time.0);
    let mut names = (0..).map(|later| old.with_extension(format!("{}.kwb", time.wrapping_add(later))));
    let kept = names.find(|name| name.symlink_metadata().is_err()).expect("the numbers do not end");
    let name = kept.display().to_string();
    std::fs::rename(old, &kept).with_context(|| format!("cannot rename {file} to {name}"))?;
    print::note(format_args!(
        "The last {file} is kept as {name} ({why}). Delete that once other backups hold its entries."
    ));
    Ok(Some(name))
}

pub fn open(path: &Path) -> Result<BufReader<File>> {
    let is_special = path.metadata().is_ok_and(|found| !found.is_file());
    ensure!(
        !is_special,
        "{} is not a plain file, and a backup is read twice: save it as one first",
        path.display()
    );
    files::open(path)
}

pub fn in_parallel(tasks: &mut [Task]) {
    tasks.par_iter_mut().for_each(Task::run);
}

fn describe(contents: &Contents) -> Value {
    let Contents {
        origin: Origin { node, time, prefix, .. },
        namespaces,
        entries,
        uncertified,
        unfinished,
        damaged,
    } = *contents;
    json!({"kind": "backup", "node": node, "time": time.0, "prefix": prefix, "namespaces": namespaces,
           "entries": entries, "uncertified": uncertified, "unfinished": unfinished, "damaged": damaged})
}

fn summary(Contents { namespaces, entries, uncertified, unfinished, damaged, .. }: &Contents) -> String {
    let mut text = format!("{entries} entries of {namespaces} namespaces");
    if *uncertified > 0 {
        text += &format!(" ({uncertified} of them past their certified heads)");
    }
    if *unfinished > 0 {
        text += &format!(", with parts of {unfinished} more that the node was still copying,");
    }
    if *damaged > 0 {
        text += &format!(", with gaps in {damaged} that the node could not read whole,");
    }
    text
}

/// A file that cannot be read is a local failure, and any other fault in it a failed proof.
pub fn blame(path: impl std::fmt::Display, why: &BackupError) -> anyhow::Error {
    let exit = if matches!(why, BackupError::File(FileError::Io(_))) { Exit::Local } else { Exit::Broken };
    exit.because(format_args!("{path}: {why}"))
}

pub fn verify(network: NsId, path: &Path, out: &mut Out) -> Result<Exit> {
    match backup::verify(network, open(path)?, &in_parallel) {
        Ok(contents) => {
            let mut json = describe(&contents);
            json["valid"] = json!(true);
            let text = format!("verified a backup of {} as of {}", summary(&contents), contents.origin.time);
            out.result(&json, text).map(|()| Exit::Done)
        }
        Err(why) => {
            if out.json && !matches!(why, BackupError::File(FileError::Io(_))) {
                out.json(&json!({"valid": false, "kind": "backup", "message": why.to_string()}))?;
            }
            Err(blame(path.display(), &why))
        }
    }
}

/// Writes the backup's copy of `ns` as an export, and verifies that.
pub fn export(network: NsId, path: &Path, ns: NsId, output: &Output) -> Result<Exported> {
    let exported = backup::export(network, open(path)?, ns, BufWriter::new(output.file.as_file()));
    let exported = exported.map_err(|error| match error {
        ExportError::Backup(why) => blame(path.display(), &why),
        ExportError::Io(_) => error.into(),
        _ => Exit::NotYet.because(format_args!("{}: {error}", path.display())),
    })?;
    let check_all = |chunks: Vec<Chunk>| chunks.into_par_iter().map(Chunk::check).collect();
    audit::verify(network, files::open(output.file.path())?, check_all, |_| {})
        .map_err(|why| Exit::Broken.because(format_args!("{}: its copy is false: {why}", path.display())))?;
    if exported.uncertified > 0 {
        print::note(format_args!(
            "{} later entries are left out, since no certificate covers them.",
            exported.uncertified
        ));
    }
    Ok(exported)
}

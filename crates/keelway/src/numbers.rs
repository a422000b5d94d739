//! Which era a number on the command line belongs to.
//!
//! A running client knows which numbers it has given, and what it has signed. Each command is a new client, so the
//! home folder remembers both. A command whose home cannot be written to knows only what a new client does.

use crate::{context::Context, files, home::Home};
use anyhow::Result;
use keelway_client::{Draft, Numbering, Shown, Sightings, Trust, Written};
use keelway_format::{Action, Decree, Era, Hash, NsId, Prefix, Seq, limits};
use std::path::{Path, PathBuf};
use std::{collections::HashSet, fs, fs::File, io::Read, os::unix::fs::FileExt, sync::Mutex};

/// How many of one namespace's named commands are remembered.
const CALLS: usize = 1024;
/// How many of its marks a command remembers having made.
const MARKS: usize = 65_536;

#[derive(clap::Args)]
pub struct EraFlag {
    /// The era in which you read the numbers that you give [default: that in which this home was given them]
    #[arg(long, id = "era", value_name = "ERA", value_parser = clap::value_parser!(Era).range(..=i64::from(limits::ERA)))]
    pub era: Option<Era>,
}

/// Has `send` sign for the right era. `draft` is its write, or its last.
pub async fn send<F: Future<Output = Result<Written>>>(
    context: &Context,
    draft: &Draft,
    send: impl FnOnce(Numbering) -> F,
) -> Result<Written> {
    if draft.last_named() == 0 {
        return send(draft.numbering).await;
    }
    let (ns, call) = (draft.ns, draft.id.as_ref().map(|id| draft.call(id)));
    let numbering = match (draft.numbering, call.and_then(|call| signed_era(context, ns, call))) {
        (Numbering::Era(era), _) | (_, Some(era)) => Numbering::Era(era),
        (_, None) => remembered_era(context, ns, &draft.action, draft.expect_seq).into(),
    };
    let keep = |call: Option<Hash>, era| drop(call.map(|call| keep_signed(context, ns, call, era)));
    if let Numbering::Era(era) = numbering {
        keep(call, era);
    }
    let written = send(numbering).await?;
    if let Some(write) = &written.write {
        let retry = written.saved().is_err().then(|| draft.call(&write.body.id.to_string()));
        keep(call.or(retry), write.body.order.era());
    }
    Ok(written)
}

/// Notes each era as soon as its entries are read. A follow may never end, and `pipe`'s command may trim them at once.
#[derive(Debug)]
pub struct Marks {
    home: Home,
    trust: Trust,
    made: Mutex<HashSet<(NsId, Era)>>,
}

impl Marks {
    pub fn new(home: Home, trust: Trust) -> Self {
        Self { home, trust, made: Mutex::default() }
    }

    fn make(&self, ns: NsId, era: Era) -> Result<()> {
        let network = self.trust.network();
        let mark = folder_in(&self.home, network)?.join(format!("{ns}@{era}"));
        if mark.exists() {
            return Ok(());
        }
        if era > 0
            && let Some(known) = self.trust.directory().as_ref().and_then(|all| all.decree(era))
        {
            self.home.keep_decree(network, era, &known.proof)?;
        }
        Ok(fs::write(mark, "")?)
    }
}

impl Sightings for Marks {
    fn read_in(&self, ns: NsId, era: Era, shown: &Shown) {
        let mut made = self.made.lock().expect("no holder of this lock panics");
        if made.len() >= MARKS {
            made.clear();
        }
        if made.insert((ns, era)) {
            _ = self.make(ns, era);
        }
        _ = folder_in(&self.home, self.trust.network()).and_then(|folder| keep_shown(&folder, ns, shown));
    }
}

/// The eras that a namespace has been in, by the decrees that this home has met.
fn known_eras(context: &Context, ns: NsId) -> impl Iterator<Item = Era> {
    let proofs = context.network().map(|network| context.home.decrees(network)).unwrap_or_default();
    let decrees = proofs.into_iter().filter_map(|proof| Decree::of(&proof.write));
    decrees.filter(move |decree| decree.replaces(&Prefix::whole(ns))).map(|decree| decree.era).chain([0])
}

/// The latest era that this home has heard of.
pub fn known_era(context: &Context, ns: NsId) -> Era {
    known_eras(context, ns).max().unwrap_or(0)
}

/// As [`Numbering::LastSeen`], by what all of this home's commands have seen.
pub fn remembered_era(context: &Context, ns: NsId, action: &Action, expect_seq: Option<Seq>) -> Option<Era> {
    Some(shown(context, ns).unwrap_or_default().era_for(action, expect_seq, seen_era(context, ns)?))
}

fn shown(context: &Context, ns: NsId) -> Result<Shown> {
    let file = File::open(shown_path(&folder(context)?, ns))?;
    file.lock_shared()?;
    Ok(Shown::parse(&std::io::read_to_string(&file)?))
}

/// It runs for every page, so nothing is flushed. The file is never emptied, lest a kill lose how far an era was read.
fn keep_shown(folder: &Path, ns: NsId, shown: &Shown) -> Result<()> {
    let mut file =
        File::options().read(true).write(true).create(true).truncate(false).open(shown_path(folder, ns))?;
    file.lock()?;
    let mut before = Vec::new();
    file.read_to_end(&mut before)?;
    let mut all = Shown::parse(&String::from_utf8_lossy(&before));
    all.add_all(shown);
    let mut text = all.to_string().into_bytes();
    text.resize(text.len().max(before.len()), b'\n');
    Ok(file.write_all_at(&text, 0)?)
}

fn shown_path(folder: &Path, ns: NsId) -> PathBuf {
    folder.join(format!("{ns}.shown"))
}

/// The era in which this home last saw a namespace, if it has.
fn seen_era(context: &Context, ns: NsId) -> Option<Era> {
    let folder = folder(context).ok()?;
    known_eras(context, ns).filter(|era| folder.join(format!("{ns}@{era}")).exists()).max()
}

/// Notes what the command has seen. Unless it has succeeded, its user may not have been shown a later era's entries.
pub async fn keep_seen(context: &Context, has_succeeded: bool) -> Result<()> {
    let Some(client) = context.started_client().filter(|_| !context.serves_others()) else { return Ok(()) };
    let (eras, folder) = (client.eras_seen().await, folder(context)?);
    context.keep_trust();
    for (ns, era, mut shown) in eras {
        if !context.gives_entries() {
            shown.forget_reads();
        }
        keep_shown(&folder, ns, &shown)?;
        let mark = folder.join(format!("{ns}@{era}"));
        if !mark.exists() && (has_succeeded || era == 0 || seen_era(context, ns).is_none()) {
            File::create(mark)?;
        }
    }
    Ok(())
}

fn folder(context: &Context) -> Result<PathBuf> {
    folder_in(&context.home, context.network()?)
}

fn folder_in(home: &Home, network: NsId) -> Result<PathBuf> {
    home.folder(&format!("networks/{network}.eras"))
}

fn signed_era(context: &Context, ns: NsId, call: Hash) -> Option<Era> {
    let (calls, call) =
        (fs::read_to_string(folder(context).ok()?.join(ns.to_string())).ok()?, format!("{call} "));
    calls.lines().rev().find_map(|line| line.strip_prefix(&call)?.parse().ok())
}

fn keep_signed(context: &Context, ns: NsId, call: Hash, era: Era) -> Result<()> {
    let folder = folder(context)?;
    let (lock, path) = (File::open(&folder)?, folder.join(ns.to_string()));
    lock.lock()?;
    if signed_era(context, ns, call) == Some(era) {
        return Ok(());
    }
    let calls = files::read_text_if_there(&path)?.unwrap_or_default() + &format!("{call} {era}\n");
    let forgotten = calls.lines().count().saturating_sub(CALLS);
    files::replace(&path, String::from_iter(calls.split_inclusive('\n').skip(forgotten)))
}

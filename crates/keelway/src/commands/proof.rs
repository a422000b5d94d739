//! Receipts, `keelway export`, `verify` and `may-write`.

use super::operate::backup;
use crate::{context::Context, exit::Exit, files::Output, print, print::Escaped, print::Out};
use anyhow::{Context as _, Result, ensure};
use keelway_client::{Access, Client, Read, ReadError, Reader, Start, Written};
use keelway_format::{
    Era, Hash, NsId, PolicyPage, Receipt, Seq, Verdict, Write, json::EntryJson, next_policy_hash,
};
use keelway_log::audit::{self, AuditError, Chunk, ExportWriter, Report, Summary};
use rayon::prelude::*;
use serde_json::json;
use std::fs::File;
use std::io::{BufReader, BufWriter, Write as _};
use std::path::PathBuf;

const BAR: &str = "{wide_bar} {human_pos} of {human_len} entries, {eta} left";

#[derive(clap::Args)]
pub struct ReceiptFile {
    /// Save the proof of the outcome here, for `keelway verify`
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Let the receipt replace a file that exists
    #[arg(long, requires = "receipt")]
    replace: bool,
}

impl ReceiptFile {
    pub fn open(&self) -> Result<Option<Output>> {
        self.receipt.as_deref().map(|path| Output::open(path, self.replace)).transpose()
    }
}

pub fn save_receipt(context: &Context, written: &Written, output: Option<Output>) -> Result<()> {
    let Some(mut output) = output else { return Ok(()) };
    let Some(receipt) = context.client()?.receipt_file(written) else {
        let path = output.path.display();
        print::note(format_args!("No committee has certified this outcome, so {path} is not written."));
        return Ok(());
    };
    let saved = output.file.write_all(&receipt).map_err(Into::into).and_then(|()| output.finish());
    saved.map_err(|error| {
        let exit = if written.saved().is_ok() { Exit::Unknown } else { written.outcome.into() };
        exit.because(format_args!(
            "the receipt is not saved ({error:#}): to get it, repeat this with its --id"
        ))
    })
}

#[derive(clap::Args)]
pub struct Export {
    /// A namespace's name or ID
    ns: String,
    /// Where to save it
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Replace that file if it exists
    #[arg(long)]
    replace: bool,
    /// Take it from a file that `node backup` saved, and ask no node
    #[arg(long, value_name = "FILE")]
    backup: Option<PathBuf>,
}

impl Export {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (ns, network) = (context.ns(&self.ns)?, context.network()?);
        let output = Output::open(&self.out, self.replace)?;
        let (first, last) = match &self.backup {
            Some(file) => {
                backup::export(network, file, ns, &output).map(|saved| (saved.first, saved.last))?
            }
            None => Self::fetch(context, ns, &output).await?,
        };
        output.finish()?;
        let text = format!("saved {} in {}", span(first, last), self.out.display());
        out.result(&json!({"ns": ns, "network": network, "first_seq": first, "last_seq": last}), text)?;
        Ok(Exit::Done)
    }

    /// Returns the numbers of the first entry and the last.
    async fn fetch(context: &Context, ns: NsId, output: &Output) -> Result<(Seq, Seq)> {
        let (client, access) = (context.client()?, context.access()?);
        let file = BufWriter::new(output.file.as_file());
        let (fetched, first, mut reader) = begin(client, ns, access).await?;
        let (head, last) = (&fetched.head, fetched.head.item.size);
        let mut directory = context.directory()?;
        let mut export = ExportWriter::new(file, &directory, head, first, &fetched.entries)?;
        let bar = print::progress(last + 1 - first, BAR)?;
        while let Some(reader) = &mut reader
            && let Some(batch) = reader.next_batch().await.transpose()?
        {
            let signers = batch.page.head.certificate.statement;
            if directory.charter(&signers.committee, signers.generation).is_none() {
                directory = context.directory()?;
            }
            export.page(&batch.page, &directory)?;
            bar.inc(batch.entries.len() as u64);
        }
        bar.finish_and_clear();
        export.finish()?.flush()?;
        Ok((first, last))
    }
}

/// A head with its policy entries, the first entry that is kept, and a reader from there to the head, if that is any.
///
/// The read is opened first. Its head then has every trim that moved its start, however long the policy takes.
async fn begin(client: &Client, ns: NsId, access: Access) -> Result<(PolicyPage, Seq, Option<Reader>)> {
    let mut reader = open_at_floor(client, ns, &access).await?;
    let mut fetched = client.policy(ns, access).await?;
    if let Some(reader) = &reader {
        fetched.head = reader.head().clone();
        fetched.entries.retain(|entry| entry.seq <= fetched.head.item.size);
    }
    let head = &fetched.head.item;
    let first = reader.as_mut().map_or(head.size, |reader| reader.cursor().seq.min(head.size)) + 1;
    let hash =
        fetched.entries.iter().fold(Hash::default(), |hash, entry| next_policy_hash(&hash, &entry.leaf()));
    ensure!(hash == head.policy_hash, Exit::Broken.because("the committee certified two different policies"));
    let log = keelway_log::Log::restore(client.network(), ns, Default::default(), fetched.entries.clone());
    ensure!(
        log.policy().ok_or(ReadError::NotFound)?.may_start_at(first),
        Exit::Unknown.because("the node names a floor that the policy does not show: use another node")
    );
    Ok((fetched, first, reader))
}

async fn has_max_age(client: &Client, ns: NsId, access: &Access) -> Result<bool> {
    let entries = client.policy(ns, access.clone()).await?.entries;
    let log = keelway_log::Log::restore(client.network(), ns, Default::default(), entries);
    Ok(log.policy().is_some_and(|policy| policy.retention().max_age_ms.is_some()))
}

/// A read of all that is kept, or none if the namespace is deleted. `Start::Earliest` keeps the head from
/// before it has found the floor, so it is used only where a limit on age explains any floor.
async fn open_at_floor(client: &Client, ns: NsId, access: &Access) -> Result<Option<Reader>> {
    /// Each is lost only to a trim that lands within its one round trip.
    const TRIES: usize = 64;
    let mut first = 1;
    for tries in 0..TRIES {
        let ages_out = tries == 2 && has_max_age(client, ns, access).await?;
        let from = if ages_out { Start::Earliest } else { Start::At(first) };
        match client.read(Read { access: access.clone(), from, ..Read::new(ns) }).await {
            Err(ReadError::Trimmed { floor }) if floor > first => first = floor,
            Err(ReadError::Deleted { .. }) => return Ok(None),
            opened => return Ok(Some(opened?)),
        }
    }
    Err(Exit::Unknown
        .because("the node names a higher floor at each try: pause the trims, or use a nearer node"))
}

fn span(first: Seq, last: Seq) -> String {
    match first {
        ..=1 => format!("entries 1 to {last}"),
        _ if first > last => format!("the policy entries up to {last}"),
        _ => format!("entries {first} to {last}, and the policy entries before them"),
    }
}

#[derive(clap::Args)]
pub struct Verify {
    /// An export, a receipt, a backup or evidence of a fork. Nothing but --network is trusted
    file: PathBuf,
}

impl Verify {
    pub fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let network =
            context.network().or(Err(Exit::Usage.because("say which network you trust: --network ID")))?;
        if crate::files::starts_as(&self.file, keelway_recover::backup::is_backup) {
            return backup::verify(network, &self.file, out);
        }
        let file = File::open(&self.file).with_context(|| format!("cannot read {}", self.file.display()))?;
        let bar = print::progress(0, BAR)?;
        let check_all = |chunks: Vec<Chunk>| chunks.into_par_iter().map(Chunk::check).collect();
        let checked = audit::verify(network, BufReader::new(file), check_all, |progress| {
            bar.set_length(progress.total);
            bar.set_position(progress.done);
        });
        bar.finish_and_clear();
        match checked {
            Ok(Report::Export(summary)) => show_export(out, &summary)?,
            Ok(Report::Receipt { receipt, write, era }) => show_receipt(out, receipt, write, era)?,
            Ok(Report::Fork(conflict)) => {
                let json = json!({"valid": true, "kind": "fork", "conflict": conflict.to_string()});
                out.result(&json, format_args!("verified evidence of a fork: {conflict}"))?;
            }
            Err(error @ AuditError::Io(_)) => return Err(error.into()),
            Err(error) => {
                if out.json {
                    out.json(&json!({"valid": false, "first_bad_entry": error.first_bad_entry(), "message": error.to_string()}))?;
                }
                return Err(Exit::Broken.because(format!("{}: {error}", self.file.display())));
            }
        }
        Ok(Exit::Done)
    }
}

fn show_export(out: &mut Out, Summary { head, first, era, resumed, .. }: &Summary) -> Result<()> {
    let mut json = json!({"valid": true, "kind": "export", "ns": head.ns, "first_seq": first, "last_seq": head.size,
                          "root": head.root, "time": head.time.0});
    let mut text = format!("verified {} of {}, as of {}", span(*first, head.size), head.ns, head.time);
    if *era > 0 {
        json["era"] = json!(era);
        json["resumed"] = resumed.iter().map(|(era, seq)| json!({"era": era, "seq": seq})).collect();
        text += &format!(", in era {era}");
        text.extend(
            resumed.iter().map(|(era, seq)| format!("; its owners resumed era {era} at entry {seq}")),
        );
    }
    out.result(&json, text)
}

fn show_receipt(out: &mut Out, receipt: Receipt, write: Option<Box<Write>>, era: Era) -> Result<()> {
    let outcome = keelway_client::Outcome::from(receipt.verdict);
    let (word, seq, reason) = match receipt.verdict {
        Verdict::Saved(seq) => ("saved", Some(seq), None),
        Verdict::Refused(why) => ("refused", None, Some(why.code())),
    };
    let mut json = json!({"valid": true, "kind": "receipt", "ns": receipt.ns, "outcome": word, "seq": seq, "reason": reason});
    let mut text = format!("verified a receipt from {}: {outcome}", receipt.ns);
    if era > 0 {
        (json["era"], text) = (era.into(), format!("{text}, in era {era}"));
    }
    // A repeated creation is answered "saved at 1", and the entry may be another owner's.
    if seq == Some(1) {
        text = format!("{text}; the namespace exists");
    } else if let Some(write) = write {
        let entry = keelway_format::Entry { seq: 0, time: Default::default(), write: *write };
        let EntryJson { signer, signers, data, data_b64, kind, .. } = EntryJson::new(&entry);
        // Any set of the owners gets the same number, so the receipt does not show which of them signed the entry.
        let signer = signer.filter(|_| signers.is_empty());
        let who = signer.map_or("the owners".into(), |key| key.printed().to_string());
        let what = entry
            .write
            .payload()
            .map_or(entry.write.body.action.to_string(), |bytes| Escaped(bytes).to_string());
        text = format!("{text}; signed by {who}: {what}");
        json["write"] = json!({"kind": kind, "signer": signer, "data": data, "data_b64": data_b64});
    }
    out.result(&json, text)
}

#[derive(clap::Args)]
pub struct MayWrite {
    /// A namespace's name or ID
    ns: String,
    /// A public key, or a local key's name
    key: String,
    /// An entry's number [default: the next]
    #[arg(long, value_name = "N")]
    at: Option<Seq>,
}

impl MayWrite {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        use keelway_log::MayWrite::*;
        let key = context.home.public_key(&self.key)?;
        let trail = context.trail(context.ns(&self.ns)?).await?;
        let next = trail.head().ok_or(ReadError::NotFound)?.size + 1;
        let at = self.at.unwrap_or(next);
        let unruled = || {
            Exit::NotYet
                .because(format!("the policy so far governs entries 2 to {next}: pick --at among them"))
        };
        let mut answer = trail.may_write_at(&key, at).ok_or_else(unruled)?;
        if answer == WhileOpen && at == next {
            let closed = super::closing::state(context, &trail).await?.closed;
            answer = closed.map_or(WhileOpen, |is_closed| if is_closed { Closed } else { Yes });
        }
        let (exit, reason, text) = match answer {
            WhileOpen => (Exit::Done, Some("while_open"), "yes, unless the soft close had come".into()),
            Yes => (Exit::Done, None, "yes".into()),
            Before(time) => (Exit::Done, Some("before_closing"), format!("yes, if stamped before {time}")),
            NotWriter => {
                (Exit::NotYet, Some("not_writer"), format!("no: {} is not a writer at {at}", self.key))
            }
            Frozen { era } => {
                (Exit::NotYet, Some("frozen"), format!("no: {}", keelway_format::NotYet::Frozen { era }))
            }
            Shut { .. } => {
                let text = "no: the namespace admits only its owners, until they run `keelway ns resume` without `--shut`";
                (Exit::NotYet, Some("shut"), text.into())
            }
            Revoked { at } => {
                (Exit::Refused, Some("revoked"), format!("no: {} was revoked at {at}", self.key))
            }
            Closed => (Exit::Refused, Some("closed"), "no: the namespace is closed".into()),
            Deleted { at } => {
                (Exit::Refused, Some("deleted"), format!("no: the namespace was deleted at {at}"))
            }
        };
        out.result(&json!({"may_write": exit == Exit::Done, "key": key, "at": at, "reason": reason, "message": text}), &text)?;
        Ok(exit)
    }
}

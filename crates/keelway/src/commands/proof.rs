//! Receipts, `keelway verify` and `may-write`.

use super::operate::backup;
use crate::{context::Context, exit::Exit, files, files::Output, print, print::Escaped, print::Out};
use anyhow::Result;
use keelway_client::{Outcome, ReadError, Written};
use keelway_format::{NsId, Seq, Signers, Verdict};
use keelway_log::audit::{self, AuditError, Chunk, Progress, Report, Stamp, Summary};
use rayon::prelude::*;
use serde_json::{Value, json};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

pub const BAR: &str = "{wide_bar} {human_pos} of {human_len} entries, {eta} left";
/// A file's first bytes name its kind.
const KIND_BYTES: u64 = 8;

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

pub async fn save_receipt(context: &Context, written: &Written, output: Option<Output>) -> Result<()> {
    let Some(mut output) = output else { return Ok(()) };
    let Some(receipt) = context.client()?.dated_receipt(written, context.access()?).await else {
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

pub fn span(first: Seq, last: Seq) -> String {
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
        let network = trusted_network(context)?;
        let (mut file, mut start) = (files::open(&self.file)?, Vec::new());
        // An error shows again as the rest is read.
        _ = (&mut file).take(KIND_BYTES).read_to_end(&mut start);
        if keelway_recover::backup::is_backup(&start) {
            return backup::verify(network, &self.file, out);
        }
        match check_with_bar(network, start.as_slice().chain(file))? {
            Ok(report) => out.result(&report.json(), describe(&report)).map(|()| Exit::Done),
            Err(error) => {
                if out.json {
                    out.json(&json!({"valid": false, "first_bad_entry": error.first_bad_entry(), "message": error.to_string()}))?;
                }
                Err(unsound(&self.file, error))
            }
        }
    }
}

pub fn trusted_network(context: &Context) -> Result<NsId> {
    context.network().or(Err(Exit::Usage.because("say which network you trust: --network ID")))
}

/// Checks a file on all cores.
pub fn check(network: NsId, file: impl Read, progress: impl FnMut(Progress)) -> Result<Report, AuditError> {
    audit::verify(network, file, |chunks| chunks.into_par_iter().map(Chunk::check).collect(), progress)
}

/// The outer error is one of this machine, and the inner one the file's.
pub fn check_with_bar(network: NsId, file: impl Read) -> Result<Result<Report, AuditError>> {
    let bar = print::progress(0, BAR)?;
    let show = |progress: Progress| {
        bar.set_length(progress.total);
        bar.set_position(progress.done);
    };
    match check(network, file, show) {
        Err(error @ AuditError::Io(_)) => Err(error.into()),
        checked => Ok(checked),
    }
}

pub fn unsound(path: &Path, error: AuditError) -> anyhow::Error {
    Exit::Broken.because(format_args!("{}: {error}", path.display()))
}

fn describe(report: &Report) -> String {
    let in_era = |era| if era > 0 { format!(", in era {era}") } else { String::new() };
    match report {
        Report::Export(Summary { head, first, last, era, resumed, .. }) => {
            let rest =
                if *last < head.size { format!(", which had {} entries", head.size) } else { String::new() };
            let resumed =
                resumed.iter().map(|(era, seq)| format!("; its owners resumed era {era} at entry {seq}"));
            let (span, era, resumed) = (span(*first, *last), in_era(*era), String::from_iter(resumed));
            format!("verified {span} of {}{rest}, as of {}{era}{resumed}", head.ns, head.time)
        }
        Report::Receipt { receipt, write, era, stamp } => {
            let stamp = match stamp {
                Some(Stamp::At(time)) => format!(", stamped {time}"),
                Some(Stamp::NoLaterThan(time)) => format!(", stamped no later than {time}"),
                None => String::new(),
            };
            let write = match write {
                _ if receipt.verdict == Verdict::Saved(1) => "; the namespace exists".into(),
                Some(write) => {
                    let who = if let Signers::Key(key, _) = write.signers {
                        key.printed().to_string()
                    } else {
                        "the owners".into()
                    };
                    let what = write
                        .payload()
                        .map_or(write.body.action.to_string(), |bytes| Escaped(bytes).to_string());
                    format!("; signed by {who}: {what}")
                }
                None => String::new(),
            };
            let (ns, outcome) = (receipt.ns, Outcome::from(receipt.verdict));
            format!("verified a receipt from {ns}{stamp}: {outcome}{}{write}", in_era(*era))
        }
        Report::Fork(conflict) => format!("verified evidence of a fork: {conflict}"),
    }
}

#[derive(clap::Args)]
pub struct MayWrite {
    /// A namespace's name or ID
    pub ns: String,
    /// A public key, or a local key's name
    pub key: String,
    /// An entry's number [default: the next]
    #[arg(long, value_name = "N")]
    pub at: Option<keelway_client::Point>,
}

impl MayWrite {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (exit, answer) = self.ask(context).await?;
        out.result(&answer, answer["message"].as_str().unwrap_or_default()).map(|()| exit)
    }

    pub async fn ask(self, context: &Context) -> Result<(Exit, Value)> {
        use keelway_log::MayWrite::*;
        let key = context.home.public_key(&self.key)?;
        let trail = context.trail(context.ns(&self.ns)?).await?;
        let next = trail.head().ok_or(ReadError::NotFound)?.size + 1;
        let at = context.number(context.ns(&self.ns)?, self.at).await?.unwrap_or(next);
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
            WhileOpen => {
                let text = "not known: the soft close may have come, which depends on the last data's time";
                (Exit::NotYet, Some("maybe_closed"), text.into())
            }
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
        Ok((
            exit,
            json!({"may_write": exit == Exit::Done, "key": key, "at": at, "reason": reason, "message": text}),
        ))
    }
}

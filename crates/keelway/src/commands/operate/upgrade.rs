//! `keelway network upgrade`.

use crate::commands::{change::Proposing, proposal};
use crate::{context::Context, exit::Exit, print, print::Out, report::Report};
use anyhow::{Result, ensure};
use keelway_client::Draft;
use keelway_ops::{roster, survey, upgrade::Progress};
use keelway_roster::{NetworkVersion, Record};

#[derive(clap::Args)]
pub struct Args {
    /// Do not wait for the nodes that lag. They keep working, and hold back only their own committees
    #[arg(long)]
    partly: bool,
    #[command(flatten)]
    proposing: Proposing,
}

impl Args {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let client = context.client()?;
        let roster = roster::read(client).await?;
        let progress = progress(context).await?;
        let Some(next) = progress.next else {
            return out.result(&serde_json::to_value(&progress)?, progress.of_nodes()).map(|()| Exit::Done);
        };
        let is_whole = progress.lagging.is_empty();
        if !(is_whole || self.partly) {
            return Err(Exit::NotYet.because(format_args!(
                "{}. Upgrade or retire those nodes, or pass --partly to raise only the committees that do without them",
                progress.of_nodes()
            )));
        }
        let version =
            NetworkVersion { required: if is_whole { next } else { progress.network }, allowed: next };
        let action = Record::Version(version).action();
        if let Some(file) = self.proposing.propose {
            return proposal::propose(out, &file, client.network(), [action], None, self.proposing.expires);
        }
        // An operator's key may write to the roster too, and its entry would be saved and count for nothing.
        let signer = context.signer()?;
        if !roster.admissions.signs_for_stewards(&signer.key.public()) {
            return Err(Exit::NotYet.because(
                "only the stewards can raise the version: pass a steward's --key, or --propose FILE if several must sign",
            ));
        }
        print::note(format_args!("This will {}.", describe(version)));
        let written = client.send(Draft::shared(client.network(), signer.key, action)).await;
        Report::new(&written, None, Some(&signer.name)).show(out)
    }
}

async fn progress(context: &Context) -> Result<Progress> {
    let survey = survey::take(context.client()?, &super::http(context)).await?;
    Progress::of(&survey).ok_or_else(|| Exit::Unknown.because("cannot read the roster just now: try again"))
}

/// Nodes may have gone back while a proposal was being signed, and it would stop them.
pub async fn check_proposed(context: &Context, version: NetworkVersion) -> Result<()> {
    let progress = progress(context).await?;
    let spoken_by_all = progress.next.filter(|_| progress.lagging.is_empty()).unwrap_or(progress.network);
    ensure!(
        version.required <= spoken_by_all,
        Exit::NotYet.because(format_args!(
            "{}. Submit this once every node speaks version {}",
            progress.of_nodes(),
            version.required
        ))
    );
    Ok(())
}

/// What the record does, for those who sign it.
pub fn describe(NetworkVersion { required, allowed }: NetworkVersion) -> String {
    if required >= allowed {
        format!("raise the network to version {required}, after which no node can go back")
    } else {
        format!(
            "let committees rise from version {required} to {allowed}, after which no upgraded node can go back"
        )
    }
}

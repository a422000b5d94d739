//! `keelway network upgrade`.

use super::stewards;
use crate::commands::change::Proposing;
use crate::{context::Context, exit::Exit, print::Out};
use anyhow::{Result, ensure};
use keelway_ops::stop;
use keelway_ops::survey::{self, Survey};
use keelway_ops::upgrade::Progress;
use keelway_roster::{Record, version::Version};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    laggards: Laggards,
    #[command(flatten)]
    proposing: Proposing,
}

#[derive(clap::Args)]
pub struct Laggards {
    /// Raise the network's version although some nodes do not speak it. They stop until they are upgraded
    #[arg(long)]
    leave_behind: bool,
}

impl Args {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (survey, progress) = look(context).await?;
        let Some(next) = progress.next else {
            return out.result(&serde_json::to_value(&progress)?, progress).map(|()| Exit::Done);
        };
        self.laggards.judge(context, survey, &progress, self.proposing.propose.is_none()).await?;
        stewards::send(context, out, vec![Record::Version(next).action()], self.proposing).await
    }
}

impl Laggards {
    /// Nodes may have gone back while a proposal was being signed, and it would stop them.
    pub async fn check_proposed(&self, context: &Context, version: Version) -> Result<()> {
        let (survey, progress) = look(context).await?;
        if version <= progress.network {
            return Ok(());
        }
        ensure!(
            progress.next == Some(version),
            Exit::NotYet
                .because(format_args!("{progress}. Submit this once the nodes speak version {version}"))
        );
        self.judge(context, survey, &progress, true).await
    }

    /// A raise stops the laggards, so it asks as `ok-to-stop` does. It gives notice if it `is_due` now and has a key for that.
    async fn judge(
        &self,
        context: &Context,
        survey: Survey,
        progress: &Progress,
        is_due: bool,
    ) -> Result<()> {
        let lagging = Vec::from_iter(progress.lagging.iter().map(|one| one.key));
        if lagging.is_empty() {
            return Ok(());
        }
        ensure!(
            self.leave_behind,
            Exit::NotYet.because(format_args!(
                "{progress}. Upgrade or retire those nodes, or pass --leave-behind to stop them until they are upgraded"
            ))
        );
        let (client, http) = (context.client()?, super::http(context));
        let survey = survey::put_to_trial(client, &http, survey, |one| one.concerns(&lagging)).await?;
        let key = super::node::keys_at_hand(context, None)?
            .find(|key| is_due && stop::may_sign(&survey, key.public()));
        let stop::Verdict { stalls, stopping } =
            stop::ask_as(&http, &survey, (&lagging, stop::Margin::Quorum), client.network(), key.as_ref())
                .await?;
        let (stalls, stopping) =
            (stalls.len(), Vec::from_iter(stopping.iter().map(|node| survey.name(node))));
        ensure!(
            stalls == 0 || stopping.is_empty(),
            Exit::NotYet.because(format_args!(
                "{progress}. Without those and {}, which may be stopping, {stalls} committees would have no quorum: \
                 repeat this once they have restarted, or in a minute",
                stopping.join(", ")
            ))
        );
        ensure!(
            stalls == 0,
            Exit::NotYet.because(format_args!(
                "{progress}. Without those, {stalls} committees would have no quorum: upgrade more of them first"
            ))
        );
        Ok(())
    }
}

async fn look(context: &Context) -> Result<(Survey, Progress)> {
    let client = context.client()?;
    let roster = keelway_ops::roster::read(client).await?;
    let mut survey = survey::take(client, &super::http(context), &super::known_urls(context)).await?;
    survey.roster.get_or_insert(roster);
    let progress = Progress::of(&survey).expect("it has the roster");
    Ok((survey, progress))
}

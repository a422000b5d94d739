//! The one way in which commands change a policy: send the change, or propose it to a file.

use super::{proof, proposal};
use crate::context::Context;
use crate::values::{self, When};
use crate::{exit::Exit, print, print::Out, report::Report, signals};
use anyhow::{Result, ensure};
use keelway_client::{Changes, Outcome, Point, Written};
use keelway_format::{Action, Change, Era, NotYet, NsId, PublicKey, SecretKey, Seq, Time};
use std::{path::PathBuf, sync::Arc};

pub const SOME_MAY_STAND: &str =
    "This takes several entries, and those before the one that failed stand: `keelway ns policy` shows them.";

#[derive(clap::Args)]
pub struct Proposing {
    /// Send nothing: save the change here for several owners to `keelway sign`
    #[arg(long, value_name = "FILE")]
    pub propose: Option<PathBuf>,
    /// When the proposal lapses
    #[arg(long, value_name = "WHEN", default_value = "7d", requires = "propose")]
    pub expires: When,
}

/// The number that a write expects, and the era of all its numbers.
#[derive(clap::Args)]
pub struct NumberFlags {
    /// Take this number, or the one after this cursor, or none
    #[arg(long, value_name = "N")]
    expect_seq: Option<Point>,
    /// After a recovery, the era that a deletion or a number without @ERA means, or a cursor of it [default: 0]
    #[arg(long, id = "era", value_name = "ERA", value_parser = |text: &str| text.parse().and_then(Point::as_era))]
    era: Option<Point>,
}

impl NumberFlags {
    /// The expected number and the era of a write whose action names `other`.
    pub fn resolve(&self, ns: NsId, other: Option<Point>) -> Result<(Option<Seq>, Option<Era>)> {
        let era = values::era_of(ns, self.expect_seq.into_iter().chain(other), self.era)?;
        Ok((self.expect_seq.map(Point::expected), era))
    }
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("keep").args(["receipt", "propose"]))]
pub struct Delivery {
    /// A name under which at most one change is ever saved, or the ID of an earlier one to retry
    #[arg(long, conflicts_with = "propose", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    id: Option<String>,
    #[command(flatten)]
    numbers: NumberFlags,
    /// The point that the change itself names.
    #[arg(skip)]
    point: Option<Point>,
    /// The last entry that the signers of a proposed grant know of.
    #[arg(skip)]
    since: Seq,
    #[command(flatten)]
    receipt: proof::ReceiptFile,
    #[command(flatten)]
    proposing: Proposing,
}

impl Proposing {
    /// The time from which a wait counts: the network's, unless the change stays on this machine.
    pub async fn now(&self, context: &Context, ns: NsId) -> Result<Time> {
        Ok(if self.propose.is_some() { values::local_time() } else { context.client()?.time(ns).await? })
    }
}

impl Delivery {
    pub async fn now(&self, context: &Context, ns: NsId) -> Result<Time> {
        self.proposing.now(context, ns).await
    }

    /// For changes whose numbers the command has worked out in `era`.
    pub fn in_era(mut self, era: Era) -> Self {
        self.numbers.era.get_or_insert(Point::in_era(era));
        self
    }

    /// For a change that was made from this point, which says what era it is for.
    pub fn at(self, point: Option<Point>) -> Self {
        Self { point, ..self }
    }

    pub fn since(self, point: Option<Point>) -> Self {
        Self { since: point.map_or(0, Point::seq), ..self.at(point) }
    }

    pub fn is_proposal(&self) -> bool {
        self.proposing.propose.is_some()
    }

    /// `changes` is one change, or the parts of a list of keys that is too long for one entry.
    /// Prints one result: that of the first part that is not saved, or else of the last. In an app's catalog, it then
    /// sweeps the app, and names each namespace where that fails.
    pub async fn send(
        self,
        context: &Context,
        out: &mut Out,
        ns: NsId,
        changes: Vec<Change>,
    ) -> Result<Exit> {
        let send = async |key: &Arc<SecretKey>, changes: Changes| {
            Ok(context.client()?.change_all(ns, key, &changes).await)
        };
        self.send_by(context, out, ns, changes, send).await
    }

    /// As [`Delivery::send`], with the caller's own way to send them.
    pub async fn send_by(
        self,
        context: &Context,
        out: &mut Out,
        ns: NsId,
        changes: Vec<Change>,
        send: impl AsyncFnOnce(&Arc<SecretKey>, Changes) -> Result<Written>,
    ) -> Result<Exit> {
        spare_roster(context, ns, &changes)?;
        let (expect_seq, era) = self.numbers.resolve(ns, self.point)?;
        if let Some(path) = &self.proposing.propose {
            let is_takeover = matches!(changes[..], [Change::Recover(_)]);
            let era = era.unwrap_or_else(|| if is_takeover { context.known_era(ns) } else { 0 });
            let mut numbers = proposal::Numbers { expect_seq, era, since: self.since };
            if let [thaw @ (Change::Resume { .. } | Change::Recover(_)), ..] = &changes[..]
                && era > 0
                && let Some(NotYet::Withheld { kept, last, .. }) =
                    context.client()?.withheld(ns, thaw.clone(), era).await
            {
                (numbers.since, numbers.expect_seq) = (kept, (kept < last).then_some(last + 1));
            }
            let steps = changes.into_iter().map(Action::change);
            return proposal::propose(out, path, ns, steps, Some(numbers), self.proposing.expires);
        }
        let signer = context.signer()?;
        let receipt_file = self.receipt.open()?;
        signals::defer()?;
        let changes = Changes::new(changes).named(self.id).expecting(expect_seq).in_era(era).alone();
        let written = send(&signer.key, changes.clone()).await?;
        let report = Report::new(&written, changes.id(), Some(&signer.name)).counting(changes.list());
        let exit = report.naming_eras(context, &written, "--era ").await.show(out)?;
        if written.saved().is_err() && changes.list().len() > 1 {
            print::note(SOME_MAY_STAND);
        }
        if written.saved() == Err(Outcome::NotYet(NotYet::NotEntitled)) {
            tell_of_threshold(context, ns, signer.key.public()).await;
        }
        proof::save_receipt(context, &written, receipt_file).await?;
        Ok(if written.saved().is_ok() {
            exit.max(super::app::sync_after(context, out, ns, &changes).await?)
        } else {
            exit
        })
    }
}

/// The nodes say only that the key lacks the right, which puzzles one of several owners.
async fn tell_of_threshold(context: &Context, ns: NsId, key: PublicKey) {
    let Ok(trail) = context.trail(ns).await else { return };
    if let Some(policy) = trail.policy().filter(|policy| policy.is_owner(&key))
        && let threshold @ 2.. = policy.owners().threshold
    {
        let whom = if context.network().is_ok_and(|network| network == ns) { "stewards" } else { "owners" };
        print::note(format_args!("{threshold} of the {whom} must sign this: repeat it with --propose FILE."));
    }
}

/// Says why, where the nodes could say only "malformed".
pub fn spare_roster<'a>(
    context: &Context,
    ns: NsId,
    changes: impl IntoIterator<Item = &'a Change>,
) -> Result<()> {
    let is_roster = context.network().is_ok_and(|network| network == ns);
    ensure!(
        !(is_roster && changes.into_iter().any(keelway_log::harms_roster)),
        Exit::Refused.because(
            "refused: that ID is the network's roster, which every node and client needs whole. It cannot be \
             deleted, closed, trimmed or made private: check the ID"
        )
    );
    Ok(())
}

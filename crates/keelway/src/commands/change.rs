//! The one way in which commands change a policy: send the change, or propose it to a file.

use super::{proof, proposal};
use crate::context::Context;
use crate::numbers::{self, EraFlag};
use crate::values::{self, When};
use crate::{exit::Exit, print, print::Out, report::Report, signals};
use anyhow::{Result, ensure};
use keelway_client::{Changes, Written};
use keelway_format::{Action, Change, NsId, SecretKey, Seq, Time};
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

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("keep").args(["receipt", "propose"]))]
pub struct Delivery {
    /// A name under which at most one change is ever saved, or the ID of an earlier one to retry
    #[arg(long, conflicts_with = "propose", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    id: Option<String>,
    /// Take this number or none
    #[arg(long, value_name = "N")]
    pub expect_seq: Option<Seq>,
    #[command(flatten)]
    numbers: EraFlag,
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
    pub fn in_era(mut self, era: keelway_format::Era) -> Self {
        self.numbers.era.get_or_insert(era);
        self
    }

    pub fn is_proposal(&self) -> bool {
        self.proposing.propose.is_some()
    }

    /// `changes` is one change, or the parts of a list of keys that is too long for one entry.
    /// Prints one result: that of the first part that is not saved, or else of the last.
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
        if let Some(path) = &self.proposing.propose {
            // A takeover is for the present era, whenever the namespace was last seen.
            let first = Action::change(changes[0].clone());
            let seen = numbers::remembered_era(context, ns, &first, self.expect_seq)
                .filter(|_| !matches!(changes[..], [Change::Recover(_)]));
            let unseen = first.numbers(self.expect_seq).next().map(|_| 0);
            let era = self.numbers.era.or(seen).or(unseen).unwrap_or_else(|| numbers::known_era(context, ns));
            let steps = changes.into_iter().map(Action::change);
            let numbers = proposal::Numbers { expect_seq: self.expect_seq, era };
            return proposal::propose(out, path, ns, steps, Some(numbers), self.proposing.expires);
        }
        let signer = context.signer()?;
        let receipt_file = self.receipt.open()?;
        signals::defer()?;
        let changes = Changes::new(changes).named(self.id).expecting(self.expect_seq);
        let last = changes.last_draft(ns, signer.key.clone()).numbering(self.numbers.era.into());
        let send = |numbering| send(&signer.key, changes.clone().numbering(numbering));
        let written = numbers::send(context, &last, send).await?;
        let exit =
            Report::new(&written, changes.id(), Some(&signer.name)).counting(changes.list()).show(out)?;
        if written.saved().is_err() && changes.list().len() > 1 {
            print::note(SOME_MAY_STAND);
        }
        proof::save_receipt(context, &written, receipt_file).await?;
        Ok(exit)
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

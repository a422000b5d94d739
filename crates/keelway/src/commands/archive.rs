//! `keelway archive`.

use crate::values::{Age, Size};
use crate::{context::Context, exit::Exit, outage::Patience, print, print::Out};
use anyhow::Result;
use keelway_archive::{Archiver, Event, Keep, Part, Store};
use serde_json::json;
use std::{cell::Cell, time::Duration};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

#[derive(clap::Args)]
#[group(id = "archive")]
pub struct Args {
    /// A namespace's name or ID
    ns: String,
    /// A folder, or s3://BUCKET/PATH with the usual AWS_ variables
    #[arg(long, value_name = "URL", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    to: String,
    /// Wait for new entries, and outlast outages
    #[arg(long, short)]
    follow: bool,
    /// Trim whole parts that are archived and checked, and keep at least this much. It needs the owner's key
    #[arg(long, value_name = "SIZE")]
    keep: Option<Size>,
    /// Store a part once it holds this much
    #[arg(long, value_name = "SIZE", default_value = "32MiB")]
    part_size: Size,
    /// Store a smaller part once it is this old
    #[arg(long, value_name = "TIME", default_value = "1m", requires = "follow")]
    part_age: Age,
}

impl Args {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let ns = context.ns(&self.ns)?;
        let keep = |Size(bytes)| {
            super::change::spare_roster(context, ns, [&keelway_format::Change::Trim { floor: 2 }])?;
            context.signer().map(|signer| Keep { bytes, owner: signer.key })
        };
        let archiver = Archiver {
            client: context.client()?.clone(),
            access: context.access()?,
            keep: self.keep.map(keep).transpose()?,
            store: Store::create(
                &self.to,
                context.network()?,
                ns,
                context.global.timeout,
                self.keep.is_some(),
            )?,
            follow: self.follow,
            part_bytes: self.part_size.0,
            part_age: self.part_age.0,
        };
        let (report, mut events) = mpsc::unbounded_channel();
        let show = async {
            while let Some(event) = events.recv().await {
                show(event, out)?;
            }
            anyhow::Ok(())
        };
        tokio::try_join!(async { Ok(persist(&archiver, report).await) }, show)?.0?;
        Ok(Exit::Done)
    }
}

/// A follow tries again for ever, once it has reached both the store and the network.
async fn persist(archiver: &Archiver, report: mpsc::UnboundedSender<Event>) -> Result<()> {
    let (patience, has_opened) = (patience_of_follow(archiver.follow), Cell::new(false));
    let note = |event| {
        if !has_opened.replace(true) || !matches!(event, Event::Opened(_)) {
            patience.renew();
            _ = report.send(event);
        }
    };
    let run = async || match archiver.run(note).await {
        Err(outage) if has_opened.get() => Err(outage.into()),
        ended => Ok(ended),
    };
    Ok(patience.outlast(run).await??)
}

/// Anything but a follow has had its time-out within each request.
pub fn patience_of_follow(follow: bool) -> Patience {
    Patience::new(follow, Duration::ZERO, CancellationToken::new())
}

fn show(event: Event, out: &mut Out) -> Result<()> {
    match event {
        Event::Opened(seq) => print::note(format_args!("Archiving from entry {}.", seq + 1)),
        Event::Stored(part @ Part { first, last, .. }) => {
            let json = json!({"first_seq": first, "last_seq": last, "part": part.to_string()});
            out.result(&json, format_args!("archived entries {first} to {last}"))?;
        }
        Event::Trimmed { floor } => {
            out.result(&json!({"floor": floor}), format_args!("trimmed below {floor}"))?
        }
    }
    out.flush()
}

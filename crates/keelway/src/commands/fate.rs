//! `keelway fate`.
//!
//! A committee looks for a write's ID before anything else. So the question is put as a write under
//! that ID which can never land, because it expects a number that no log reaches. A conflict gives
//! the real write's number, and a final refusal shows that the real one cannot land either.

use crate::{context::Context, exit::Exit, print::Out};
use anyhow::Result;
use futures::TryStreamExt;
use keelway_client::{Draft, Outcome, Read, ReadError};
use keelway_format::{Action, Author, Change, NotYet, NsId, Refusal, Seq, Time, WriteId};
use serde_json::json;

#[derive(clap::Args)]
#[group(id = "fate")]
pub struct Args {
    /// A namespace's name or ID
    ns: String,
    /// The ID that the write was given, or printed with
    #[arg(long)]
    id: String,
    /// Who signed it, if not the key that signs now. The whole namespace is then read
    #[arg(long, value_name = "KEY")]
    signer: Option<String>,
}

enum Fate {
    Saved(Seq),
    Never(String),
    NotSoFar,
}

impl Args {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (ns, id) = (context.ns(&self.ns)?, WriteId::from_text(&self.id, Time(0)));
        let deadline = matches!(id, WriteId::Auto { .. }).then(|| id.deadline());
        let fate = match &self.signer {
            Some(key) => {
                search(context, ns, id, Author::Key(context.home.public_key(key)?), deadline).await?
            }
            None => ask(context, ns, &self.id, deadline).await?,
        };
        let (exit, outcome, seq, message) = match (fate, deadline) {
            (Fate::Saved(seq), _) => (Exit::Done, "saved", Some(seq), format!("saved at {seq}")),
            (Fate::Never(why), _) => {
                (Exit::Refused, "refused", None, format!("not saved, and never will be: {why}"))
            }
            (Fate::NotSoFar, Some(deadline)) => (
                Exit::NotYet,
                "not_yet",
                None,
                format!("not saved so far, but a copy could land until {deadline}"),
            ),
            (Fate::NotSoFar, None) => (
                Exit::NotYet,
                "not_yet",
                None,
                "not saved so far; writing again under this ID is safe".into(),
            ),
        };
        out.result(&json!({"outcome": outcome, "seq": seq, "id": self.id, "message": message}), &message)?;
        Ok(exit)
    }
}

async fn ask(context: &Context, ns: NsId, id: &str, deadline: Option<Time>) -> Result<Fate> {
    let (client, signer) = (context.client()?, context.signer()?);
    let probe =
        |action| client.send(Draft::shared(ns, signer.key.clone(), action).id(id).expect_seq(Seq::MAX));
    let mut outcome = probe(Action::data("")).await.outcome;
    if outcome == Outcome::Refused(Refusal::Closed) {
        // A closed namespace still takes changes, and the ID may be one's.
        outcome = probe(Action::change(Change::Trim { floor: 0 })).await.outcome;
    }
    Ok(match outcome {
        Outcome::Saved(at) | Outcome::Refused(Refusal::Conflict { at }) => Fate::Saved(at),
        Outcome::Refused(why @ (Refusal::Revoked { .. } | Refusal::Deleted { .. })) => {
            Fate::Never(why.to_string())
        }
        Outcome::Refused(why @ Refusal::Expired { .. }) if deadline.is_some() => Fate::Never(why.to_string()),
        Outcome::NotYet(NotYet::NoNamespace) => return Err(ReadError::NotFound.into()),
        Outcome::NotYet(NotYet::SeqAhead { .. } | NotYet::NotWriter | NotYet::NotEntitled) => Fate::NotSoFar,
        Outcome::Unknown(why) => return Err(ReadError::Timeout(why).into()),
        other => return Err(Exit::Unknown.because(format!("the committee did not say ({other}): try again"))),
    })
}

async fn search(
    context: &Context,
    ns: NsId,
    id: WriteId,
    author: Author,
    deadline: Option<Time>,
) -> Result<Fate> {
    let mut reader = context.client()?.read(Read { access: context.access()?, ..Read::new(ns) }).await?;
    let (now, wanted) = (reader.head().item.time, id.key(author));
    while let Some(entry) = reader.try_next().await? {
        if entry.write.author() == author && entry.write.body.id.key(author) == wanted {
            return Ok(Fate::Saved(entry.seq));
        }
    }
    let expired = deadline.is_some_and(|deadline| deadline < now);
    Ok(if expired { Fate::Never(Refusal::Expired { now }.to_string()) } else { Fate::NotSoFar })
}

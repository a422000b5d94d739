//! `keelway fate`.
//!
//! A committee looks for a write's ID before anything else. So the question is put as a write under
//! that ID which can never land, because it expects a number that no log reaches. A conflict gives
//! the real write's number, and a final refusal shows that the real one cannot land either.
//!
//! The owners, acting together, have IDs of their own. One owner of several cannot ask in their name,
//! so its share in a write is looked for in the log. A proposal's ID is looked for in the policy, whoever signed it.

use super::catalog::unread;
use super::proposal;
use super::repeats::{self, Created};
use super::steps::{self, Step};
use crate::{context::Context, exit::Exit, print::Out};
use anyhow::{Result, ensure};
use futures::TryStreamExt;
use keelway_client::{App, Draft, GatheredId, Outcome, Point, Read, ReadError, Start};
use keelway_format::{
    Action, Author, Body, Change, Entry, NotYet, NsId, Owners, PublicKey, Refusal, Seq, Time, WriteId, limits,
};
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
        let gathered = GatheredId::from_text(&self.id);
        let id = gathered.map_or_else(|| WriteId::from_text(&self.id, Time(0)), |id| id.batch);
        let (ns, deadline) = (context.ns(&self.ns)?, deadline_of(id));
        let (fate, retry) = match steps::parse(&self.id) {
            Some(steps) => (self.of_creation(context, ns, &steps).await?, "repeating the `ns create`"),
            None if let Some(id) = gathered => (self.of_gathered(context, ns, id).await?, ""),
            None => (self.of_write(context, ns, &self.id).await?, "writing again under this ID"),
        };
        let era = context.client()?.trust().era(ns);
        let (exit, outcome, seq, message) = match (fate, deadline) {
            (Fate::Saved(seq), _) => {
                (Exit::Done, "saved", Some(seq), format!("saved at {}", Point::printed(seq, era)))
            }
            (Fate::Never(why), _) => {
                (Exit::Refused, "refused", None, format!("not saved, and never will be: {why}"))
            }
            (Fate::NotSoFar, Some(deadline)) => (
                Exit::NotYet,
                "not_yet",
                None,
                format!("not saved so far, but a copy could land until {deadline}"),
            ),
            (Fate::NotSoFar, None) => {
                (Exit::NotYet, "not_yet", None, format!("not saved so far; {retry} is safe"))
            }
        };
        let mut json = json!({"outcome": outcome, "seq": seq, "id": self.id, "message": message});
        if seq.is_some() && era > 0 {
            json["era"] = era.into();
        }
        out.result(&json, &message)?;
        Ok(exit)
    }

    async fn of_write(&self, context: &Context, ns: NsId, text: &str) -> Result<Fate> {
        let id = WriteId::from_text(text, Time(0));
        Ok(match &self.signer {
            Some(key) => search(context, ns, id, context.home.public_key(key)?).await?,
            None => match ask(context, ns, text, deadline_of(id)).await? {
                Fate::Saved(seq) => Fate::Saved(seq),
                own => as_owner(context, ns, id).await?.unwrap_or(own),
            },
        })
    }

    async fn of_gathered(&self, context: &Context, ns: NsId, id: GatheredId) -> Result<Fate> {
        let first = match self.of_write(context, ns, &id.batch.to_string()).await? {
            Fate::Saved(first) if id.place > 0 => first,
            fate => return Ok(fate),
        };
        // The batch has that number, or else its first payload alone.
        let author = if self.signer.is_none() { Some(context.signer()?.key) } else { None };
        let (client, seq) = (context.client()?, first + Seq::from(id.place));
        match client.last_of_write(ns, context.access()?, author.as_ref(), (id.batch, first)).await {
            Ok(last) if seq <= last => Ok(Fate::Saved(seq)),
            Ok(_) => self.of_write(context, ns, &id.alone().to_string()).await,
            Err(why) => Err(Exit::Unknown.because(format!("cannot tell what entry {first} holds ({why})"))),
        }
    }

    /// That of its first step that is not saved, or else the number of its last setting.
    async fn of_creation(&self, context: &Context, ns: NsId, steps: &[Step<'_>]) -> Result<Fate> {
        let (mut last, mut policy) = (1, None);
        for step in steps {
            let (name, mark) = match *step {
                Step::Setting { name, mark } => (name, mark),
                Step::Listing { catalog } => match self.of_listing(context, ns, catalog).await? {
                    Fate::Saved(_) => continue,
                    fate => return Ok(fate),
                },
            };
            let cannot_tell = |why: String| {
                Exit::Unknown.because(format!("cannot tell, since {why}: repeat the `ns create`"))
            };
            // An ID of 0.4.0 lists kinds of entry, and not fields.
            ensure!(!name.starts_with("set_"), cannot_tell("an earlier release printed that ID".into()));
            let entries = match policy.take() {
                Some(entries) => entries,
                None => match context.client()?.brief_policy(ns, context.access()?).await {
                    Err(ReadError::NotReader) => {
                        return Err(cannot_tell("this key may not read the namespace".into()));
                    }
                    page => page?.entries,
                },
            };
            match repeats::created(&entries, name, |entry, setting| steps::fits(entry, setting, mark)) {
                Created::AsAsked(seq) => last = last.max(seq),
                Created::Otherwise(seq) => {
                    return Err(cannot_tell(format!("entry {seq} gave it another setting")));
                }
                Created::Unset => return Ok(entries.iter().find_map(deletion).unwrap_or(Fate::NotSoFar)),
            }
            policy = Some(entries);
        }
        Ok(Fate::Saved(last))
    }

    async fn of_listing(&self, context: &Context, ns: NsId, catalog: NsId) -> Result<Fate> {
        let (app, mut last) = (context.client()?.app(catalog, &context.signer()?.key), None);
        let trimmed = app.trimmed().await.map_err(unread)?;
        loop {
            match self.of_write(context, catalog, &App::listing_id(ns, last)).await? {
                Fate::Saved(seq) if seq <= trimmed => last = Some(seq),
                Fate::Saved(_) if !app.has_rights(ns).await.map_err(unread)? => return Ok(Fate::NotSoFar),
                fate => return Ok(fate),
            }
        }
    }
}

/// A name has none, since it can be signed again.
fn deadline_of(id: WriteId) -> Option<Time> {
    matches!(id, WriteId::Auto { .. }).then(|| id.deadline())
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
        Outcome::NotYet(NotYet::Forgotten) => {
            search(context, ns, WriteId::from_text(id, Time(0)), signer.key.public()).await?
        }
        Outcome::NotYet(NotYet::NoNamespace) => return Err(ReadError::NotFound.into()),
        Outcome::NotYet(NotYet::SeqAhead { .. } | NotYet::NotWriter | NotYet::NotEntitled) => Fate::NotSoFar,
        Outcome::Unknown(why) => return Err(ReadError::Timeout(why).into()),
        other => return Err(Exit::Unknown.because(format!("the committee did not say ({other}): try again"))),
    })
}

/// What became of the owners' write under this ID, if that is a proposal, or one that the signing key has a share in.
async fn as_owner(context: &Context, ns: NsId, id: WriteId) -> Result<Option<Fate>> {
    let (client, key) = (context.client()?, &context.signer()?.key);
    let body = Body { expect_seq: Some(Seq::MAX), ..Body::new(ns, id, Action::data("")) };
    let share = body.share(key);
    match client.submit(body.with_shares(vec![share])).await.outcome {
        Outcome::Saved(at) | Outcome::Refused(Refusal::Conflict { at }) => return Ok(Some(Fate::Saved(at))),
        Outcome::Unknown(why) => return Err(ReadError::Timeout(why).into()),
        Outcome::Refused(_) | Outcome::NotYet(_) => {}
    }
    let policy = match client.policy(ns, context.access()?).await {
        Err(ReadError::NotReader) if proposal::is_proposals(id) => {
            return Err(Exit::Unknown.because(
                "cannot tell, since that is a proposal's ID and this key may not read the namespace: \
                 ask an owner",
            ));
        }
        Err(ReadError::NotReader) => return Ok(None),
        page => page?.entries,
    };
    if proposal::is_proposals(id) {
        return Ok(Some(of_proposal(&policy, id)));
    }
    let needs_others = |owners: &Owners| owners.threshold > 1 && owners.keys.contains(&key.public());
    if !policy.iter().filter_map(owners_set_by).any(needs_others) {
        return Ok(None);
    }
    Ok(Some(search(context, ns, id, key.public()).await?).filter(|fate| matches!(fate, Fate::Saved(_))))
}

/// Any owners may yet sign it, so what holds for the asking key says nothing.
fn of_proposal(policy: &[Entry], id: WriteId) -> Fate {
    let is_it = |Entry { write, .. }: &Entry| write.body.id.key(write.author()) == id.key(Author::Owners);
    let settles = |entry: &Entry| if is_it(entry) { Some(Fate::Saved(entry.seq)) } else { deletion(entry) };
    policy.iter().find_map(settles).unwrap_or(Fate::NotSoFar)
}

/// The fate of all that is not saved yet, if this entry deletes the namespace.
fn deletion(entry: &Entry) -> Option<Fate> {
    let deletes = entry.write.body.action.changes().contains(&Change::Delete);
    deletes.then(|| Fate::Never(Refusal::Deleted { at: entry.seq }.to_string()))
}

fn owners_set_by(entry: &Entry) -> Option<&Owners> {
    match &entry.write.body.action {
        Action::Create(first) => Some(&first.owners),
        Action::Change(change) => match &**change {
            Change::SetOwners(owners) | Change::Recover(owners) => Some(owners),
            _ => None,
        },
        Action::Data { .. } => None,
    }
}

/// Looks through what is left of the log. If the write may be among what is gone, that is an error.
async fn search(context: &Context, ns: NsId, id: WriteId, signer: PublicKey) -> Result<Fate> {
    let (client, access) = (context.client()?, context.access()?);
    let is_it = |Entry { write, .. }: &Entry| {
        write.signatures().any(|(key, _)| key == signer)
            && write.body.id.key(write.author()) == id.key(write.author())
    };
    let cannot_tell = |why: String| {
        Exit::Unknown.because(format!("cannot tell, since {why}: ask with the keys that signed the write"))
    };
    let deadline = deadline_of(id);
    // The inner error says which entries were gone before the search began.
    let scan = async || {
        let mut reader =
            client.read(Read { access: access.clone(), from: Start::Earliest, ..Read::new(ns) }).await?;
        let (now, trimmed) = (reader.head().item.time, reader.cursor().seq);
        let mut may_be_gone = trimmed > 0;
        while let Some(entry) = reader.try_next().await? {
            if is_it(&entry) {
                return Ok(Ok(Fate::Saved(*entry.span().start())));
            }
            // An automatic ID is not accepted until shortly before its deadline.
            may_be_gone &= deadline.is_none_or(|at| at <= entry.time.plus_ms(limits::DEADLINE_AHEAD_MS));
        }
        Ok(match deadline {
            _ if may_be_gone => Err(format!("entries 1 to {trimmed} were trimmed")),
            Some(at) if at < now => Ok(Fate::Never(Refusal::Expired { now }.to_string())),
            _ => Ok(Fate::NotSoFar),
        })
    };
    let gone = match scan().await {
        // A frozen log may have lost the write, and a later recovery may bring it back.
        Ok(Ok(never @ Fate::Never(_))) => {
            let policy = client.brief_policy(ns, access).await?;
            let is_frozen =
                keelway_log::Eras::of(&policy.entries).last() < policy.head.certificate.statement.era();
            return Ok(if is_frozen { Fate::NotSoFar } else { never });
        }
        Ok(Ok(fate)) => return Ok(fate),
        Ok(Err(trimmed)) => trimmed,
        Err(gone @ (ReadError::Trimmed { .. } | ReadError::Deleted { .. })) => gone.to_string(),
        Err(ReadError::NotReader) => return Err(cannot_tell("this key may not read the namespace".into())),
        Err(error) => return Err(error.into()),
    };
    // Changes of policy outlast both.
    let policy = client.policy(ns, access).await?.entries;
    policy.into_iter().find(is_it).map(|entry| Fate::Saved(entry.seq)).ok_or_else(|| cannot_tell(gone))
}

//! Changes that several owners sign offline: `--propose`, `keelway sign` and `keelway submit`.
//!
//! The file holds the exact bytes to be signed and nothing that describes them, so what an owner is
//! shown is what the owner signs.

use super::operate::{stewards, upgrade::Laggards};
use super::{change, closing, create};
use crate::values::{self, When};
use crate::{context::Context, exit::Exit, files, print, print::Out, report::Report, signals};
use anyhow::{Context as _, Result, bail, ensure};
use base64::{Engine, engine::general_purpose::STANDARD};
use keelway_client::Outcome;
use keelway_format::{
    Action, Author, Body, Change, Era, Hashed, NotYet, NsId, Order, Owners, PublicKey, Seq, Time, Write,
    WriteId, decode, encode,
};
use serde_json::json;
use std::path::{Path, PathBuf};

const HEADER: &str = "keelway proposal 1";
/// How the name of a proposed change starts, so that `fate` knows to look for it among the owners' writes.
const MARK: &[u8] = b"prop";
/// How it starts if 0.4.0 proposed it with a copy of the fields that it did not mean to set.
const OLD_COPY_MARK: &[u8] = b"cop";

/// At least one change to one namespace, each with the same signers.
struct Proposal(Vec<Write>);

impl Proposal {
    fn load(context: &Context, path: &Path) -> Result<Self> {
        let text = files::read_text(path)?;
        let parse = || {
            let digits: String = text.trim_start().strip_prefix(HEADER)?.split_whitespace().collect();
            let writes: Vec<Write> = decode(&STANDARD.decode(digits).ok()?).ok()?;
            let first = writes.first()?;
            let sound = |write: &Write| {
                write.body.ns == first.body.ns
                    && (!matches!(write.body.action, Action::Data { .. })
                        || stewards::describe(&write.body.action).is_some())
                    && write.author() == Author::Owners
                    && signers(write).eq(signers(first))
                    && Hashed::new(write.clone()).claims().all(|claim| claim.holds())
            };
            writes.iter().all(sound).then_some(Self(writes))
        };
        let proposal = parse().with_context(|| {
            format!("{} is not a proposal, or is damaged: get a fresh copy", path.display())
        })?;
        let changes = proposal.0.iter().filter_map(|write| match &write.body.action {
            Action::Change(change) => Some(&**change),
            _ => None,
        });
        change::spare_roster(context, proposal.0[0].body.ns, changes)?;
        Ok(proposal)
    }

    fn save(&self, path: &Path) -> Result<()> {
        files::replace(path, format!("{HEADER}\n{}\n", STANDARD.encode(encode(&self.0))))
    }

    fn actions(&self) -> impl Iterator<Item = &Action> {
        self.0.iter().map(|write| &write.body.action)
    }

    fn show(&self, out: &mut Out) -> Result<Exit> {
        let first = &self.0[0];
        let (ns, expires, signed_by) =
            (first.body.ns, first.body.id.deadline(), signers(first).collect::<Vec<_>>());
        let era = first.body.order.era();
        if out.json {
            let data = |action: &Action| stewards::describe(action).unwrap_or_else(|| action.to_string());
            let changes = self
                .actions()
                .map(|action| json!({"kind": action.kind(), "data": data(action), "keys": action.keys()}));
            let changes: Vec<_> = changes.collect();
            out.json(&json!({"ns": ns, "changes": changes, "expect_seq": first.body.expect_seq,
                             "since": first.body.order.since(), "era": era, "expires": expires.0, "signed_by": signed_by}))?;
            return Ok(Exit::Done);
        }
        let era = if era > 0 { format!(" as it is in era {era}") } else { String::new() };
        out.text(format_args!("In namespace {ns}{era}, until {expires}:"))?;
        for action in self.actions() {
            out.text(format_args!(
                "  {}",
                stewards::describe(action).unwrap_or_else(|| format!("{action:#}"))
            ))?;
            let granted = match action {
                Action::Create(first) => first.changes.iter().cloned().map(Action::change).collect(),
                _ => Vec::new(),
            };
            for key in action.keys().iter().chain(granted.iter().flat_map(Action::keys)) {
                out.text(format_args!("    {}", key.printed()))?;
            }
        }
        if let Some(kept) = first.body.kept() {
            out.text(format_args!("It also saves what the recovery has held back after entry {kept}."))?;
        } else if let Some(since) = first.body.order.since() {
            out.text(format_args!("It may give back roles that were withdrawn up to entry {since}."))?;
        }
        signed_by.iter().try_for_each(|key| out.text(format_args!("Signed by {}", key.printed())))?;
        Ok(Exit::Done)
    }
}

fn signers(write: &Write) -> impl Iterator<Item = PublicKey> {
    write.signatures().map(|(key, _)| key)
}

fn new_id(deadline: Time) -> WriteId {
    let mut name: [u8; 16] = rand::random();
    name[..MARK.len()].copy_from_slice(MARK);
    WriteId::Named { deadline, name }
}

fn has_mark(id: WriteId, mark: &[u8]) -> bool {
    matches!(id, WriteId::Named { name, .. } if name.starts_with(mark))
}

pub fn is_proposals(id: WriteId) -> bool {
    has_mark(id, MARK) || has_mark(id, OLD_COPY_MARK)
}

/// No node checks any more that such a copy is still true, and an old limit that came back would drop data.
async fn refuse_old_copy(context: &Context, body: &Body) -> Result<()> {
    ensure!(
        !has_mark(body.id, OLD_COPY_MARK) || standing(context, body).await.1.is_some(),
        "nothing was sent, because 0.4.0 proposed this with a copy of other settings, which may have changed \
         since: propose it again"
    );
    Ok(())
}

/// The number that a proposal's first change must take, and the era that all its numbers belong to.
#[derive(Default)]
pub struct Numbers {
    pub expect_seq: Option<Seq>,
    pub era: Era,
    /// The last entry whose withdrawals its grants may undo, or that its resumption says a recovery has kept.
    pub since: Seq,
}

pub fn propose(
    out: &mut Out,
    path: &Path,
    ns: NsId,
    steps: impl IntoIterator<Item = Action>,
    numbers: Option<Numbers>,
    expires: When,
) -> Result<Exit> {
    ensure!(!path.exists(), "{} exists and may hold signatures: pick another file", path.display());
    let deadline = expires.time(values::local_time());
    let (Numbers { expect_seq, era, since }, mut after) = (numbers.unwrap_or_default(), None);
    let unsigned = |(at, action): (usize, Action)| {
        let (id, expect_seq) = (new_id(deadline), expect_seq.map(|seq| seq.saturating_add(at as u64)));
        let is_grant = action.changes().iter().any(|change| change.gives().is_some());
        let since = if at == 0 || is_grant { since } else { 0 };
        let order =
            Order::knowing(if since > 0 || action.needs_era(expect_seq) { era } else { 0 }, since, after);
        // A creation that repeats another is not filed under its own ID.
        after = (!matches!(action, Action::Create(_))).then_some(id);
        Body { ns, id, order, expect_seq, action }.with_shares(Vec::new())
    };
    let proposal = Proposal(steps.into_iter().enumerate().map(unsigned).collect());
    closing::refuse_past(proposal.actions())?;
    proposal.save(path)?;
    let path = path.display();
    print::note(format_args!(
        "Nothing is sent yet. Owners run `keelway sign {path}`, then anybody `keelway submit {path}`."
    ));
    proposal.show(out)
}

#[derive(clap::Args)]
pub struct Sign {
    /// What --propose or `recover plan` saved
    file: PathBuf,
    /// Only print what would be signed
    #[arg(long)]
    show: bool,
}

impl Sign {
    pub fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        if files::starts_as(&self.file, keelway_recover::is_plan) {
            return super::operate::plans::sign(context, &self.file, self.show, out);
        }
        let mut proposal = Proposal::load(context, &self.file)?;
        if !self.show {
            closing::refuse_past(proposal.actions())?;
            let signer = context.signer()?;
            for write in &mut proposal.0 {
                let shares = write.signatures().chain([write.body.share(&signer.key)]).collect();
                *write = write.body.clone().with_shares(shares);
            }
            proposal.save(&self.file)?;
        }
        if context.network().is_ok_and(|network| network == proposal.0[0].body.ns) {
            print::note("This changes the roster: the list of the whole network's operators and nodes.");
        }
        proposal.show(out)
    }
}

#[derive(clap::Args)]
pub struct Submit {
    /// A signed proposal, or several copies of one that owners signed apart
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    #[command(flatten)]
    laggards: Laggards,
}

impl Submit {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let copies =
            self.files.iter().map(|path| Proposal::load(context, path)).collect::<Result<Vec<_>>>()?;
        let bodies = |copy: &Proposal| copy.0.iter().map(|write| write.body.clone()).collect::<Vec<_>>();
        if let Some(other) = copies.iter().position(|copy| bodies(copy) != bodies(&copies[0])) {
            bail!(
                "{} is another proposal than {}: submit them apart",
                self.files[other].display(),
                self.files[0].display()
            );
        }
        for write in &copies[0].0 {
            closing::refuse_past_unless_saved(context, &write.body).await?;
            refuse_old_copy(context, &write.body).await?;
            stewards::check_proposed(context, &write.body, &self.laggards).await?;
        }
        signals::defer()?;
        let (client, last) = (context.client()?, copies[0].0.len() - 1);
        for (step, body) in bodies(&copies[0]).into_iter().enumerate() {
            let mut shares: Vec<_> = copies.iter().flat_map(|copy| copy.0[step].signatures()).collect();
            ensure!(
                !shares.is_empty(),
                Exit::NotYet.because("nobody has signed it: owners run `keelway sign FILE`")
            );
            let (owners, saved) = standing(context, &body).await;
            // One stranger's signature would spoil the rest. If none is an owner's, this may be the
            // retry of a rotation, which the committee knows by its ID.
            if let Some(owners) =
                owners.as_ref().filter(|owners| shares.iter().any(|(key, _)| owners.keys.contains(key)))
            {
                shares.retain(|(key, _)| owners.keys.contains(key));
            }
            let write = saved.unwrap_or_else(|| body.with_shares(shares));
            let written = closing::submit(context, write.clone()).await?;
            if let Outcome::NotYet(NotYet::Frozen { era }) = written.outcome
                && matches!(write.body.action.changes(), [Change::Recover(_)])
                && write.body.order.era() < era
            {
                // The home folder keeps the decree, so its next proposal names that era.
                client.learn_era(write.body.ns).await?;
                print::note(format_args!(
                    "This takeover was not proposed for era {era}: propose it again here."
                ));
            }
            let mut report = Report::new(&written, None, None).without_flag();
            report.ns = Some(write.body.ns);
            // Only the last entry's ID speaks for the whole.
            report.id = Some(copies[0].0[last].body.id.to_string());
            if let Some(Owners { threshold, keys }) = owners {
                let signed = signers(&write).filter(|key| keys.contains(key)).count();
                if report.exit == Exit::NotYet && signed < threshold.into() {
                    report.message =
                        Some(format!("{threshold} of the owners must sign, and it has {signed}"));
                }
            }
            if let (Action::Create(first), Exit::Done) = (&write.body.action, report.exit) {
                create::adopt_name(context, &first.name, write.body.ns).await?;
            }
            if (step > 0 && report.exit != Exit::Done) || (step < last && report.exit == Exit::Unknown) {
                print::note(change::SOME_MAY_STAND);
            }
            if step == last || report.exit != Exit::Done {
                let exit = report.show(out)?;
                let changes = write.body.action.changes().to_vec();
                if exit == Exit::Done {
                    stewards::confirm_removal(context, write.body.ns, &changes).await?;
                }
                if exit == Exit::Done
                    && context.signer().is_ok()
                    && matches!(write.body.action, Action::Change(_))
                {
                    return super::app::sync_after(
                        context,
                        out,
                        write.body.ns,
                        &keelway_client::Changes::new(changes),
                    )
                    .await;
                }
                return Ok(exit);
            }
        }
        Ok(Exit::Done)
    }
}

/// Whose signatures count now, and the write with those that counted, if it is saved. Neither is known if this
/// key cannot see the policy, which leaves it to the committee.
async fn standing(context: &Context, body: &Body) -> (Option<Owners>, Option<Write>) {
    match &body.action {
        Action::Create(first) => (Some(first.owners.clone()), None),
        Action::Change(change) if let Change::Recover(owners) = &**change => (Some(owners.clone()), None),
        _ => {
            let trail = async {
                match body.action.changes() {
                    [Change::Trim { .. }] => {
                        Ok(context.client()?.policy_trail(body.ns, context.access()?).await?)
                    }
                    _ => context.trail(body.ns).await,
                }
            };
            let Ok(trail) = trail.await else { return (None, None) };
            let mut writes = trail.entries().iter().map(|entry| &entry.write);
            let saved = writes.find(|write| write.body == *body && write.author() == Author::Owners);
            (trail.policy().map(|policy| policy.owners().clone()), saved.cloned())
        }
    }
}

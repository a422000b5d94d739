//! `keelway ns create`.
//!
//! Entry 1 holds only the network, the owner and the name, so those give the ID offline. All the settings follow in one
//! entry. Repeating the command finishes what was begun and changes nothing else.

use super::change::Proposing;
use super::closing::Waits;
use super::ns::{self, Settings};
use super::{lines, proposal, repeats::Asked, revocable, steps, sweep, ticket};
use crate::context::{Context, Signer};
use crate::exit::{Exit, unknown_if_unheard};
use crate::{print, print::Out, report::Report, signals, values};
use anyhow::{Context as _, Result, bail, ensure};
use futures::{StreamExt, future};
use keelway_client::{App, AppError, Client, Outcome, ReadError, Written};
use keelway_format::{Action, Change, FirstPolicy, Network, NsId, Prefix, Refusal, Setting, Time};
use std::time::{Duration, Instant};

const POLL_EVERY: Duration = Duration::from_millis(20);
const SELLERS: &str = "The owner can then make this key an admin there, with `keelway grant --role admin`";

#[derive(clap::Args)]
#[group(id = "create")]
pub struct Args {
    /// Any text of up to 255 bytes, or - for one name on each line of standard input
    name: String,
    /// As its owner, list it in this app's catalog, which is created if need be, and give it the app's rights
    #[arg(long, conflicts_with = "propose")]
    app: Option<String>,
    /// An operator's ticket, or its file. It is kept for later commands
    #[arg(long, value_name = "TEXT|FILE", allow_hyphen_values = true)]
    ticket: Option<String>,
    /// After a recovery of this era or an earlier one, resume it at once [default: the profile's]
    #[arg(long, value_name = "ERA", conflicts_with = "propose")]
    accept_era: Option<keelway_format::Era>,
    #[command(flatten)]
    settings: Settings,
    /// The owners, with commas, who must then `keelway sign` the proposal [default: the key that signs]
    #[arg(long, value_name = "KEY", value_delimiter = ',', requires = "propose")]
    owners: Vec<String>,
    /// How many of them must sign a change
    #[arg(long, value_name = "M", requires = "owners")]
    threshold: Option<u8>,
    #[command(flatten)]
    proposing: Proposing,
}

/// Refuses a name that could not be typed back.
pub fn checked_name(name: &str) -> Result<&str> {
    keelway_client::check_name(name).map_err(|error| Exit::Usage.because(error))
}

struct Creator<'a> {
    context: &'a Context,
    client: &'a Client,
    signer: Signer,
    settings: Vec<Setting>,
    flags: &'a Settings,
    /// When the closing time in `settings` was worked out.
    began: Instant,
    app: Option<App>,
    /// Whether a name means what it does in the profile. Those in another key's list do not.
    heeds_names: bool,
}

/// A name, and what became of its entry 1.
struct Made {
    name: String,
    ns: NsId,
    written: Written,
}

impl Args {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let network = context.network()?;
        if let Some(text) = &self.ticket {
            ticket::keep(context, text).await?;
        }
        let now = if self.settings.waits() != Waits::default() {
            self.proposing.now(context, network).await?
        } else {
            Time(0)
        };
        let began = Instant::now();
        let settings = self.settings.list(&context.home, now)?;
        if let Some(path) = &self.proposing.propose {
            ensure!(self.name != "-", Exit::Usage.because("a proposal creates one namespace: give its name"));
            let keys =
                if self.owners.is_empty() { vec![context.signer()?.name.to_string()] } else { self.owners };
            let owners = ns::owners(&context.home, &keys, self.threshold, "--threshold")?;
            let name = checked_name(&self.name)?.into();
            let changes = Vec::from_iter((!settings.is_empty()).then(|| Change::set(settings)));
            let first = FirstPolicy { network: Network::Id(network), name, owners, changes };
            return proposal::propose(
                out,
                path,
                first.id(),
                [Action::Create(first.into())],
                None,
                self.proposing.expires,
            );
        }
        checked_name(&self.name)?;
        let ns = context.client()?.namespace(context.signer()?.key.public(), &self.name);
        self.settings.check_placement(context, Some(ns)).await?;
        let mut creator = Creator {
            context,
            client: &context.client()?.with_accept_era(self.accept_era.unwrap_or(context.accept_era())),
            signer: context.signer()?,
            settings,
            flags: &self.settings,
            began,
            app: None,
            heeds_names: self.name != "-"
                || context.ns("-")? == context.client()?.namespace(context.signer()?.key.public(), "-"),
        };
        if let Some(app) = &self.app {
            let catalog = context.ns(app)?;
            if catalog == creator.client.namespace(creator.signer.key.public(), app) {
                let written = creator.client.create(&creator.signer.key, checked_name(app)?).1.await;
                if written.saved().is_err() {
                    let mut report = Report::new(&written, None, None).about(catalog, app).without_flag();
                    if self.name != "-" {
                        report = report.about(
                            creator.client.namespace(creator.signer.key.public(), &self.name),
                            &self.name,
                        );
                        report.id = steps::id(&creator.settings, self.settings.waits(), Some(catalog));
                        report.message =
                            report.message.map(|why| format!("the catalog {app} comes first: {why}"));
                    }
                    return report.show(out);
                }
            }
            let handle = creator.client.app(catalog, &creator.signer.key);
            // Any other failure shows at the listing, with the creation's own ID.
            let is_stranger = catalog != creator.client.namespace(creator.signer.key.public(), app)
                && matches!(
                    handle.is_owner().await,
                    Ok(false) | Err(AppError::Read(_, ReadError::NotReader))
                );
            ensure!(
                !is_stranger,
                Exit::NotYet.because(format!("only an owner of {app} creates its namespaces. {SELLERS}"))
            );
            creator.app = Some(handle);
        }
        if self.name == "-" {
            return unknown_if_unheard(creator.create_all(out).await);
        }
        signals::defer()?;
        let (ns, report) = creator.finish(creator.create(self.name.clone()).await?).await?;
        if report.exit != Exit::Done {
            return report.show(out);
        }
        if let Err(error) = out.result(&report, ns).and_then(|()| out.flush())
            && Exit::of(&error) != Exit::Done
        {
            return unknown_if_unheard(Err(error));
        }
        adopt_name(context, &self.name, ns).await?;
        super::resume::note_if_frozen(context, ns, &self.name).await?;
        if self.settings.own_committee == Some(true) && !signals::is_deferred() {
            await_own_committee(context, ns).await;
        }
        Ok(Exit::Done)
    }
}

impl Creator<'_> {
    async fn create(&self, name: String) -> Result<Made> {
        if let Some(ns) = self.anothers(&name).await? {
            return Ok(Made { name, ns, written: Written::bare(Outcome::Saved(1)) });
        }
        let (ns, pending) = self.client.create(&self.signer.key, &name);
        Ok(Made { name, ns, written: pending.await })
    }

    /// The namespace to put into the app, if the name stands for one that another key created. A twin of it in the
    /// catalog would get the bans in its place.
    async fn anothers(&self, name: &str) -> Result<Option<NsId>> {
        if self.app.is_none() || !self.heeds_names {
            return Ok(None);
        }
        let (me, known) = (self.signer.key.public(), self.context.ns(name)?);
        let own = self.client.namespace(me, name);
        let exists = async |ns| self.client.locate(ns).await.map(|location| location.size > 0);
        if known == own || exists(own).await? || !exists(known).await? {
            return Ok(None);
        }
        let governs = match revocable::policy(self.context, known).await {
            Ok(log) => log.policy().is_some_and(|policy| policy.is_owner(&me)),
            Err(error) if revocable::is_hopeless(&error) => false,
            Err(error) => return Err(error),
        };
        let cure = "list that with the key of its owner, or pick another name";
        ensure!(governs, Exit::Usage.because(format!("{name} already stands for {known}: {cure}")));
        Ok(Some(known))
    }

    /// A wait counts from each namespace's own creation, however slowly the names come.
    fn as_of_now(&self, setting: &Setting) -> Setting {
        let later = setting.time().map(|time| time.plus_ms(values::millis(self.began.elapsed())));
        match (setting, self.flags.waits().of(setting)) {
            (Setting::CloseAt(_), Some(_)) => Setting::CloseAt(later),
            (Setting::CloseBy(_), Some(_)) => Setting::CloseBy(later),
            _ => setting.clone(),
        }
    }

    /// Takes the steps after entry 1, and reports.
    async fn finish(&self, Made { name, ns, mut written }: Made) -> Result<(NsId, Report)> {
        let (signer, mut step) = (&self.signer, None);
        let asked = Asked { context: self.context, ns, key: &signer.key, waits: self.flags.waits() };
        let settings = Vec::from_iter(self.settings.iter().map(|setting| self.as_of_now(setting)));
        if written.saved().is_ok()
            && let Some((last, undone)) = asked.finish_creation(&name, settings, self.app.as_ref()).await?
        {
            (written, step) = (last, Some(undone));
        }
        let mut report = Report::new(&written, None, Some(&signer.name)).about(ns, &name).without_flag();
        // A repeated creation has another ID each time, and prints the same.
        let catalog = self.app.as_ref().map(App::catalog);
        let whole = || steps::id(&self.settings, self.flags.waits(), catalog);
        report.id = written.saved().err().and_then(|_| whole().or(report.id.take()));
        report.message = match (written.outcome, report.message, step) {
            (Outcome::Refused(Refusal::Conflict { at }), ..) => {
                Some(format!("it exists, and entry {at} gave it another setting: use `keelway ns set`"))
            }
            (_, Some(why), Some(step)) => Some(format!("{step}: {why}")),
            (_, message, _) => message,
        };
        Ok((ns, report))
    }

    /// Each name gets a result, in order. One that fails does not hold up the rest.
    async fn create_all(&self, out: &mut Out) -> Result<Exit> {
        if !self.heeds_names {
            print::note("These names belong to another key than the profile's, so use the IDs that follow.");
        }
        let name = |(index, line): (usize, Result<bytes::Bytes>)| {
            let parse = || match str::from_utf8(&line?)
                .ok()
                .context("it is not UTF-8: save the list as UTF-8")?
                .trim()
            {
                "" => Ok(None),
                name => checked_name(name).map(|name| Some(name.to_owned())),
            };
            future::ready(parse().with_context(|| format!("standard input, line {}", index + 1)).transpose())
        };
        let names = lines::stdin(false, Default::default()).enumerate().filter_map(name);
        let owner = self.signer.key.public();
        let ns_of = |name: &Result<String>| {
            name.as_ref().map(|name| self.client.namespace(owner, name)).unwrap_or_default()
        };
        let results =
            sweep::in_order(names, sweep::IN_FLIGHT, ns_of, |name| async { self.create(name?).await })
                .map(|made| async { self.finish(made?).await })
                .buffered(sweep::IN_FLIGHT)
                .ready_chunks(sweep::IN_FLIGHT);
        let mut results = std::pin::pin!(results);
        let (mut exit, mut failures) = (Exit::Done, 0u64);
        while let Some(ready) = results.next().await {
            for result in ready {
                let failure = match result {
                    Ok((ns, report)) if report.exit == Exit::Done => {
                        out.result(
                            &report,
                            format_args!("{ns}  {}", report.name.as_deref().unwrap_or_default()),
                        )?;
                        continue;
                    }
                    Ok((_, report)) => report.list(out)?,
                    Err(error) => {
                        print::note(format_args!("error: {error:#}"));
                        Some(Exit::of(&error)).filter(|exit| *exit != Exit::Usage).unwrap_or(Exit::Local)
                    }
                };
                (exit, failures) = (exit.max(failure), failures + 1);
            }
            out.flush()?;
        }
        if failures > 0 {
            bail!(
                exit.because(format!("{failures} of the names failed. It is safe to repeat the whole list"))
            );
        }
        Ok(exit)
    }
}

/// Lets `name` stand for a new namespace, unless it already stands for one that may exist.
pub async fn adopt_name(context: &Context, name: &str, ns: NsId) -> Result<()> {
    match context.ns(name) {
        Ok(known) if known == ns => {}
        Ok(known) if !context.client()?.locate(known).await.is_ok_and(|head| head.size == 0) => {
            print::note(format_args!(
                "{name} still stands for {known}. Use the new one's ID, or `keelway ns alias NAME {ns}`."
            ))
        }
        _ if context.profile.is_some() => context.remember(name, ns)?,
        _ => {}
    }
    Ok(())
}

/// Writes work meanwhile, but whoever asks for a committee expects `ns show` to name it next.
async fn await_own_committee(context: &Context, ns: NsId) {
    let formed = async {
        loop {
            context.client()?.locate(ns).await?;
            if context.directory()?.owner(ns).committee == Prefix::whole(ns) {
                return anyhow::Ok(());
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    };
    if !matches!(tokio::time::timeout(context.global.timeout, formed).await, Ok(Ok(()))) {
        print::note("The namespace works, but does not have its own committee yet: see `keelway ns show`.");
    }
}

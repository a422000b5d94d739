//! What the flags, the environment and the profile add up to, in that order of precedence.

use crate::args::Global;
use crate::commands::ticket;
use crate::exit::Exit;
use crate::files;
use crate::home::{DEV, Home, Label, Profile};
use crate::values;
use anyhow::{Context as _, Result, bail};
use keelway_client::{
    Access, CertifiedPlaces, Client, Options, Point, Read, ReadError, Start, Trust, Tuning,
};
use keelway_format::{Decree, Directory, Era, FirstPolicy, NsId, Prefix, SecretKey, Seq};
use keelway_log::{Eras, PolicyTrail};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

const NO_NETWORK: &str = "there is no network to use: start one with `keelway dev --detach`, or name one \
                          with `keelway profile add NAME --network ID --node URL`";

pub struct Context {
    pub home: Home,
    pub global: Global,
    /// None if there is no profile, or `--network` names another network.
    pub profile: Option<(Label, Profile)>,
    /// Whether the command is one of those that run a network.
    is_operating: bool,
    client: OnceLock<Client>,
    certified: OnceLock<CertifiedPlaces>,
    /// Whether the network's first policy was on disk when the client started.
    founding_was_cached: OnceLock<bool>,
}

/// A key that signs, with its local name for messages.
#[derive(Clone)]
pub struct Signer {
    pub name: Label,
    pub key: Arc<SecretKey>,
}

impl Context {
    pub fn new(global: Global, is_operating: bool) -> Result<Self> {
        let home = Home::new(global.home.clone())?;
        let profile = match &global.profile {
            Some(name) => Some((name.clone(), home.profile(name)?)),
            None => match home.current()? {
                Some(name) => home.profile_if_there(&name)?.map(|profile| (name, profile)),
                None => None,
            },
        };
        let profile = profile.filter(|(_, profile)| global.network.is_none_or(|id| id == profile.network));
        Ok(Self {
            home,
            global,
            profile,
            is_operating,
            client: OnceLock::new(),
            certified: OnceLock::new(),
            founding_was_cached: OnceLock::new(),
        })
    }

    /// The same connection, as if `--key` had named this key.
    pub fn signing_as(&self, key: Label) -> Result<Self> {
        Ok(Self {
            home: Home::new(self.global.home.clone())?,
            global: Global { key: Some(key), ..self.global.clone() },
            profile: self.profile.clone(),
            is_operating: self.is_operating,
            client: self.client()?.clone().into(),
            certified: OnceLock::new(),
            founding_was_cached: OnceLock::new(),
        })
    }

    fn profile(&self) -> Option<&Profile> {
        self.profile.as_ref().map(|(_, profile)| profile)
    }

    pub fn network(&self) -> Result<NsId> {
        self.global.network.or(self.profile().map(|profile| profile.network)).context(NO_NETWORK)
    }

    pub fn key_name(&self) -> Option<&Label> {
        self.global.key.as_ref().or_else(|| self.profile()?.key.as_ref())
    }

    pub fn signer(&self) -> Result<Signer> {
        let name = self.key_name().context("there is no key to sign with: pass --key NAME")?;
        Ok(Signer { name: name.clone(), key: Arc::new(self.home.key(name)?) })
    }

    pub fn access(&self) -> Result<Access> {
        Ok(if self.key_name().is_some() { Access::Key(self.signer()?.key) } else { Access::Public })
    }

    /// The namespace that an ID or a name stands for. Which key signs makes no difference, unless
    /// the profile has no key to derive names from.
    pub fn ns(&self, text: &str) -> Result<NsId> {
        if let Some(ns) = text.parse().ok().or_else(|| self.profile()?.names.get(text).copied()) {
            return Ok(ns);
        }
        let network = self.network()?;
        let Some(owner) = self.profile().and_then(|profile| profile.key.as_ref()).or(self.key_name()) else {
            bail!(
                "the name {text:?} is not known: give the namespace's ID, or use `keelway ns alias NAME ID`"
            );
        };
        Ok(FirstPolicy::plain(network, self.home.key(owner)?.public(), text).id())
    }

    /// Makes `name` stand for `ns` in the profile.
    pub fn remember(&self, name: &str, ns: NsId) -> Result<()> {
        self.edit_profile(|profile| _ = profile.names.insert(name.into(), ns))
    }

    pub fn accept_era(&self) -> Era {
        self.profile().map_or(0, |profile| profile.accept_era)
    }

    /// The latest era of a namespace that this home has heard of.
    pub fn known_era(&self, ns: NsId) -> Era {
        let proofs = self.network().map(|network| self.home.decrees(network)).unwrap_or_default();
        let decrees = proofs.into_iter().filter_map(|proof| Decree::of(&proof.write));
        decrees
            .filter(|decree| decree.replaces(&Prefix::whole(ns)))
            .map(|decree| decree.era)
            .max()
            .unwrap_or(0)
    }

    /// The era that a namespace is in now.
    pub async fn present_era(&self, ns: NsId) -> Result<Era> {
        self.client()?.learn_era(ns).await?;
        Ok(self.client()?.trust().era(ns))
    }

    /// The number of an entry of the present log, as [`values::number_in`] gives it.
    pub async fn number(&self, ns: NsId, point: Option<Point>) -> Result<Option<Seq>> {
        let Some(point) = point.filter(|point| *point != point.seq().into()) else {
            return Ok(point.map(Point::seq));
        };
        let era = self.present_era(ns).await?;
        let eras = match point.era_in(ns) {
            Ok(Some(given)) if given < era => {
                Eras::of(&self.client()?.brief_policy(ns, self.access()?).await?.entries)
            }
            _ => Eras::default(),
        };
        values::number_in(point, ns, era, eras.beginnings()).map(Some)
    }

    pub fn edit_profile(&self, edit: impl FnOnce(&mut Profile)) -> Result<()> {
        let (label, _) =
            self.profile.as_ref().context("names are kept in a profile: see `keelway profile add`")?;
        self.home.edit_profile(label, |profile| {
            let mut profile = profile.context("the profile has been removed")?;
            edit(&mut profile);
            Ok(profile)
        })
    }

    /// Connects in the background. Requests wait for that, up to their time-out.
    pub fn client(&self) -> Result<&Client> {
        self.client_with(Tuning::default())
    }

    /// The first call's tuning holds.
    pub fn client_with(&self, tuning: Tuning) -> Result<&Client> {
        if let Some(client) = self.client.get() {
            return Ok(client);
        }
        let network = self.network()?;
        let others = self.profile().into_iter().flat_map(|profile| &profile.nodes);
        let first = self.global.node.as_ref();
        let urls: Vec<_> =
            first.into_iter().chain(others.filter(|url| Some(*url) != first)).cloned().collect();
        if urls.is_empty() {
            bail!("no node of network {network} is known: pass --node URL");
        }
        let founding = self.home.founding(network);
        self.founding_was_cached.get_or_init(|| founding.is_some());
        let trust = founding.map_or(Ok(Trust::new(network)), |founding| Trust::founded(founding.into()))?;
        // One that does not check is passed over, and is fetched again when it is met.
        self.home.decrees(network).iter().for_each(|proof| drop(trust.learn_decree(proof)));
        // Stewards whose last rotation was lost must still be able to recover the network.
        if !self.is_operating {
            self.home.stewards(network).into_iter().for_each(|kept| drop(trust.learn_stewards(None, kept)));
        }
        let client = Client::start(Options {
            accept_era: self.accept_era(),
            timeout: self.global.timeout,
            tuning,
            certified: self
                .certified
                .get_or_init(|| CertifiedPlaces::new(self.home.certified(network)))
                .clone(),
            believe_founders: self.is_operating,
            stay: self.global.node.is_some(),
            ..Options::with_trust(urls, trust)
        })?;
        ticket::kept(&self.home, network)?.into_iter().for_each(|ticket| client.use_ticket(ticket));
        Ok(self.client.get_or_init(|| client))
    }

    /// Who may sign for what, as far as the client has been shown.
    pub fn directory(&self) -> Result<Directory> {
        self.client()?.trust().directory().context("no node has been reached")
    }

    /// A namespace's policy entries but for spent trims, with every signature and right checked here.
    pub async fn trail(&self, ns: NsId) -> Result<PolicyTrail> {
        let trail = self.client()?.brief_trail(ns, self.access()?).await?;
        if trail.policy().is_none() {
            bail!(ReadError::NotFound);
        }
        Ok(trail)
    }

    /// The last entry that a trim or a retention has dropped, or 0.
    pub async fn trimmed(&self, ns: NsId) -> Result<Seq> {
        let read = Read { access: self.access()?, from: Start::Earliest, ..Read::new(ns) };
        Ok(self.client()?.read(read).await?.cursor().seq)
    }

    /// Why no node is in use, if none is.
    pub async fn trouble(&self) -> Option<String> {
        let why = self.client.get()?.with_timeout(Duration::ZERO).ready().await.err()?;
        let is_dev = self.profile.as_ref().is_some_and(|(name, _)| name.to_string() == DEV);
        Some(format!("{why}{}", if is_dev { ". `keelway dev --detach` starts the dev network" } else { "" }))
    }

    /// Says why no node is in use, once for each outage that lasts. A follow would otherwise wait in silence.
    pub async fn tell_of_outages(self: Arc<Self>) {
        const LASTING_S: u32 = 10;
        let mut seconds = 0u32;
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let trouble = self.trouble().await;
            seconds = if trouble.is_some() { seconds.saturating_add(1) } else { 0 };
            if let Some(trouble) = trouble.filter(|_| seconds == LASTING_S) {
                crate::print::note(format_args!("not connected, and still trying: {trouble}"));
            }
        }
    }

    /// Keeps new stewards, decrees and certified places as they are met, since a follow may never end well.
    pub async fn keep_trust_meanwhile(self: Arc<Self>) {
        let mut kept = Default::default();
        loop {
            tokio::time::sleep(Duration::from_millis(200)).await;
            let trust = self.client.get().map(Client::trust);
            let places = self.certified.get().into_iter().flat_map(CertifiedPlaces::all).count();
            let known = (trust.map(|trust| (trust.stewards(), trust.decree_count())), places);
            if known != kept {
                kept = known;
                self.keep_trust();
            }
        }
    }

    /// Keeps the network's first policy, stewards and decrees, and where it has certificates.
    pub fn keep_trust(&self) {
        if let Some(trust) = self.client.get().map(Client::trust)
            && !trust.stewards().rotations.is_empty()
        {
            let _ = self.home.keep_stewards(trust.network(), &trust.stewards());
        }
        if let Some(directory) = self.client.get().and_then(|client| client.trust().directory()) {
            // Without the cache the next command starts as a new client does.
            if self.founding_was_cached.get() == Some(&false) {
                let _ = self.home.keep_founding(directory.founding());
            }
            for place in self.certified.get().into_iter().flat_map(CertifiedPlaces::all) {
                let _ = self.home.keep_certified(directory.network(), &place);
            }
            for known in directory.decrees() {
                let _ = self.home.keep_decree(directory.network(), known.decree.era, &known.proof);
            }
        }
    }

    /// Keeps what a command has learnt of the network, and evidence of a fork.
    pub fn finish(&self, result: Result<Exit>) -> Result<Exit> {
        self.keep_trust();
        let Some(ReadError::Fork(fork)) = result.as_ref().err().and_then(|error| error.downcast_ref()) else {
            return result;
        };
        let keep = || -> Result<_> {
            let path = self.home.folder("evidence")?.join(format!("fork-{}", values::local_time().0));
            files::replace(&path, fork.to_file(&self.directory()?))?;
            Ok(format!("`keelway verify {}` proves this to anybody", path.display()))
        };
        let kept = keep().unwrap_or_else(|error| format!("the evidence could not be saved ({error:#})"));
        result.map_err(|error| Exit::Broken.because(format!("{error:#}\n{kept}")))
    }
}

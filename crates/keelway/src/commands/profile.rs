//! `keelway profile`, and the profile that `keelway dev` makes.

use crate::home::{DEV, Home, Label, Profile};
use crate::{args::Global, context::Context, exit::Exit, files, print, print::Out};
use anyhow::{Result, ensure};
use keelway_devnet::Devnet;
use serde_json::json;

/// The local name of an operator's key, on a dev network that has tickets.
const DEV_OPERATOR: &str = "dev-operator";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save --network, --node and --key under a name. Repeat it to add nodes
    Add { name: Label },
    /// Make a profile the current one
    Use { name: Label },
    /// Print every profile
    List,
}

impl Command {
    pub fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let Context { home, global, .. } = context;
        let names = match self {
            Self::Add { name } => {
                global.key.as_ref().map(|key| home.key(key)).transpose()?;
                home.edit_profile(&name, |old| add(&name, old, global))?;
                vec![name]
            }
            Self::Use { name } => {
                home.profile(&name).and_then(|_| home.set_current(&name)).map(|()| vec![name])?
            }
            Self::List => home.profiles()?,
        };
        for name in names {
            let Profile { network, nodes, key, .. } = home.profile(&name)?;
            let current = home.current()?.as_ref() == Some(&name);
            let json =
                json!({"name": name, "current": current, "network": network, "nodes": nodes, "key": key});
            out.result(&json, format_args!("{} {name:<16} {network}", if current { '*' } else { ' ' }))?;
        }
        Ok(Exit::Done)
    }
}

fn add(name: &Label, old: Option<Profile>, given: &Global) -> Result<Profile> {
    let network = given.network.or(old.as_ref().map(|old| old.network)).ok_or_else(|| {
        Exit::Usage.because("a new profile needs --network ID, which the network's operators publish")
    })?;
    let mut profile = old.unwrap_or(Profile {
        network,
        nodes: Vec::new(),
        key: None,
        accept_era: 0,
        names: Default::default(),
    });
    ensure!(
        profile.network == network,
        "profile {name} is for network {}: pick another name",
        profile.network
    );
    profile.nodes.extend(given.node.clone().filter(|url| !profile.nodes.contains(url)));
    profile.key = given.key.clone().or(profile.key);
    Ok(profile)
}

/// Runs `keelway dev`, and once its network is ready, points the profile `dev` at it.
pub fn dev(args: keelway_devnet::Args, global: &Global) -> Result<Exit> {
    let home = Home::new(global.home.clone())?;
    let name: Label = DEV.parse().map_err(anyhow::Error::msg)?;
    let on_ready = |devnet: &Devnet| {
        if !home.key_path(&name).exists() {
            home.new_key(&name)?;
        }
        if devnet.genesis().settings.tickets {
            let operator = devnet.operator_key(&devnet.nodes()[0].operator)?;
            let path = home.key_path(&DEV_OPERATOR.parse().map_err(anyhow::Error::msg)?);
            files::replace(&path, format!("{}\n", hex::encode(operator.seed())))?;
            print::note(format_args!("`keelway ticket issue {name} --key {DEV_OPERATOR}` makes a ticket"));
        }
        home.keep_founding(devnet.founding())?;
        home.edit_profile(&name, |old| {
            let (network, nodes) = (devnet.network(), devnet.urls());
            Ok(match old.filter(|old| old.network == network) {
                Some(old) => Profile { nodes, ..old },
                None => Profile {
                    network,
                    nodes,
                    key: Some(name.clone()),
                    accept_era: 0,
                    names: Default::default(),
                },
            })
        })?;
        if let Some(current) = global.profile.clone().or(home.current()?).filter(|current| *current != name) {
            print::note(format_args!(
                "{current} is still the profile in use: see `keelway profile use {name}`"
            ));
        }
        Ok(())
    };
    keelway_devnet::run(args, &home.folder("dev")?, global.json, on_ready).map(|()| Exit::Done)
}

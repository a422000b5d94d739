//! `keelway key`.

use crate::{context::Context, exit::Exit, home::Label, print::Out};
use anyhow::Result;
use serde_json::json;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a key, and print its public half
    New { name: Label },
    /// Print a key's public half
    Show {
        /// [default: the key that signs]
        name: Option<Label>,
    },
    /// Print every local key's public half and name
    List,
}

impl Command {
    pub fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let home = &context.home;
        let listing = matches!(self, Self::List);
        let names = match self {
            Self::New { name } => home.new_key(&name).map(|_| vec![name])?,
            Self::Show { name: Some(name) } => vec![name],
            Self::Show { name: None } => vec![context.signer()?.name],
            Self::List => home.keys()?,
        };
        for name in names {
            let key = home.key(&name)?.public();
            let text =
                if listing { format!("{}  # {name}", key.printed()) } else { key.printed().to_string() };
            out.result(
                &json!({"key": key, "name": name, "file": home.key_path(&name).display().to_string()}),
                text,
            )?;
        }
        Ok(Exit::Done)
    }
}

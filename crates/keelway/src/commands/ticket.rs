//! `keelway ticket`. Tickets are kept in the home, one for each network and app, and shown to every node.

use crate::values::{self, Size, When};
use crate::{context::Context, exit::Exit, files, home::Home, print, print::Out};
use anyhow::{Context as _, Result, ensure};
use keelway_format::{NsId, Ticket};
use serde_json::{Value, json};
use std::{fs, path::PathBuf};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Sign, offline and as an operator, a ticket that lets a key create namespaces
    Issue {
        /// The key that will create them: a public key, or a local key's name
        #[arg(value_name = "KEY")]
        app: String,
        /// Its namespaces go on working afterwards
        #[arg(long, value_name = "WHEN", default_value = "90d")]
        expires: When,
        /// Its namespaces take no data afterwards, until it has another ticket [default: for ever]
        #[arg(long, value_name = "WHEN")]
        writes_until: Option<When>,
        /// On any one node
        #[arg(long, value_name = "N", default_value_t = 100_000)]
        max_namespaces: u64,
        /// All that its namespaces may hold on any one node
        #[arg(long, value_name = "SIZE", default_value = "10GiB")]
        max_size: Size,
    },
    /// Keep a ticket, and show it to the network
    Use {
        /// The ticket, or the file that holds it
        #[arg(allow_hyphen_values = true)]
        ticket: String,
    },
    /// End, as their operator, the tickets that a key has had from you
    Withdraw {
        /// An app's key, or a former key of your own for all that it signed. A public key, or a local key's name
        #[arg(value_name = "KEY")]
        named: String,
    },
}

impl Command {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        match self {
            Self::Issue { app, expires, writes_until, max_namespaces, max_size } => {
                let (app, now) = (context.home.public_key(&app)?, values::local_time());
                let draft = Ticket::draft(app, now, expires.time(now));
                let writes_until = writes_until.map(|when| when.time(now));
                let ticket = Ticket { writes_until, max_namespaces, max_bytes: max_size.0, ..draft }
                    .signed(&context.signer()?.key, context.network()?);
                out.result(&describe(&ticket), ticket)?;
            }
            Self::Use { ticket } => {
                let ticket = keep(context, &ticket).await?;
                let creates_until = ticket.expires.min(ticket.writes_until.unwrap_or(ticket.expires));
                let writes =
                    ticket.writes_until.map(|until| format!(", and write until {until}")).unwrap_or_default();
                let text =
                    format!("{} may create namespaces until {creates_until}{writes}", ticket.app.printed());
                out.result(&describe(&ticket), text)?;
            }
            Self::Withdraw { named } => {
                let (key, signer) = (context.home.public_key(&named)?, context.signer()?);
                ensure!(
                    key != signer.key.public(),
                    Exit::Usage.because("that is your own key, so nothing was withdrawn: name an app's key")
                );
                let (client, now) = (context.client()?, values::local_time());
                keelway_ops::roster::withdraw(client, &signer.key, key, now).await?;
                if let Ok(time) = client.time(client.network()).await
                    && time.plus_ms(keelway_roster::DATED_AHEAD_MS) < now
                {
                    print::note(format_args!(
                        "This machine's clock is far ahead, so the withdrawal ends only the tickets that are dated up \
                         to {time}. Set the clock, and if it has dated any later, repeat this after their dates."
                    ));
                }
                let text = format!("withdrew any ticket of yours that {} holds or has signed", key.printed());
                out.result(&json!({"withdrawn": key}), text)?;
            }
        }
        Ok(Exit::Done)
    }
}

fn describe(ticket: &Ticket) -> Value {
    let Ticket { operator, app, expires, writes_until, max_namespaces, max_bytes, .. } = ticket;
    json!({
        "ticket": ticket.to_string(), "app": app, "operator": operator, "expires": expires.0,
        "writes_until": writes_until.map(|until| until.0), "max_namespaces": max_namespaces, "max_bytes": max_bytes,
    })
}

fn folder(home: &Home, network: NsId) -> Result<PathBuf> {
    home.folder(&format!("tickets/{network}"))
}

/// Checks a ticket, saves it in place of the app's last one, and shows it to the nodes.
pub async fn keep(context: &Context, text: &str) -> Result<Ticket> {
    let (network, wrong) = (context.network()?, |why: &str| Exit::Usage.because(why.to_owned()));
    let ticket: Ticket = (values::text_or_file(text)?.parse())
        .map_err(|_| wrong("that is not a ticket: pass it whole, as `keelway ticket issue` printed it"))?;
    ensure!(ticket.claim(network).holds(), wrong("the ticket is damaged, or is for another network"));
    ensure!(
        values::local_time() <= ticket.writes_until.unwrap_or(ticket.expires),
        wrong("the ticket has expired: ask its operator for another")
    );
    let client = context.client()?;
    // The node has taken the ticket by the time that it answers for the roster.
    client.use_ticket(ticket);
    match keelway_ops::roster::glance(client, context.global.timeout).await {
        Some(roster) if roster.is_withdrawn(&ticket) => {
            return Err(wrong("the ticket has been withdrawn: ask its operator for another"));
        }
        Some(roster) => {
            ensure!(
                roster.has_issuer(&ticket),
                wrong("the ticket's issuer is not in `keelway operator list`: ask an operator for one")
            );
            if ticket.writes_until.is_some() {
                roster.check_version(keelway_roster::version::V0_6)?;
            }
        }
        None => {
            print::note("The roster cannot be read now, so only the nodes will check the ticket's issuer.")
        }
    }
    files::replace(
        &folder(&context.home, network)?.join(format!("{}.ticket", ticket.app)),
        ticket.to_string(),
    )?;
    Ok(ticket)
}

/// The tickets that are kept for a network.
pub fn kept(home: &Home, network: NsId) -> Result<Vec<Ticket>> {
    let mut tickets = Vec::new();
    for file in fs::read_dir(folder(home, network)?)? {
        let path = file?.path();
        if path.extension().is_some_and(|extension| extension == "ticket") {
            let ticket = files::read_text(&path)?.trim().parse();
            tickets.push(ticket.with_context(|| format!("{} is not a ticket: delete it", path.display()))?);
        }
    }
    Ok(tickets)
}

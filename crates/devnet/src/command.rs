//! `keelway dev ...`

use crate::{Devnet, Spec};
use anyhow::{Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::{Value, json};
use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::path::Path;

#[derive(Debug, clap::Args)]
#[group(id = "dev")]
pub struct Args {
    #[command(subcommand)]
    verb: Option<Verb>,
    /// How many node processes [default: 3]
    #[arg(long, value_name = "N")]
    nodes: Option<NonZeroUsize>,
    /// How many operators run them [default: one for each node, up to 70]
    #[arg(long, value_name = "M")]
    operators: Option<NonZeroUsize>,
    /// The size of a committee [default: 5 where there are five operators, else 3]
    #[arg(long, value_parser = PossibleValuesParser::new(["3", "5", "7"]).try_map(|size| size.parse::<u8>()))]
    members: Option<u8>,
    /// Give every namespace a committee of its own
    #[arg(long)]
    own_committees: bool,
    /// Make creating a namespace need an operator's ticket, as it does on other networks
    #[arg(long)]
    tickets: bool,
    /// Return once writes work, and leave the nodes running
    #[arg(long)]
    detach: bool,
}

#[derive(Debug, clap::Subcommand)]
enum Verb {
    /// List the nodes
    Status,
    /// Start one stopped or killed node again
    Start {
        #[arg(value_name = "NODE")]
        name: String,
        /// Give it an empty disk, in place of any data that it has
        #[arg(long)]
        new_disk: bool,
    },
    /// Add nodes, each with a new operator, and leave them running. Committees then spread over them
    Add {
        #[arg(value_name = "N", default_value = "1")]
        count: NonZeroUsize,
    },
    /// Stop all nodes and keep their data
    Stop,
}

/// Runs the network in `folder` with this binary. `on_ready` is called once writes work.
pub fn run(
    args: Args,
    folder: &Path,
    json: bool,
    on_ready: impl FnOnce(&Devnet) -> Result<()>,
) -> Result<()> {
    let binary = std::env::current_exe()?;
    let attach = || Devnet::attach(folder, &binary);
    match &args.verb {
        None => start(&args, folder, &binary, json, on_ready),
        Some(Verb::Status) => print(&attach()?, json),
        Some(Verb::Start { name, new_disk }) => {
            let devnet = attach()?;
            let at = devnet.find(name)?;
            if !devnet.stays(at) || *new_disk {
                devnet.start_node(at, *new_disk)?;
            }
            report(&devnet, json, &format!("{name} is running"))
        }
        Some(Verb::Add { count }) => {
            let mut devnet = attach()?;
            let added = devnet.add(count.get())?;
            on_ready(&devnet)?;
            let names: Vec<_> = devnet.nodes()[added].iter().map(|node| &*node.name).collect();
            report(&devnet, json, &format!("added {}", names.join(", ")))
        }
        Some(Verb::Stop) if !Devnet::exists(folder) => Ok(()),
        Some(Verb::Stop) => {
            let devnet = attach()?;
            devnet.stop()?;
            report(&devnet, json, "stopped")
        }
    }
}

fn start(
    args: &Args,
    folder: &Path,
    binary: &Path,
    json: bool,
    on_ready: impl FnOnce(&Devnet) -> Result<()>,
) -> Result<()> {
    let (nodes, operators) = (args.nodes.map(usize::from), args.operators.map(usize::from));
    if Devnet::exists(folder) {
        let existing = Devnet::attach(folder, binary)?;
        let genesis = existing.genesis();
        let shape = [genesis.nodes.len(), genesis.operators.len(), genesis.settings.members.into()];
        let asked = [nodes, operators, args.members.map(usize::from)];
        let [nodes, operators, members] = shape;
        ensure!(
            asked.iter().zip(shape).all(|(asked, has)| asked.is_none_or(|asked| asked == has)),
            "the network in {} was made with --nodes {nodes} --operators {operators} --members {members}. \
             Leave the flags out to reopen it, or run `keelway dev stop` and delete that folder",
            folder.display()
        );
        ensure!(
            !args.own_committees || genesis.settings.own_committees,
            "the network in {} was made without --own-committees. Run `keelway dev stop` and delete that folder",
            folder.display()
        );
        ensure!(
            genesis.settings.tickets || !args.tickets,
            "the network in {} was made without --tickets: run `keelway dev stop` and delete that folder",
            folder.display()
        );
        let runs = || (0..existing.nodes().len()).any(|at| existing.stays(at));
        ensure!(args.detach || !runs(), "the network is running already: see `keelway dev status`");
    }
    let default = Spec::default();
    let nodes =
        nodes.unwrap_or(default.nodes.max(operators.unwrap_or(0)).max(args.members.unwrap_or(0).into()));
    let devnet = Devnet::start(
        folder,
        binary,
        &Spec {
            nodes,
            operators,
            members: args.members,
            own_committees: args.own_committees,
            tickets: args.tickets,
            detach: args.detach,
            ..default
        },
    )?;
    on_ready(&devnet)?;
    let how_to_stop = if args.detach { "`keelway dev stop`" } else { "Ctrl-C" };
    let (count, url) = (devnet.nodes().len(), &devnet.nodes()[0].url);
    let ready = format!(
        "ready: {count} nodes, the first at {url}. {how_to_stop} stops them\nconsole: {url}/console/"
    );
    if args.detach {
        return report(&devnet, json, &ready);
    }
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut interrupt, mut terminate) = keelway_node::ending::take_signals()?;
        report(&devnet, json, &ready)?;
        let all_stopped = async {
            while (0..count).any(|at| devnet.pid(at).is_some()) {
                tokio::time::sleep(STOP_CHECK).await;
            }
        };
        tokio::select! {
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
            () = all_stopped => Ok(()),
        }
    })
}

/// How often a network in the foreground looks whether `dev stop` has ended it.
const STOP_CHECK: std::time::Duration = std::time::Duration::from_millis(200);

fn report(devnet: &Devnet, json: bool, news: &str) -> Result<()> {
    eprintln!("{news}");
    if json { print(devnet, true) } else { Ok(()) }
}

fn print(devnet: &Devnet, json: bool) -> Result<()> {
    let nodes = devnet.nodes().iter().enumerate().map(|(at, node)| (node, devnet.pid(at)));
    let text = if json {
        let describe = |(node, pid): (&crate::DevNode, _)| {
            json!({
                "name": node.name, "operator": node.operator, "site": node.site, "key": node.key, "url": node.url,
                "admin": format!("http://{}", node.admin), "pid": pid, "data": node.data, "log": node.log,
            })
        };
        format!(
            "{}\n",
            json!({ "network": devnet.network(), "nodes": nodes.map(describe).collect::<Value>() })
        )
    } else {
        let row = |[name, operator, url, pid, data]: [&str; 5]| {
            format!("{name:9} {operator:11} {url:23} {pid:8} {data}\n")
        };
        let rows = nodes.map(|(node, pid)| {
            let pid = pid.map_or("stopped".into(), |pid| pid.to_string());
            row([&node.name, &node.operator, &node.url, &pid, &node.data.to_string_lossy()])
        });
        let heading = row(["NODE", "OPERATOR", "URL", "PID", "DATA"]);
        format!("network {}\n{heading}{}", devnet.network(), rows.collect::<String>())
    };
    match io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => Ok(result?),
    }
}

//! Open-loop load generator for Keelway's peers. Talks to 127.0.0.1 only.
//! Every command ends by itself and prints one JSON object as its last line.

mod etcd;
mod nats;
mod openloop;
mod publish;

use clap::{Parser, ValueEnum};

#[derive(Clone, Copy, ValueEnum)]
enum Peer {
    /// One acknowledgement for each message.
    Nats,
    /// Atomic batches.
    NatsAtomic,
    /// Fast ingest, with cumulative acknowledgements.
    NatsFast,
    Etcd,
}

#[derive(Parser)]
enum Command {
    /// Write to one stream at a fixed rate, whatever the acks do.
    Load {
        peer: Peer,
        port: u16,
        #[command(flatten)]
        plan: openloop::Plan,
    },
    /// Create R3 file streams S0..S<count-1>, stopping after `limit_s`.
    NatsCreate { port: u16, count: usize, limit_s: u64 },
    /// Print the name of the server that leads S0.
    NatsLeader { port: u16 },
    /// Time until each of `count` streams has acked a write. Starts on a line of input.
    NatsProbe { port: u16, count: usize, limit_s: u64 },
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let result = match Command::parse() {
        Command::Load { peer, port, plan } => {
            let run = openloop::Run::new(plan)?;
            let mut lanes = Vec::new();
            for _ in 0..run.plan.conns {
                lanes.push(match peer {
                    Peer::Nats => publish::each(port, run.clone()).await?,
                    Peer::NatsAtomic => publish::atomic(port, run.clone()).await?,
                    Peer::NatsFast => publish::fast(port, run.clone()).await?,
                    Peer::Etcd => etcd::lane(port, run.clone()).await?,
                });
            }
            tokio::task::spawn_blocking(move || run.drive(&lanes)).await?
        }
        Command::NatsCreate { port, count, limit_s } => nats::create(port, count, limit_s).await?,
        Command::NatsLeader { port } => nats::leader(port).await?,
        Command::NatsProbe { port, count, limit_s } => nats::probe(port, count, limit_s).await?,
    };
    println!("{result}");
    // Don't wait for requests that an overloaded or paused server never answered.
    std::process::exit(0)
}

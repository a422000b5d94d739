//! The `keelway` command. `docs/cli.md` is its manual.
//!
//! Results go to standard output and everything else to standard error. No outcome is decided
//! here: a command hands its work to `keelway-client` and reports what came back.

mod args;
mod commands;
mod context;
mod exit;
mod files;
mod home;
mod keys;
mod outage;
mod print;
mod report;
mod signals;
mod stdio;
mod values;

use args::{Cli, Command, Node};
use context::Context;
use exit::Exit;
use print::Out;
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Enough to sign or check a few hundred thousand entries a second.
const MAX_THREADS: usize = 8;

fn main() -> ExitCode {
    keelway_node::abort_on_panic();
    let exit = run(Cli::read()).unwrap_or_else(|error| {
        let exit = Exit::of(&error);
        if exit != Exit::Done {
            print::note(format_args!("error: {error:#}"));
        }
        exit
    });
    signals::deliver();
    exit.code().into()
}

fn run(Cli { global, command }: Cli) -> anyhow::Result<Exit> {
    keelway_node::ending::heed_signals()?;
    match command {
        Command::Node(node) => match node {
            Node::Run(command) => keelway_node::run(command).map(|()| Exit::Done),
            Node::Operate(command) => with_context(Context::new(global, true)?, async |context, out| {
                command.run(context, out).await
            }),
        },
        Command::Dev(args) => commands::dev(args, &global),
        Command::Demo(args) => Exit::of_run(keelway_bench::demo(args, global.json)),
        Command::Bench(args) => Exit::of_run(keelway_bench::run(*args, global.network, global.json)),
        Command::User(command) => {
            with_context(Context::new(global, false)?, async |context, out| command.run(context, out).await)
        }
        Command::Operate(command) => {
            with_context(Context::new(global, true)?, async |context, out| command.run(context, out).await)
        }
    }
}

fn with_context(
    context: Context,
    work: impl AsyncFnOnce(&std::sync::Arc<Context>, &mut Out) -> anyhow::Result<Exit>,
) -> anyhow::Result<Exit> {
    let mut out = Out::new(context.global.json);
    let context = std::sync::Arc::new(context);
    let threads = std::thread::available_parallelism()?.get().min(MAX_THREADS);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    runtime.spawn(context.clone().tell_of_outages());
    runtime.spawn(context.clone().keep_trust_meanwhile());
    let result = runtime.block_on(work(&context, &mut out));
    if result.as_ref().map_or_else(Exit::of, |exit| *exit) == Exit::Unknown
        && let Some(trouble) = runtime.block_on(context.trouble())
        && !result.as_ref().is_err_and(|error| format!("{error:#}").contains(&trouble))
    {
        print::note(trouble);
    }
    // A read of standard input may still be waiting, and cannot be cancelled.
    runtime.shutdown_background();
    let result = context.finish(result);
    match out.flush() {
        Err(error) if Exit::of(&error) != Exit::Done && matches!(result, Ok(Exit::Done)) => Err(error),
        _ => result,
    }
}
